package io.epochsync.cluster.data.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.admission.BulkLoad;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.admission.DecisionCounter;
import io.epochsync.cluster.data.admission.WorkMemory;
import io.epochsync.cluster.runtime.SchedulingDecision;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.PartitionConfig;
import io.epochsync.core.partition.PartitionHeader;
import io.epochsync.core.partition.StoredReleases;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.BuildCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link Partition} to Raft and to its store. Checkpoints, the start of a snapshot and
 * the installation of a snapshot run one at a time. Owned by the event loop.
 */
public final class PartitionStateMachine implements ReplicatedStateMachine {
  /** The fixed cost of replaying an entry. */
  private static final int ENTRY_COST = 400;

  /** The bytes of a payload or of buffered changes whose replay has the cost 1. */
  private static final int BYTES_PER_COST = 4;

  /** A step updates the index of one patient, so a task takes about half a millisecond. */
  private static final int STATE_STEPS_PER_TASK = 64;

  /** Applied writes count about four times their size, so one part stays within that budget. */
  private static final int PARTS_PER_CHECKPOINT_BUDGET = 6;

  private final EventLoop loop;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final Hashes hashes;
  private final SharedBuilds builds;
  private final StateCaches caches;
  private final CheckpointBacklog backlog;
  private final BulkLoad bulkLoad;
  private final DecisionCounter decisions;
  private final IntConsumer erasureInvalidator;
  private final PartitionReplica replica;
  private final StoreJobs store;
  private @Nullable Partition state;
  private CompletableFuture<?> lastOperation = completedFuture(true);
  private long loadedAtMillis;
  private long checkpointIndex;
  private long durableIndex;
  private long checkpointingBytes;
  private long checkpointingPageBytes;
  private boolean isInstalling;
  private int openSinkCount;
  private int snapshotGeneration;

  /** The replay cost of all entries that this object has applied, checkpointed and synced. */
  private long appliedCost;

  private long checkpointCost;
  private long durableCost;

  /** Pins what the next entry needs while its other loads run. */
  private final Prefetch entryPrefetch = new Prefetch();

  /** The memory of the held writes that the next part of an entry releases, or null. */
  private WorkMemory.@Nullable Reservation entryMemory;

  /** Completes when the state no longer has a part of an entry. */
  private CompletableFuture<Void> entryEnd = completedFuture(null);

  private byte @Nullable [] decodedPayload;
  private @Nullable LogEntry decodedEntry;

  PartitionStateMachine(
      EventLoop loop,
      ClusterView view,
      DataPlaneConfig config,
      Hashes hashes,
      SharedBuilds builds,
      StateCaches caches,
      CheckpointBacklog backlog,
      BulkLoad bulkLoad,
      DecisionCounter decisions,
      IntConsumer erasureInvalidator,
      PartitionReplica replica,
      StoreJobs store) {
    this.loop = loop;
    this.view = view;
    this.config = config;
    this.hashes = hashes;
    this.builds = builds;
    this.caches = caches;
    this.backlog = backlog;
    this.bulkLoad = bulkLoad;
    this.decisions = decisions;
    this.erasureInvalidator = erasureInvalidator;
    this.replica = replica;
    this.store = store;
  }

  public Partition getState() {
    return requireNonNull(state, "the partition is not loaded");
  }

  /** Returns the time since the state was loaded from the store, at a start or from a snapshot. */
  public long getStateAgeMillis() {
    return loop.getMonotonicMillis() - loadedAtMillis;
  }

  /** Returns whether the store is being replaced, so that the state must not be read. */
  boolean isInstalling() {
    return isInstalling;
  }

  /** Returns the memory of the buffered changes and the segments, which checkpoints can release. */
  public long getReleasableBytes() {
    return getState().getBufferedBytes() + getState().getSegments().getMemoryBytes();
  }

  /** Returns the memory that the checkpoint which is being written releases. */
  public long getCheckpointingBytes() {
    return checkpointingBytes;
  }

  /** Returns the memory of the changed pages, including those that a checkpoint is writing. */
  long getUnstoredPageBytes() {
    return getState().store.getChangedPageBytes() + checkpointingPageBytes;
  }

  /** Returns the cost of replaying the entries after the last synced checkpoint. */
  public long getReplayCost() {
    return checkpointCost - durableCost + getUncheckpointedCost();
  }

