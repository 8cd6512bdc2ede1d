package io.epochsync.storage;

import java.util.Arrays;
import org.rocksdb.LiveFileMetaData;

/** One of RocksDB's live files. Below level 0 it holds one key range: see {@link Keys}. */
@SuppressWarnings("ArrayRecordComponent")
record TableFile(
    String name, int level, long byteCount, long lastSequence, byte[] firstKey, byte[] lastKey) {
  static TableFile of(LiveFileMetaData file) {
    String path = file.fileName();
    return new TableFile(
        path.substring(path.lastIndexOf('/') + 1),
        file.level(),
        file.size(),
        file.largestSeqno(),
        file.smallestKey(),
        file.largestKey());
  }

  /** Returns the prefix of the range in which the file starts. */
  byte[] getRangePrefix() {
    return Arrays.copyOf(firstKey, Keys.GROUP_KEY_LENGTH);
  }

  /** The deletion of a range can extend a file beyond its own range. */
  boolean overlapsPrefix(byte[] prefix) {
    return Arrays.compareUnsigned(lastKey, prefix) >= 0
        && Arrays.compareUnsigned(firstKey, Keys.computePrefixEnd(prefix)) < 0;
  }
}
