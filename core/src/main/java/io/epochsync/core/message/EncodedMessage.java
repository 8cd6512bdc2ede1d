package io.epochsync.core.message;

import io.epochsync.protocol.ByteWriter;

/**
 * The encoding of a {@link Message}: {@code head} and then {@code tail}, which others can share.
 */
public record EncodedMessage(byte[] head, SharedTail tail) {
  /** Returns the only {@link Outbox} fragment of {@code message}, which must be short. */
  public static byte[] encodeFragment(Message message) {
    EncodedMessage encoded =
        new EncodedMessage(Message.CODEC.encode(message), new SharedTail(new byte[0]));
    return encoded.createFragment(0, encoded.getLength());
  }

  int getLength() {
    return head.length + tail.bytes.length;
  }

  /**
   * Returns the {@link Outbox} fragment that has the bytes from {@code start} up to {@code end}.
   */
  byte[] createFragment(int start, int end) {
    ByteWriter fragment = new ByteWriter(end - start + 1).writeBoolean(end == getLength());
    int boundary = Math.clamp(head.length, start, end);
    if (start < boundary) {
      fragment.writeRaw(head, start, boundary - start);
    }
    if (boundary < end) {
      fragment.writeRaw(tail.bytes, boundary - head.length, end - boundary);
    }
    return fragment.getArray();
  }
}