  public boolean isIdle() {
    return lastOperation.isDone();
  }

  /** Replaces the state with the content of the store. */
  public CompletableFuture<Void> loadState() {
    PartitionConfig partitionConfig =
        new PartitionConfig(
            replica.partition,
            view.getPartitionCount(),
            hashes,
            config.contentSizes(),
            config.checkpointBytes() / PARTS_PER_CHECKPOINT_BUDGET);
    BuildCache cache = builds.createView(replica);
    return store
        .runJob(
            EventLoop.Priority.AWAITED_MAINTENANCE,
            rows -> Partition.load(partitionConfig, rows, caches, cache, replica))
        .thenAccept(
            loaded -> {
              releaseCaches();
              loaded.store.attachCaches();
              state = loaded;
              loadedAtMillis = loop.getMonotonicMillis();
              durableIndex = loaded.getAppliedIndex();
              checkpointIndex = durableIndex;
              checkpointCost = appliedCost;
              durableCost = appliedCost;
              replica.appliedIndex.advanceIndex(durableIndex);
              updateEntryEnd();
            });
  }

  /** Writes the changes up to now to the store, without syncing it, and returns their log index. */
  public CompletableFuture<Long> checkpoint() {
    return runExclusively(this::writeCheckpoint);
  }

  /** Makes the finished checkpoints durable. */
  public CompletableFuture<Void> syncCheckpoints() {
    long index = checkpointIndex;
    long cost = checkpointCost;
    return store
        .runTask(Store::sync)
        .thenRun(
            () -> {
              durableIndex = Math.max(durableIndex, index);
              durableCost = Math.max(durableCost, cost);
            });
  }

  /**
   * Writes the rows that {@code capture} returns, if any, between two checkpoints. Fails if a
   * snapshot has replaced {@code expectedState}.
   */
  public CompletableFuture<Void> rewriteRows(
      Partition expectedState, Supplier<@Nullable Checkpoint> capture) {
    return runExclusively(
        () -> {
          if (!getState().equals(expectedState)) {
            return Failures.createUnavailable("a snapshot has replaced the replica's state");
          }
          Checkpoint rows = capture.get();
          return rows == null
              ? completedFuture(null)
              : store.runTask(rows::write).thenRun(rows::finish);
        });
  }

  /** Returns whether the store may hold rows of a snapshot that is not installed yet. */
  public boolean isReceivingSnapshot() {
    return openSinkCount > 0;
  }

  /** Makes the open snapshots fail, because they can hold rows that have been deleted since. */
  public void cancelSnapshots() {
    snapshotGeneration++;
  }

