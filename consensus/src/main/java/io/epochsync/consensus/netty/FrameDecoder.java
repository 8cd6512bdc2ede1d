package io.epochsync.consensus.netty;

import io.epochsync.consensus.log.MalformedRecordException;
import io.epochsync.consensus.runtime.Checksums;
import io.epochsync.consensus.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Splits a socket's input into frames: a length, the CRC32C of the content, and the content. Owned
 * by the socket thread.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  /** A discovery response has one byte besides its content. */
  static final int MAX_BYTES = Network.MAX_FRAME_BYTES + 1;

  private static final int HEADER_BYTES = 8;

  private int maxNextBytes;

  FrameDecoder(int maxFirstBytes) {
    maxNextBytes = maxFirstBytes;
  }

  static ByteBuf encodeFrame(byte[] content, int length) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(HEADER_BYTES + length)
        .writeInt(length)
        .writeInt(Checksums.computeCrc32c(content, 0, length))
        .writeBytes(content, 0, length);
  }

  static void requireLength(int length, int maxBytes) {
    if (length < 0 || length > maxBytes) {
      throw new MalformedRecordException(
          "a frame of "
              + length
              + " bytes exceeds the limit of "
              + maxBytes
              + "; check that both nodes use the same TLS setting");
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!context.channel().isOpen()) {
      input.skipBytes(input.readableBytes());
    }
    if (input.readableBytes() < HEADER_BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex());
    requireLength(length, maxNextBytes);
    if (input.readableBytes() - HEADER_BYTES >= length) {
      int checksum = input.skipBytes(Integer.BYTES).readInt();
      byte[] content = new byte[length];
      input.readBytes(content);
      if (checksum != Checksums.computeCrc32c(content, 0, length)) {
        throw new MalformedRecordException("the checksum of a frame does not match");
      }
      maxNextBytes = MAX_BYTES;
      output.add(content);
    }
  }
}
