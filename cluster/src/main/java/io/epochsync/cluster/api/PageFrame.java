package io.epochsync.cluster.api;

import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.Frame;

/** A {@link Frame} whose payload can be in the node's cache, outside the heap. */
public record PageFrame(Frame.Type type, long fromOffset, Payload payload) {
  public static PageFrame of(Frame frame) {
    return new PageFrame(frame.type(), frame.fromOffset(), Payload.wrap(frame.payload()));
  }

  /** Copies the payload unless it is on the heap. */
  public Frame toFrame() {
    return new Frame(type, fromOffset, payload.toArray());
  }

  public byte[] encodeHeader() {
    return new Frame.Header(type, fromOffset, payload.getLength()).encode();
  }

  public int getByteCount() {
    return Frame.HEADER_BYTES + payload.getLength();
  }
}
