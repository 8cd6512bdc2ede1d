package io.epochsync.core.message;

import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ScratchArray;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the messages of one partition. A write or a purge sends each of up to 64 teams a message
 * that differs only in the leading team name, so consecutive large messages share an equal tail.
 * Owned by the state thread.
 */
public final class MessageEncoder {
  private static final ScratchArray ENCODING = new ScratchArray();
  private static final int MIN_SCRATCH_BYTES = 32 << 10;
  private static final byte[] NO_BYTES = {};

  /** Exceeds the size of a message's tag and team name. */
  private static final int HEAD_BYTES = 1 << 10;

  private static final int MIN_BYTES_TO_SHARE = 4 << 10;

  private @Nullable SharedTail lastTail;

  /** Returns about the memory that each message needs for itself to carry {@code byteCount}. */
  public static long countUnsharedBytes(long byteCount) {
    return byteCount < MIN_BYTES_TO_SHARE ? byteCount + HEAD_BYTES / 4 : HEAD_BYTES;
  }

  public EncodedMessage encodeMessage(Message message) {
    ByteWriter writer = ENCODING.acquireWriter(MIN_SCRATCH_BYTES);
    Message.CODEC.write(message, writer);
    int length = writer.size();
    if (length < MIN_BYTES_TO_SHARE) {
      return new EncodedMessage(writer.toByteArray(), new SharedTail(NO_BYTES));
    }
    byte[] bytes = writer.getArray();
    if (lastTail == null || !endsWith(bytes, length, lastTail.bytes)) {
      lastTail = new SharedTail(Arrays.copyOfRange(bytes, HEAD_BYTES, length));
    }
    return new EncodedMessage(Arrays.copyOf(bytes, length - lastTail.bytes.length), lastTail);
  }

  /** Ends the sharing, so that this object retains no message after its entry. */
  public void releaseLastMessage() {
    lastTail = null;
  }

  private static boolean endsWith(byte[] bytes, int length, byte[] tail) {
    int start = length - tail.length;
    return start >= 0
        && start <= 2 * HEAD_BYTES
        && Arrays.equals(bytes, start, length, tail, 0, tail.length);
  }
}