  @Override
  public long getAppliedIndex() {
    return getState().getAppliedIndex();
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public @Nullable CompletableFuture<?> prefetchEntry(byte[] payload) {
    CompletableFuture<Void> pause = backlog.findPause();
    if (pause != null) {
      return pause;
    }
    try {
      LogEntry entry = decodeEntry(payload);
      if (entry != null) {
        if (entryMemory == null && readsHeldWrites(entry)) {
          entryMemory = replica.workMemory.createReservation(WorkMemory.Kind.ENTRY);
        }
        getState().prefetchEntry(entry, entryPrefetch);
      }
    } catch (RuntimeException failure) {
      store.stopReplica(failure);
      throw failure;
    }
    return entryPrefetch.hasLoads()
        ? replica.loader.runEntryLoads(entryPrefetch, entryMemory)
        : null;
  }

  @Override
  public Object applyEntry(long index, byte[] payload) {
    long previousBytes = getReleasableBytes() + getUnstoredPageBytes();
    List<CommandResult> results;
    try {
      results = getState().applyEntry(index, decodeEntry(payload));
    } catch (RuntimeException failure) {
      // The state holds a part of the entry, so no checkpoint may follow.
      store.stopReplica(failure);
      throw failure;
    }
    backlog.recordGrowth(getReleasableBytes() + getUnstoredPageBytes() - previousBytes);
    entryPrefetch.releaseItems();
    releaseEntryMemory();
    caches.trimAll();
    updateEntryEnd();
    if (results == null) {
      return UNFINISHED;
    }
    appliedCost += ENTRY_COST + payload.length / BYTES_PER_COST;
    decodedPayload = null;
    decodedEntry = null;
    replica.appliedIndex.advanceIndex(index);
    replica.inboxWaiters.completeWaiters();
    return results;
  }

  @Override
  public ApplyUrgency getApplyUrgency() {
    if (replica.leases.isRequesting()
        || replica.gate.isSending()
        || replica.watchers.hasWaiters()
        || replica.appliedIndex.hasWaiters()) {
      return ApplyUrgency.READ;
    }
    if (!bulkLoad.hasWaitingCatchUps()) {
      return ApplyUrgency.BATCHED;
    }
    decisions.countDecision(SchedulingDecision.POSTPONE_ENTRIES);
    return ApplyUrgency.POSTPONED;
  }

  @Override
  public byte[] createLeaderEntry() {
    List<Command> commands = new ArrayList<>();
    commands.add(new Command.StartTerm(loop.getRandom().nextLong(Long.MAX_VALUE)));
    if (view.getPartitionCount() > 1) {
      replica.createPeerCheck().ifPresent(commands::add);
    }
    return LogEntry.encode(
        replica.getWriteLevel(),
        loop.getWallMillis(),
        commands.stream().map(Command.CODEC::encode).toList());
  }

  @Override
  public void onLeadershipChanged(boolean isLeader) {
    replica.setLeader(isLeader);
  }

  @Override
  public CompletableFuture<Void> makeDurable() {
    return checkpoint().thenCompose(_ -> syncCheckpoints());
  }

  @Override
  public CompletableFuture<Void> makeDurableThrough(long index) {
    return checkpointIndex >= index ? syncCheckpoints() : makeDurable();
  }

  @Override
  public CompletableFuture<SnapshotSource> openSnapshot() {
    return runExclusively(
        () ->
            writeCheckpoint()
                .thenCompose(
                    index ->
                        store
                            .runJob(EventLoop.Priority.MAINTENANCE, Store::openSnapshot)
                            .<SnapshotSource>thenApply(snapshot -> new Source(index, snapshot))));
  }

  @Override
  public SnapshotSink receiveSnapshot() {
    openSinkCount++;
    erasureInvalidator.accept(replica.partition);
    return new Sink();
  }

  /** Completes in a task in which the state has only whole entries. */
  CompletableFuture<Void> awaitWholeEntry() {
    return entryEnd.isDone()
        ? entryEnd
        : entryEnd.thenComposeAsync(_ -> awaitWholeEntry(), loop::execute);
  }

  /** Fails the operations that wait for the rest of an entry. */
  void close() {
    entryEnd.completeExceptionally(new UnavailableException("the replica has stopped"));
  }

  private void updateEntryEnd() {
    if (!getState().store.isIncomplete()) {
      entryEnd.complete(null);
    } else if (entryEnd.isDone()) {
      entryEnd = new CompletableFuture<>();
    }
  }

  /** Removes the current state from the node's caches. */
  void releaseCaches() {
    if (state != null) {
      state.store.detachCaches();
    }
    releaseEntryMemory();
  }

  private void releaseEntryMemory() {
    if (entryMemory != null) {
      entryMemory.release();
      entryMemory = null;
    }
  }

  private static boolean readsHeldWrites(LogEntry entry) {
    for (Command command : entry.commands()) {
      if (StoredReleases.readsHeldWrites(command)) {
        return true;
      }
    }
    return false;
  }

  private long getUncheckpointedCost() {
    return Math.max(appliedCost - checkpointCost, getState().getBufferedBytes() / BYTES_PER_COST);
  }

  private @Nullable LogEntry decodeEntry(byte[] payload) {
    if (payload != decodedPayload) {
      decodedEntry = payload.length == 0 ? null : LogEntry.decode(payload);
      decodedPayload = payload;
    }
    return decodedEntry;
  }

  private <T> CompletableFuture<T> runExclusively(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperation.handle((_, _) -> true).thenCompose(_ -> operation.get());
    lastOperation = result;
    Futures.onComplete(
        loop,
        result,
        _ -> {},
        failure -> {
          if (!(failure instanceof UnavailableException)) {
            loop.halt(failure);
          }
        });
    return result;
  }

  private CompletableFuture<Long> writeCheckpoint() {
    long index = getAppliedIndex();
    appliedCost = checkpointCost + getUncheckpointedCost();
    long cost = appliedCost;
    long releasableBytes = getReleasableBytes();
    long pageBytes = getState().store.getChangedPageBytes();
    if (bulkLoad.hasWaitingPages()) {
      getState().postponeRewrites();
    }
    Checkpoint checkpoint = getState().captureCheckpoint();
    checkpointingPageBytes = Math.max(0, pageBytes - getState().store.getChangedPageBytes());
    checkpointingBytes = Math.max(0, releasableBytes - getReleasableBytes());
    CompletableFuture<Void> stateSteps = new CompletableFuture<>();
    runStateSteps(checkpoint, stateSteps);
    return new CheckpointWriter(loop, store, replica.workMemory)
        .writeCheckpoint(
            checkpoint,
            backlog.isPaused() || bulkLoad.bulkWrites.isPaused()
                ? EventLoop.Priority.AWAITED_MAINTENANCE
                : EventLoop.Priority.MAINTENANCE)
        .thenCompose(_ -> stateSteps)
        .thenApply(
            _ -> {
              checkpoint.finish();
              checkpointingBytes = 0;
              checkpointingPageBytes = 0;
              checkpointIndex = index;
              checkpointCost = cost;
              return index;
            });
  }

  private void runStateSteps(Checkpoint checkpoint, CompletableFuture<Void> end) {
    if (checkpoint.runStateSteps(STATE_STEPS_PER_TASK)) {
      loop.execute(() -> runStateSteps(checkpoint, end));
    } else {
      end.complete(null);
    }
  }

  private CompletableFuture<Void> installSnapshot(Store.Import rows) {
    isInstalling = true;
    getState().store.markReplaced();
    return replica
        .interruptReads()
        .thenCompose(_ -> store.runTask(_ -> rows.commit()))
        .thenCompose(_ -> loadState())
        .thenRun(() -> isInstalling = false);
  }

  private final class Source implements SnapshotSource {
    private final long index;
    private final Store.Snapshot snapshot;
    private final int generation = snapshotGeneration;
    private CompletableFuture<byte[]> lastRead = completedFuture(new byte[0]);

    Source(long index, Store.Snapshot snapshot) {
      this.index = index;
      this.snapshot = snapshot;
    }

    @Override
    public long getIndex() {
      return index;
    }

    @Override
    public CompletableFuture<byte[]> readChunk() {
      if (generation != snapshotGeneration) {
        return Failures.createUnavailable("an erasure sweep has cancelled the snapshot");
      }
      lastRead =
          store
              .runJob(EventLoop.Priority.MAINTENANCE, _ -> readSnapshot())
              .thenCompose(chunk -> chunk);
      return lastRead;
    }

    private CompletableFuture<byte[]> readSnapshot() {
      try {
        return completedFuture(snapshot.readChunk());
      } catch (IllegalStateException e) {
        return Failures.createUnavailable(String.valueOf(e.getMessage()));
      }
    }

    @Override
    public void close() {
      Futures.onComplete(loop, lastRead, _ -> snapshot.close(), _ -> snapshot.close());
    }
  }

  private final class Sink implements SnapshotSink {
    private CompletableFuture<Store.Import> rows =
        store.runJob(EventLoop.Priority.MAINTENANCE, Store::beginImport);
    private boolean hasChunk;

    @Override
    public CompletableFuture<Void> writeChunk(byte[] chunk) {
      if (!hasChunk) {
        hasChunk = true;
        rows =
            rows.thenCompose(
                target ->
                    store
                        .runTask(_ -> PartitionHeader.checkSnapshotChunk(chunk))
                        .thenApply(_ -> target));
      }
      rows =
          rows.thenCompose(
              target -> store.runTask(_ -> target.writeChunk(chunk)).thenApply(_ -> target));
      return rows.thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Void> install() {
      return rows.thenCompose(target -> runExclusively(() -> installSnapshot(target)))
          .thenRun(() -> openSinkCount--);
    }

    @Override
    public void abort() {
      Futures.onComplete(
          loop,
          rows.thenCompose(target -> store.runTask(_ -> target.abort())),
          _ -> openSinkCount--,
          _ -> {});
    }
  }
}
