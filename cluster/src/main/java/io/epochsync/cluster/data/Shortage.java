package io.epochsync.cluster.data;

/**
 * A resource that a node lacks.
 *
 * @param description such as "lacks disk (...)"
 */
public record Shortage(Kind kind, String description) {
  /** The order of the constants is part of the peer protocol. */
  public enum Kind {
    MEMORY,
    DISK,

    /** Half of the disk space that is kept for removals is used too. */
    DISK_RESERVE
  }
}
