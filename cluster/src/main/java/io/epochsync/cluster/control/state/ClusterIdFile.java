package io.epochsync.cluster.control.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.StateFile;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster that a data directory belongs to, for a node that has lost its {@link StateCache}.
 * Another cluster would take the directory's log for its own. Runs on the event loop.
 */
public final class ClusterIdFile {
  private final StateFile file;

  ClusterIdFile(EventLoop loop, Disk disk) {
    file = new StateFile(loop, disk, "cluster-id");
  }

  /** Returns whether the file has {@code clusterId}, and fails if it has another ID. */
  public CompletableFuture<Boolean> checkId(long clusterId) {
    CompletableFuture<StateFile.Content> read = new CompletableFuture<>();
    file.readContent(read::complete);
    return read.thenApply(
        content -> {
          if (content.bytes().length == 0) {
            return false;
          }
          long storedId = new ByteReader(content.bytes()).readLong();
          if (storedId != clusterId) {
            throw new IllegalStateException(
                "the data directory belongs to cluster %016x, not to cluster %016x; check dataDirectory and cluster.seeds"
                    .formatted(storedId, clusterId));
          }
          return true;
        });
  }

  /** As {@link #checkId}, but stores {@code clusterId} if the file is missing or damaged. */
  public CompletableFuture<Void> saveId(long clusterId) {
    return checkId(clusterId)
        .thenCompose(
            isStored ->
                isStored
                    ? completedFuture(null)
                    : file.writeContent(() -> new ByteWriter().writeLong(clusterId).toByteArray()));
  }
}
