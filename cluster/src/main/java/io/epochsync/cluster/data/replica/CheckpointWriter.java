package io.epochsync.cluster.data.replica;

import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.RowBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes one replica's checkpoints, whose large folds wait for memory. Owned by the event loop. */
record CheckpointWriter(EventLoop loop, StoreJobs store, WorkMemory memory) {
  /** A checkpoint's thread runs one such fold at a time, which bounds their memory. */
  private static final long MAX_UNRESERVED_BYTES = 4 << 20;

  /** On a full disk, the write of a fold delays the other large jobs only this long. */
  private static final long MAX_WRITE_MILLIS = 2_000;

  CompletableFuture<Void> writeCheckpoint(Checkpoint checkpoint, EventLoop.Priority priority) {
    List<Checkpoint.LateStep> folds = checkpoint.takeLargeSteps(MAX_UNRESERVED_BYTES);
    CompletableFuture<Void> last = store.runTask(priority, checkpoint::write);
    for (Checkpoint.LateStep fold : folds) {
      last = last.thenCompose(_ -> writeFold(fold));
    }
    return last;
  }

  /** Other jobs can wait for its memory, so it has no niceness. */
  private CompletableFuture<Void> writeFold(Checkpoint.LateStep fold) {
    EventLoop.Priority priority = EventLoop.Priority.AWAITED_MAINTENANCE;
    WorkMemory.Reservation reservation = memory.createReservation(WorkMemory.Kind.FOLD);
    CompletableFuture<Void> written = new CompletableFuture<>();
    reservation.submitJob(
        fold.byteCount(),
        () -> {
          CompletableFuture<RowBatch> batch = store.runStep(priority, fold.work());
          Futures.forwardResult(
              loop,
              batch.thenCompose(rows -> store.runTask(priority, target -> target.write(rows))),
              written);
          return batch.thenCompose(
              _ ->
                  CompletableFuture.anyOf(
                      written, Futures.completeAfter(loop, MAX_WRITE_MILLIS, true)));
        });
    return written.whenComplete((_, _) -> reservation.release());
  }
}
