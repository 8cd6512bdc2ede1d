package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An idempotency key: the two halves of a lowercase UUID, or else its {@code text}. UUIDs sort
 * first, and those of version 7 by time.
 */
public record PackedKey(long high, long low, @Nullable String text)
    implements Comparable<PackedKey>, RecordCodec.SelfEncoding {
  /** In a record, a key is encoded as its text. */
  public static final Function<ByteReader, PackedKey> DECODER = reader -> of(reader.readString());

  static final int UUID_LENGTH = 36;

  /** For each ASCII character, its value as a lowercase hexadecimal digit, or -1. */
  private static final int[] DIGIT_VALUES =
      IntStream.range(0, 128).map("0123456789abcdef"::indexOf).toArray();

  public static PackedKey of(String key) {
    if (key.length() == UUID_LENGTH
        && key.charAt(8) == '-'
        && key.charAt(13) == '-'
        && key.charAt(18) == '-'
        && key.charAt(23) == '-') {
      long first = parseHex(key, 0, 8);
      long second = parseHex(key, 9, 13) << 16 | parseHex(key, 14, 18);
      long third = parseHex(key, 19, 23);
      long fourth = parseHex(key, 24, UUID_LENGTH);
      if ((first | second | third | fourth) >= 0) {
        return new PackedKey(first << 32 | second, third << 48 | fourth, null);
      }
    }
    return new PackedKey(0, 0, key);
  }

  /** Returns the length of {@link #toString}. */
  int getLength() {
    return text == null ? UUID_LENGTH : text.length();
  }

  /** Returns the hash by which a {@link PatientIndex} knows the key. It is not stored. */
  long computeHash(Hashes hashes) {
    return text == null ? hashes.hashPair(high, low) : hashes.hashText(text);
  }

  /** See {@link IdempotencyKeys#getTimestamp}. */
  long getTimestamp() {
    long uuidHigh =
        text != null && text.length() == UUID_LENGTH && text.charAt(8) == '-'
            ? of(text.toLowerCase(Locale.ROOT)).high
            : high;
    return (uuidHigh & 0xF000) == 0x7000 ? uuidHigh >>> 16 : IdempotencyKeys.NO_TIMESTAMP;
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(toString());
  }

  @Override
  public int compareTo(PackedKey other) {
    if (text != null || other.text != null) {
      return text == null ? -1 : other.text == null ? 1 : text.compareTo(other.text);
    }
    return high == other.high ? Long.compare(low, other.low) : Long.compare(high, other.high);
  }

  @Override
  public String toString() {
    return text == null ? new UUID(high, low).toString() : text;
  }

  /** Returns the value of at most 15 digits, or a negative number if one is not hexadecimal. */
  private static long parseHex(String text, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      value = value << 4 | DIGIT_VALUES[Math.min(text.charAt(index), DIGIT_VALUES.length - 1)];
    }
    return value;
  }
}
