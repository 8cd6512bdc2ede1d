package io.epochsync.cluster.data.erasure;

import io.epochsync.cluster.spi.ClusterView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What the nodes must do so that a set of purges is erased. A sweep covers every purge that was
 * fenced before it started, so a later sweep replaces an earlier one.
 *
 * @param id a positive random number
 * @param partitions one task for each partition, in order
 */
record Sweep(long id, List<Task> partitions) {
  /** The ID that stands for no sweep. */
  static final long NO_ID = 0;

  /**
   * The work on one partition.
   *
   * @param purgeCount the number of purges of the partition's directory that the sweep covers
   * @param logIndex the log is erased up to this index, whether or not the partition is affected
   * @param teams the teams that ever had a purged patient. Without any, the store needs no work.
   * @param scrubId the ID of the last sweep that added a purge to those of {@code teams}
   */
  record Task(long purgeCount, long logIndex, List<String> teams, long scrubId) {}

  /**
   * Returns the nodes that can have data of the purges. A sweep without any affected partition
   * covers all nodes.
   */
  List<Integer> listAffectedNodes(ClusterView view) {
    Set<Integer> hosts = new HashSet<>();
    IntStream.range(0, partitions.size())
        .filter(partition -> !partitions.get(partition).teams.isEmpty())
        .forEach(partition -> hosts.addAll(view.listHosts(partition)));
    return view.getNodes().stream()
        .filter(node -> hosts.isEmpty() || hosts.contains(node))
        .toList();
  }

  List<Long> getPurgeCounts() {
    return partitions.stream().map(Task::purgeCount).toList();
  }
}
