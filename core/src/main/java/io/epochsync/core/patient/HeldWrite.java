package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.MutationResult;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A held or discarded mutation without its operations, of which {@code byteCount} is the size on
 * arrival.
 *
 * @param heldAtMillis orders the patient's writes, so it is later than that of each earlier one
 * @param offsetMillis by which {@code heldAtMillis} is after the arrival, or 0 if that is little
 */
public record HeldWrite(
    String key,
    Author author,
    MutationResult.Reason reason,
    long heldAtMillis,
    int byteCount,
    long offsetMillis)
    implements RecordCodec.SelfEncoding {
  public static final Function<ByteReader, HeldWrite> DECODER = HeldWrite::read;

  /** Writes that arrive together keep distinct times, which differ by less than this. */
  private static final long MIN_OFFSET_MILLIS = 60_000;

  /** Is added to the stored ordinal of the reason if an offset follows the other components. */
  private static final int OFFSET_FLAG = 64;

  private static final RecordCodec<Author> AUTHOR_CODEC = RecordCodec.of(Author.class);
  private static final MutationResult.Reason[] REASONS = MutationResult.Reason.values();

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

  public HeldWrite(
      String key, Author author, MutationResult.Reason reason, long heldAtMillis, int byteCount) {
    this(key, author, reason, heldAtMillis, byteCount, 0);
  }

  private static HeldWrite read(ByteReader reader) {
    String key = reader.readString();
    Author author = AUTHOR_CODEC.read(reader);
    int tag = reader.readBoundedInt(2 * OFFSET_FLAG - 1);
    if (tag % OFFSET_FLAG >= REASONS.length) {
      throw new MalformedDataException("unknown reason " + tag + " of a held write");
    }
    return new HeldWrite(
        key,
        author,
        REASONS[tag % OFFSET_FLAG],
        reader.readVarint(),
        reader.readVarintAsInt(),
        tag < OFFSET_FLAG ? 0 : reader.readVarint());
  }

  @Override
  public void write(ByteWriter writer) {
    AUTHOR_CODEC.write(author, writer.writeString(key));
    writer
        .writeVarint(reason.ordinal() + (offsetMillis > 0 ? OFFSET_FLAG : 0))
        .writeVarint(heldAtMillis)
        .writeVarint(byteCount);
    if (offsetMillis > 0) {
      writer.writeVarint(offsetMillis);
    }
  }

  /** Returns this write with the time of its arrival, which is 0 if it is unknown. */
  public HeldWrite withArrival(long arrivalMillis) {
    long offset = heldAtMillis - arrivalMillis;
    return arrivalMillis == 0 || offset < MIN_OFFSET_MILLIS
        ? this
        : new HeldWrite(key, author, reason, heldAtMillis, byteCount, offset);
  }

  /** Returns the time that reports show. */
  public long getArrivalMillis() {
    return heldAtMillis - offsetMillis;
  }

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
    return new HeldWrite(
        key, author, MutationResult.Reason.DISCARDED, heldAtMillis, byteCount, offsetMillis);
  }
}
