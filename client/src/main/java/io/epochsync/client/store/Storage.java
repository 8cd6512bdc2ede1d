package io.epochsync.client.store;

import io.epochsync.client.runtime.BootTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The adapter to a platform's database. It stores rows and knows no protocol rule. One thread at a
 * time calls it, and any method can throw {@link StorageException}. Rows change only between {@link
 * #begin} and {@link #commit}.
 */
public interface Storage extends AutoCloseable {
  /**
   * A team that the client holds.
   *
   * @param lastSyncMillis the offline clock's time at the last request that returned all of the
   *     team's removals, or 0
   * @param syncedMillis the wall-clock time of the last request that made the team current, or 0
   */
  record TeamRow(String team, @Nullable String cursor, long lastSyncMillis, long syncedMillis) {}

  /**
   * One team's copy of a patient, or a partly received state. Its records are its segments.
   *
   * @param throughVersion the version from which the copy is exact. It is negated if another team's
   *     copy had that version when it was removed.
   * @param baseBytes the size of the segments after the last state or compaction
   * @param deltaBytes the size of the segments appended since then
   */
  record CopyRow(
      long id,
      String team,
      String patient,
      boolean isPartial,
      long version,
      long throughVersion,
      long baseBytes,
      long deltaBytes) {}

  /** A purged record, or a purged patient if {@code record} is empty. */
  record PurgeRow(String patient, String record) {}

  /**
   * The last saved reading of the clock that measures the offline duration.
   *
   * @param offsetMillis by how much that clock was ahead of the wall clock
   * @param bootTime the uptime at that reading, or null if the platform had none
   */
  record ClockRow(long timeMillis, long offsetMillis, @Nullable BootTime bootTime) {}

  /**
   * The row that describes the whole store.
   *
   * @param owner null until the application or a token has named a user
   * @param lastKeyMillis the timestamp of the newest idempotency key
   * @param needsOwnerProof whether an earlier release left data in the store but no owner
   * @param storeId tells the server this store from others of its device; null until it is chosen
   * @param history the ID of the cluster's history in which the writes were answered; null until a
   *     response names it
   * @param sentKeyMillis no write with a later key timestamp has been sent in {@code history}
   */
  record MetadataRow(
      @Nullable Identity owner,
      long lastKeyMillis,
      boolean needsOwnerProof,
      @Nullable String storeId,
      @Nullable String history,
      long sentKeyMillis,
      ClockRow clock) {
    /** The value before the first {@link #putMetadata}. */
    public static final MetadataRow INITIAL =
        new MetadataRow(null, 0, false, null, null, 0, new ClockRow(0, 0, null));

    public MetadataRow withOwner(@Nullable Identity newOwner, boolean needsProof) {
      return new MetadataRow(
          newOwner, lastKeyMillis, needsProof, storeId, history, sentKeyMillis, clock);
    }

    MetadataRow withLastKeyMillis(long millis) {
      return new MetadataRow(
          owner, millis, needsOwnerProof, storeId, history, sentKeyMillis, clock);
    }

    MetadataRow withStoreId(String id) {
      return new MetadataRow(
          owner, lastKeyMillis, needsOwnerProof, id, history, sentKeyMillis, clock);
    }

    MetadataRow withHistory(@Nullable String id, long sentMillis) {
      return new MetadataRow(owner, lastKeyMillis, needsOwnerProof, storeId, id, sentMillis, clock);
    }

    MetadataRow withClock(ClockRow row) {
      return new MetadataRow(
          owner, lastKeyMillis, needsOwnerProof, storeId, history, sentKeyMillis, row);
    }
  }

  /** A flag that can be set while transactions fail. */
  enum Marker {
    /** Some removals are not in the rows. */
    UNSAVED_REMOVALS,

    /** The latest token was not the owner's. */
    FOREIGN_IDENTITY
  }

  /** Every row except the segments. */
  record Contents(
      MetadataRow metadata,
      List<TeamRow> teams,
      List<CopyRow> copies,
      List<PurgeRow> purges,
      List<LocalWrite> writes) {}

  Contents load();

  void begin();

  /** Returns when the transaction is durable. */
  void commit();

  void rollback();

  void putMetadata(MetadataRow row);

  void putTeam(TeamRow row);

  void deleteTeam(String team);

  void putCopy(CopyRow row);

  /** Deletes the copy's row but not its segments. */
  void deleteCopy(long copyId);

  /** {@code copyId} need not have a {@link CopyRow}. */
  void appendSegment(long copyId, byte[] segment);

  /** Returns the copy's segments in the order in which they were appended. */
  List<byte[]> readSegments(long copyId);

  /** As {@link #readSegments}, but need not hold all segments in memory at once. */
  default void visitSegments(long copyId, Consumer<byte[]> visitor) {
    readSegments(copyId).forEach(visitor);
  }

  void deleteSegments(long copyId);

  /** Replaces each of the copy's segments by the result of {@code rewriter}, in the same order. */
  default void rewriteSegments(long copyId, UnaryOperator<byte[]> rewriter) {
    List<byte[]> segments = new ArrayList<>(readSegments(copyId));
    deleteSegments(copyId);
    segments.forEach(segment -> appendSegment(copyId, rewriter.apply(segment)));
  }

  void putPurge(PurgeRow row);

  void putWrite(LocalWrite write);

  void deleteWrite(long sequence);

  /** Deletes every row and segment. */
  void deleteAll();

  /**
   * Sets or clears a flag that survives a power loss, and returns whether that succeeded. It is not
   * part of a transaction, and must need no free space.
   */
  boolean trySetMarker(Marker marker, boolean isSet);

  boolean hasMarker(Marker marker);

  /** Records, as part of the transaction, that deleted data must be erased from the files. */
  void requestErasure();

  /** If erasure was requested, removes all deleted data from the files. Not in a transaction. */
  void completeErasure();

  /**
   * Returns, after {@link #completeErasure}, whether the files have no text of an uncommitted
   * transaction either. The client confirms no removal while it is false.
   */
  default boolean isErasureComplete() {
    return true;
  }

  @Override
  void close();
}
