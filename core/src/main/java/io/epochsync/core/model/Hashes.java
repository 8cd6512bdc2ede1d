package io.epochsync.core.model;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * The 64-bit hashes of a cluster. They are stored and exchanged between partitions, so the
 * algorithm is part of the storage format. Thread-safe.
 */
public final class Hashes {
  private final Hasher64 hasher;

  public Hashes(long clusterId) {
    hasher = Hashing.komihash5_0(clusterId);
  }

  /** Returns the partition whose directory holds the patient or user {@code id}. */
  public int getDirectoryPartition(String id, int partitionCount) {
    return (int) Long.remainderUnsigned(hashText(id), partitionCount);
  }

  /** Returns the hash of the UTF-8 bytes of {@code text}. */
  public long hashText(String text) {
    return hasher.hashBytesToLong(text.getBytes(StandardCharsets.UTF_8));
  }

  public long hashRange(byte[] bytes, int offset, int length) {
    return hasher.hashBytesToLong(bytes, offset, length);
  }

  public long hashPair(long first, long second) {
    return hasher.hashLongLongToLong(first, second);
  }

  public long hashAuthor(Author author) {
    return hashPair(hashText(author.user()), hashText(author.device()));
  }
}
