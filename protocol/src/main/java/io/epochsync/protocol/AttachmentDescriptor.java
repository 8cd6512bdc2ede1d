package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The value of a record's field {@link #FIELD}, which describes bytes that are stored outside the
 * record. The key and the hashes are 32 bytes in lower-case hexadecimal.
 *
 * @param chunkHashes the SHA-256 of each {@link #CHUNK_BYTES} of the content
 */
public record AttachmentDescriptor(
    int size, String mediaType, String encryptionKey, List<String> chunkHashes) {
  public static final String FIELD = "$attachment";
  public static final String CHUNK_MEDIA_TYPE = "application/octet-stream";
  public static final int CHUNK_BYTES = 256 << 10;
  public static final int MAX_BYTES = 64 << 20;
  public static final int MAX_CHUNK_COUNT = MAX_BYTES / CHUNK_BYTES;
  public static final int KEY_BYTES = 32;

  /** It needs no escapes in JSON. */
  public static final String MEDIA_TYPE_PATTERN = "[\\w.+-]{1,127}/[\\w.+;=, -]{1,127}";

  /** Describes a valid value without quoting one. */
  public static final String EXPECTATION =
      "an object with a size of at most "
          + MAX_BYTES
          + ", a mediaType such as image/jpeg, an encryptionKey, and one of chunkHashes for each "
          + CHUNK_BYTES
          + " bytes; the key and each hash have 64 lower-case hexadecimal digits";

  private static final Pattern MEDIA_TYPE = Pattern.compile(MEDIA_TYPE_PATTERN);
  private static final char[] HEX_DIGITS = "0123456789abcdef".toCharArray();

  /** Throws {@link MalformedDataException} unless the components meet {@link #EXPECTATION}. */
  public AttachmentDescriptor {
    if (size < 0
        || size > MAX_BYTES
        || !isMediaType(mediaType)
        || !isHash(encryptionKey)
        || chunkHashes.size() != countChunks(size)
        || !chunkHashes.stream().allMatch(AttachmentDescriptor::isHash)) {
      throw new MalformedDataException(FIELD + " must be " + EXPECTATION);
    }
  }

  public static boolean isMediaType(String text) {
    return MEDIA_TYPE.matcher(text).matches();
  }

  public static int countChunks(int size) {
    return (size + CHUNK_BYTES - 1) / CHUNK_BYTES;
  }

  /** Returns the SHA-256 of {@code bytes} in hexadecimal. */
  public static String computeHash(byte[] bytes) {
    try {
      return formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the platform has no SHA-256", e);
    }
  }

  /** Android 8 has no {@code HexFormat}. */
  public static String formatHex(byte[] bytes) {
    StringBuilder text = new StringBuilder(2 * bytes.length);
    for (byte value : bytes) {
      text.append(HEX_DIGITS[(value >> 4) & 15]).append(HEX_DIGITS[value & 15]);
    }
    return text.toString();
  }

  /** Returns the value of the query parameter {@code keyHash} that selects this attachment. */
  public String computeKeyHash() {
    return computeHash(encryptionKey.getBytes(StandardCharsets.US_ASCII));
  }

  public int getChunkBytes(int index) {
    return Math.min(CHUNK_BYTES, size - index * CHUNK_BYTES);
  }

  public boolean matchesChunk(int index, byte[] chunk) {
    return chunk.length == getChunkBytes(index)
        && computeHash(chunk).equals(chunkHashes.get(index));
  }

  /** Omits the key, so that a log message cannot contain it. */
  @Override
  public String toString() {
    return "AttachmentDescriptor[size=" + size + "]";
  }

  private static boolean isHash(String text) {
    return text.length() == 2 * KEY_BYTES
        && text.chars()
            .allMatch(digit -> (digit >= '0' && digit <= '9') || (digit >= 'a' && digit <= 'f'));
  }
}
