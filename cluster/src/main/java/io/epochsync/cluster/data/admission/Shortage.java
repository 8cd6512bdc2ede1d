package io.epochsync.cluster.data.admission;

import io.epochsync.protocol.Tag;

/**
 * A resource that a node lacks.
 *
 * @param description such as "lacks disk (...)"
 */
public record Shortage(Kind kind, String description) {
  /** The order of the constants is part of the peer protocol. */
  public enum Kind {
    @Tag(0)
    MEMORY,
    @Tag(1)
    DISK,

    /** Half of the disk space that is kept for removals is used too. */
    @Tag(2)
    DISK_RESERVE
  }
}
