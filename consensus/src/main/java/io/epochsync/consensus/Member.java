package io.epochsync.consensus;

/**
 * The identity of a replica within its group.
 *
 * @param generation distinguishes the replicas that one node holds over time. A member that was
 *     removed from a group must never be added to it again, so it returns with another generation.
 */
public record Member(int node, long generation) {
  public Member {
    if (node < 0) {
      throw new IllegalArgumentException("node must not be negative, but is " + node);
    }
  }

  @Override
  public String toString() {
    return node + "." + generation;
  }
}
