package io.epochsync.protocol;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits the binary stream, which arrives in arbitrary pieces, into frames. Not thread-safe. */
public final class FrameReader {
  private static final byte[] NO_PAYLOAD = new byte[0];

  private final ByteBuffer headerBuffer = ByteBuffer.allocate(Frame.HEADER_BYTES);
  private Frame.@Nullable Header header;
  private byte[] payload = NO_PAYLOAD;
  private int payloadPosition;

  /** Returns the payload length of the incomplete frame, or 0 before its header is complete. */
  public int getPayloadLength() {
    return payload.length;
  }

  /** Returns how many bytes of that payload have arrived. */
  public int getReceivedLength() {
    return header == null ? 0 : payloadPosition;
  }

  /**
   * Consumes {@code input} until a frame is complete and returns it, or null if input ends first.
   */
  public @Nullable Frame readFrame(ByteBuffer input) {
    if (header == null) {
      while (headerBuffer.hasRemaining() && input.hasRemaining()) {
        headerBuffer.put(input.get());
      }
      if (headerBuffer.hasRemaining()) {
        return null;
      }
      header = Frame.Header.read(new ByteReader(headerBuffer.array()));
      // Android 8 lacks the override in ByteBuffer.
      ((Buffer) headerBuffer).clear();
      payload = new byte[header.payloadLength()];
      payloadPosition = 0;
    }
    int length = Math.min(input.remaining(), payload.length - payloadPosition);
    input.get(payload, payloadPosition, length);
    payloadPosition += length;
    if (payloadPosition < payload.length) {
      return null;
    }
    Frame frame = new Frame(header.type(), header.fromOffset(), payload);
    header = null;
    payload = NO_PAYLOAD;
    return frame;
  }
}
