package io.epochsync.cluster.control.state;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.StateFile;
import io.epochsync.core.model.RecordCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * For each partition, the number of purges of which this data directory has no data. An old copy of
 * the directory has lower counts than the cluster. Runs on the main shard's loop.
 */
public final class ErasureRecord {
  private static final String FILE_NAME = "erased-purges";
  private static final RecordCodec<Content> CODEC = RecordCodec.of(Content.class);

  private final StateFile file;
  private final CompletableFuture<Void> loading = new CompletableFuture<>();
  private CompletableFuture<Void> lastWrite = completedFuture(null);
  private List<Long> purgeCounts = List.of();
  private boolean isNewDirectory;

  private record Content(List<Long> purgeCounts) {}

  /** A missing or damaged file covers no purge. */
  ErasureRecord(EventLoop loop, Disk disk) {
    file = new StateFile(loop, disk, FILE_NAME);
    file.readContent(
        content -> {
          if (content.bytes().length > 0) {
            purgeCounts = CODEC.decode(content.bytes()).purgeCounts;
          }
          loading.complete(null);
        });
  }

  /**
   * Raises the counts durably to {@code newCounts}. If one is below {@code baseCounts}, it changes
   * nothing and returns false.
   */
  public CompletableFuture<Boolean> advanceCounts(List<Long> baseCounts, List<Long> newCounts) {
    return loading.thenCompose(
        _ -> {
          boolean hasBase = (isNewDirectory && purgeCounts.isEmpty()) || coversCounts(baseCounts);
          isNewDirectory = false;
          if (hasBase && !coversCounts(newCounts)) {
            purgeCounts = newCounts;
            lastWrite = file.writeContent(() -> CODEC.encode(new Content(newCounts)));
          }
          return lastWrite.thenApply(_ -> hasBase);
        });
  }

  /**
   * A directory that starts empty cannot receive the data of the purges that are erased by then.
   */
  void markDirectoryNew() {
    isNewDirectory = true;
  }

  /** Returns whether {@link #advanceCounts} accepts any base, unless the node has been removed. */
  public boolean isNewDirectory() {
    return isNewDirectory;
  }

  /** A removed node misses sweeps, and keeps the data that it has received until then. */
  void recordPossibleRemoval() {
    isNewDirectory = false;
  }

  CompletableFuture<Void> close() {
    return CompletableFuture.allOf(loading, file.close());
  }

  private boolean coversCounts(List<Long> counts) {
    return IntStream.range(0, counts.size())
        .allMatch(
            partition ->
                counts.get(partition) <= (purgeCounts.isEmpty() ? 0 : purgeCounts.get(partition)));
  }
}
