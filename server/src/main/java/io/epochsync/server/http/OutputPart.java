package io.epochsync.server.http;

import io.epochsync.core.memory.Payload;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** The bytes of a payload that a response has yet to write. Not thread-safe. */
final class OutputPart {
  private final Payload payload;
  private final int limit;
  private int position;

  private OutputPart(Payload payload, int position, int limit) {
    this.payload = payload;
    this.position = position;
    this.limit = limit;
  }

  static OutputPart of(Payload payload) {
    return new OutputPart(payload, 0, payload.getLength());
  }

  static OutputPart of(byte[] bytes) {
    return of(Payload.wrap(bytes));
  }

  /** {@code buffer} must wrap a whole array. */
  static OutputPart of(ByteBuffer buffer) {
    return new OutputPart(Payload.wrap(buffer.array()), buffer.position(), buffer.limit());
  }

  int getRemainingBytes() {
    return limit - position;
  }

  /** Moves as many bytes as fit to {@code target} from {@code offset} on, and returns how many. */
  int drainTo(MemorySegment target, long offset) {
    int length = (int) Math.min(getRemainingBytes(), target.byteSize() - offset);
    payload.copyTo(position, target.asSlice(offset, length));
    position += length;
    return length;
  }
}
