package io.epochsync.cluster.data.replica;

/** Work of a higher package that lasts for one term of a {@link PartitionLeader}. */
public interface LeaderTask {
  /** Runs on the event loop when the term ends. */
  void close();
}
