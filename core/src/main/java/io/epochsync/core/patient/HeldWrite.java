package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.MutationResult;
import java.util.Comparator;

/** A held mutation without its operations, of which {@code byteCount} is the size on arrival. */
public record HeldWrite(
    String key, Author author, MutationResult.Reason reason, long heldAtMillis, int byteCount) {
  /** Only writes that were held at feature level 1 can have equal times. */
  public static final Comparator<HeldWrite> ARRIVAL_ORDER =
      Comparator.comparingLong(HeldWrite::heldAtMillis).thenComparing(HeldWrite::key);

  static final RecordCodec<HeldWrite> CODEC = RecordCodec.of(HeldWrite.class);
}
