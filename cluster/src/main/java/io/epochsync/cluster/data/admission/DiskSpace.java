package io.epochsync.cluster.data.admission;

/**
 * The space on a node's disk.
 *
 * @param reserveBytes the part of the free space that no new data may use
 */
public record DiskSpace(long freeBytes, long reserveBytes) {
  /** Stands for a disk that has not been measured. */
  static final DiskSpace UNLIMITED = new DiskSpace(Long.MAX_VALUE, 0);
}
