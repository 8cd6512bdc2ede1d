package io.epochsync.core.team;

import org.jspecify.annotations.Nullable;

/**
 * Selects the offset from which a team's feed continues after a resync, and decides when its images
 * need a {@link FoldPass}. The scan can send every image or cached state that includes the changes
 * before that offset, so an earlier offset saves builds, and a later one saves changes. No offset
 * precedes the reader's membership. The state is local to a replica. Owned by the state thread.
 */
final class ScanOffsets {
  private static final int MAX_SHARED_CHANGES_PER_PATIENT = 4;

  /** The raw size of the replayed changes is at most this part of that of the patients. */
  private static final int REPLAY_DIVISOR = 6;

  /** A fold of even an empty patient costs as much as that of this many bytes of records. */
  private static final int PATIENT_OVERHEAD_BYTES = 4 << 10;

  /** A scan restarts if the horizon passes its offset, so it keeps a distance. */
  private static final double MAX_REPLAYED_FEED_FRACTION = 0.75;

  private final Feed feed;
  private final int minPatientCount;
  private @Nullable Folded folded;

  /** The offset at which a recent resync or pass started. */
  private long recentOffset = -1;

  /** The result of the last pass: its images include the changes before {@code offset}. */
  record Folded(long offset, long meanRecordBytes) {}

  /** The resyncs of a team below {@code minPatientCount} replay no change. */
  ScanOffsets(Feed feed, int minPatientCount) {
    this.feed = feed;
    this.minPatientCount = minPatientCount;
  }

  @Nullable Folded findFolded() {
    return folded;
  }

  void setFolded(@Nullable Folded result) {
    folded = result;
  }

  long selectOffset(long joinOffset, long patientCount) {
    long head = feed.getHeadOffset();
    if (patientCount < minPatientCount) {
      return head;
    }
    // After more than one change for each patient, most images precede the membership.
    if (folded != null
        && joinOffset - folded.offset <= patientCount
        && isWithinReplayLimit(folded, patientCount, 1)) {
      return Math.max(folded.offset, joinOffset);
    }
    if (recentOffset < feed.getHorizon()
        || head - recentOffset > MAX_SHARED_CHANGES_PER_PATIENT * patientCount) {
      recentOffset = head;
    }
    return Math.max(recentOffset, joinOffset);
  }

  /** A pass is due at half of the replay limit, unless few patients can have changed. */
  boolean isPassDue(long patientCount) {
    return patientCount >= Math.max(1, minPatientCount)
        && feed.getHeadOffset() - (folded == null ? 0 : folded.offset) > patientCount / 2
        && (folded == null || !isWithinReplayLimit(folded, patientCount, 0.5));
  }

  /** Returns the offset of a pass that starts now. Resyncs can use it before the pass ends. */
  long startPass() {
    recentOffset = feed.getHeadOffset();
    return recentOffset;
  }

  private boolean isWithinReplayLimit(Folded images, long patientCount, double fraction) {
    long head = feed.getHeadOffset();
    double maxBytes =
        fraction
            * patientCount
            * (PATIENT_OVERHEAD_BYTES + images.meanRecordBytes)
            / REPLAY_DIVISOR;
    return head - images.offset
            <= fraction * MAX_REPLAYED_FEED_FRACTION * (head - feed.getHorizon())
        && !feed.hasMoreRawBytes(images.offset, (long) maxBytes);
  }
}
