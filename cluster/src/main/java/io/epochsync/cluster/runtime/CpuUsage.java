package io.epochsync.cluster.runtime;

/**
 * The CPU time that a node has recently needed and received.
 *
 * @param pressurePermille the time in which the threads that serve requests ran or waited for a
 *     core, as a share of the node's cores
 * @param coreCount the cores that the process may use
 * @param availableMillicores the cores that the process has used, and those that it has left idle
 * @param isSaturated whether it needs all of them
 * @param pausedPermille the share of the time in which the process was stopped
 * @param probeNanos the CPU time of a piece of work that is the same on all nodes
 */
public record CpuUsage(
    int pressurePermille,
    int coreCount,
    int availableMillicores,
    boolean isSaturated,
    int pausedPermille,
    int probeNanos) {
  /** The usage of a node that cannot measure it. */
  public static final CpuUsage UNKNOWN = new CpuUsage(0, 0, 0, false, 0, 0);
}
