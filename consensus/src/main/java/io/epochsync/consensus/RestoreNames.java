package io.epochsync.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The restores that a node knows. Copies of a cluster's disks have its cluster ID, so only the name
 * with which they start separates them from the original nodes.
 *
 * @param configured the node's {@code cluster.restoreName}
 * @param declared the restores in the node's copy of the cluster state, which can be out of date
 */
public record RestoreNames(@Nullable String configured, List<String> declared) {
  public static final RestoreNames NONE = new RestoreNames(null, List.of());

  /** Returns whether each of the two nodes knows the configured name of the other. */
  public boolean isCompatibleWith(RestoreNames other) {
    return containsName(other.configured) && other.containsName(configured);
  }

  /** Returns true also if {@code name} is null. */
  public boolean containsName(@Nullable String name) {
    return name == null || name.equals(configured) || declared.contains(name);
  }

  /** Describes why {@code peer} belongs to another history than this node. */
  public String describeMismatch(RestoreNames peer) {
    return "cluster.restoreName is "
        + formatName(peer.configured)
        + " on the peer and "
        + formatName(configured)
        + " on this node, so the two belong to different histories";
  }

  private static String formatName(@Nullable String name) {
    return name == null ? "not set" : "'" + name + "'";
  }
}
