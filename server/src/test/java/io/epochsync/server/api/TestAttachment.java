package io.epochsync.server.api;

import io.epochsync.protocol.AttachmentDescriptor;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Content with its descriptor. */
record TestAttachment(byte[] content, String encryptionKey) {
  static TestAttachment createRandom(int size) {
    Random random = new Random();
    byte[] content = new byte[size];
    byte[] key = new byte[AttachmentDescriptor.KEY_BYTES];
    random.nextBytes(content);
    random.nextBytes(key);
    return new TestAttachment(content, HexFormat.of().formatHex(key));
  }

  byte[] getChunk(int index) {
    int start = index * AttachmentDescriptor.CHUNK_BYTES;
    return Arrays.copyOfRange(
        content, start, Math.min(content.length, start + AttachmentDescriptor.CHUNK_BYTES));
  }

  int getChunkCount() {
    return AttachmentDescriptor.countChunks(content.length);
  }

  /** Has apostrophes for quotation marks. */
  String formatOperation(String kind, String record) {
    List<String> hashes =
        IntStream.range(0, getChunkCount())
            .mapToObj(index -> "'" + AttachmentDescriptor.computeHash(getChunk(index)) + "'")
            .toList();
    return "{'op':'%s','record':'%s','set':{'$attachment':{'size':%d,'mediaType':'text/html','encryptionKey':'%s','chunkHashes':%s}}}"
        .formatted(kind, record, content.length, encryptionKey, hashes);
  }
}
