package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.MutationResult;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A held or discarded mutation without its operations, of which {@code byteCount} is the size on
 * arrival.
 */
public record HeldWrite(
    String key, Author author, MutationResult.Reason reason, long heldAtMillis, int byteCount) {
  /** Only writes that were held at feature level 1 can have equal times. */
  public static final Comparator<HeldWrite> ARRIVAL_ORDER =
      Comparator.comparingLong(HeldWrite::heldAtMillis).thenComparing(HeldWrite::key);

  static final RecordCodec<HeldWrite> CODEC = RecordCodec.of(HeldWrite.class);

  /** Precedes the key of a held write in the key of its copy. No pushed key contains it. */
  public static final String COPY_KEY_PREFIX = "~";

  /** The result of a write that was discarded because a reviewer has copied it. */
  public static final MutationResult COPIED_RESULT =
      MutationResult.refused(
          MutationResult.Reason.DISCARDED, "a reviewer has copied it into the chart");

  /** No record ID starts with it. */
  private static final String PURGE_ID_PREFIX = "~";

  /** Returns what stands for the discarded write {@code key} among the records of a purge. */
  public static String createPurgeId(String key) {
    return PURGE_ID_PREFIX + key;
  }

  /** Returns the key that {@code purgedId} stands for, or null if it is a record ID. */
  public static @Nullable String findPurgedKey(String purgedId) {
    return purgedId.startsWith(PURGE_ID_PREFIX)
        ? purgedId.substring(PURGE_ID_PREFIX.length())
        : null;
  }

  /** Returns the key of the write that a purge of {@code purgedIds} names, or null. */
  public static @Nullable String findPurgedKey(List<String> purgedIds) {
    return purgedIds.isEmpty() ? null : findPurgedKey(purgedIds.getFirst());
  }

  public boolean isDiscarded() {
    return reason == MutationResult.Reason.DISCARDED;
  }

  public HeldWrite markDiscarded() {
    return new HeldWrite(key, author, MutationResult.Reason.DISCARDED, heldAtMillis, byteCount);
  }
}
