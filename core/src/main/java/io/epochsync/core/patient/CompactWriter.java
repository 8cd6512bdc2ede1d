package io.epochsync.core.patient;

import io.epochsync.core.memory.LongArray;
import io.epochsync.protocol.ByteWriter;

/**
 * Writes the bookkeeping of many writes: a repeated hash as an index, and versions and times as
 * differences from the previous ones. {@link CompactReader} reads it. Not thread-safe.
 */
final class CompactWriter {
  static final int TEXT_KEY = 0;
  static final int UUID_KEY = 1;
  static final int NEW_HASH = 0;

  final ByteWriter output;
  private HashTable dictionary = HashTable.allocate(8, 2);
  private int hashCount;
  private long lastKeyPrefix;
  private long lastVersion;
  private long lastTimeMillis;

  CompactWriter(ByteWriter output) {
    this.output = output;
  }

  /** Writes a hash that is likely to repeat. The hash 0 has index 1. */
  void writeHash(long hash) {
    LongArray words = dictionary.words();
    int index = dictionary.findEntry(hash, -1);
    if (hash == 0 || words.get(index) != 0) {
      output.writeVarint(words.get(index + 1) + 1);
      return;
    }
    output.writeVarint(NEW_HASH).writeLong(hash);
    words.set(index, hash);
    words.set(index + 1, ++hashCount);
    dictionary = dictionary.growIfFull(hashCount);
  }

  void writeKey(PackedKey key) {
    String text = key.text();
    if (text != null) {
      output.writeVarint(TEXT_KEY).writeString(text);
      return;
    }
    long prefix = key.high() >>> 16;
    output
        .writeSignedVarint((prefix - lastKeyPrefix) << 1 | UUID_KEY)
        .writeByte((int) key.high() >> 8)
        .writeByte((int) key.high())
        .writeLong(key.low());
    lastKeyPrefix = prefix;
  }

  void writeVersion(long version) {
    output.writeSignedVarint(version - lastVersion);
    lastVersion = version;
  }

  void writeTime(long timeMillis) {
    output.writeSignedVarint(timeMillis - lastTimeMillis);
    lastTimeMillis = timeMillis;
  }
}
