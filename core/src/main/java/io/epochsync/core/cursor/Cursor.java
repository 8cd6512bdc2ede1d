package io.epochsync.core.cursor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tablet's position in one team. The server keeps no state for it.
 *
 * @param accessEpoch the tablet has every removal up to this epoch
 * @param gainEpoch the tablet has, or the scan will send, each patient admitted up to this epoch
 * @param offset the next change that the tablet needs; during a scan, where the feed continues
 * @param horizon the tombstone horizon when the cursor was issued
 * @param historyId the ID of the cluster's last declared restore, or 0; null in a cursor of release
 *     0.2.0, and in a page's plan
 * @param ancestors terms before that of {@code timeline}, which locate the divergence if a restore
 *     loses that whole term; null in a cursor of release 0.2.0
 * @param device the device of the token under which the cursor was issued; null in a cursor of
 *     release 0.2.0, and in a page's plan
 * @param clockMillis the reading of the partition's commit clock at {@code timeline}; null before
 *     feature level 4
 * @param previousHistoryId the history before {@code historyId} if the cluster has detected that
 *     restore itself, and otherwise null
 * @param fingerprint that of the partition's log up to {@code timeline}; null before feature level
 *     4
 */
public record Cursor(
    Timeline.Position timeline,
    long membershipEpoch,
    long accessEpoch,
    long gainEpoch,
    long offset,
    long horizon,
    @Nullable Scan scan,
    @Nullable PartialState partialState,
    @Nullable Long historyId,
    @Nullable List<Timeline.Ancestor> ancestors,
    @Nullable String device,
    @Nullable Long clockMillis,
    @Nullable Long previousHistoryId,
    @Nullable Long fingerprint) {
  /**
   * The progress of a resync, which sends patients in ID order.
   *
   * @param baseline only patients that changed at or after this offset are sent; null for all
   */
  public record Scan(@Nullable Long baseline, String afterPatient) {}

  /**
   * A state of which the tablet has some chunks.
   *
   * @param version the version of the first chunk
   * @param readVersion the version of the latest chunk; later chunks must not be older
   */
  public record PartialState(
      String patient, long admissionEpoch, long version, String afterRecord, long readVersion) {}

  public Cursor withPartialState(PartialState state) {
    return new Cursor(
        timeline,
        membershipEpoch,
        accessEpoch,
        gainEpoch,
        offset,
        horizon,
        scan,
        state,
        historyId,
        ancestors,
        device,
        clockMillis,
        previousHistoryId,
        fingerprint);
  }

  /** Returns the cursor that a page of this plan has in {@code newHistoryId}. */
  public Cursor withIssuer(
      long newHistoryId, @Nullable Long newPreviousHistoryId, @Nullable String newDevice) {
    return new Cursor(
        timeline,
        membershipEpoch,
        accessEpoch,
        gainEpoch,
        offset,
        horizon,
        scan,
        partialState,
        newHistoryId,
        ancestors,
        newDevice,
        clockMillis,
        newPreviousHistoryId,
        fingerprint);
  }
}
