package io.epochsync.cluster.data.maintenance;

import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.IndexArena;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.PatientIndex;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.Team;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Walks over the node's patient copies in small steps. Below the memory budget it builds missing
 * indexes in the background, so that writes after a restart do not read the store; above it, it
 * drops the indexes that were idle for a whole pass. Owned by the event loop.
 */
public final class PatientIndexLoader {
  private static final long STEP_MILLIS = 100;
  private static final long PASS_INTERVAL_MILLIS = 2_000;

  /** The interval below half of the budget, while the serving partitions stay the same. */
  private static final long IDLE_PASS_INTERVAL_MILLIS = 30_000;

  private static final int COPIES_PER_STEP = 1024;
  private static final int LOADS_PER_JOB = 128;

  private final DataContext context;
  private final Deque<Position> remainingTeams = new ArrayDeque<>();
  private long estimatedBytes;
  private long passBytes;
  private List<Partition> passStates = List.of();
  private long nextPassMillis;

  private record Position(
      PartitionReplica replica, Partition state, Team team, String afterPatient) {}

  public PatientIndexLoader(DataContext context) {
    this.context = context;
  }

  public void schedule() {
    context.loop.schedule(PASS_INTERVAL_MILLIS, this::startPass);
  }

  private void startPass() {
    // A write waits for its leader's index, and not for those of the followers.
    List<PartitionReplica> replicas =
        context.replicas.values().stream()
            .filter(PartitionReplica::isServing)
            .sorted(Comparator.comparing(candidate -> !candidate.isLeader()))
            .toList();
    List<Partition> states = replicas.stream().map(PartitionReplica::getState).toList();
    long nowMillis = context.loop.getMonotonicMillis();
    if (nowMillis < nextPassMillis
        && passBytes < context.config.indexBytes() / 2
        && states.equals(passStates)) {
      schedule();
      return;
    }
    passStates = states;
    nextPassMillis = nowMillis + IDLE_PASS_INTERVAL_MILLIS;
    estimatedBytes = passBytes;
    passBytes = 0;
    for (PartitionReplica replica : replicas) {
      for (Team team : replica.getState().getTeams()) {
        remainingTeams.add(new Position(replica, replica.getState(), team, ""));
      }
    }
    runStep();
  }

  private void runStep() {
    for (int visitedCount = 0; visitedCount < COPIES_PER_STEP; ) {
      Position position = remainingTeams.poll();
      if (position == null) {
        schedule();
        return;
      }
      if (position.replica.isServing(position.state)) {
        List<PatientCopy> copies = listNextCopies(position);
        if (copies.size() == COPIES_PER_STEP) {
          remainingTeams.addFirst(
              new Position(
                  position.replica, position.state, position.team, copies.getLast().getPatient()));
        }
        List<Function<Store, Runnable>> loads = visitCopies(copies);
        if (!loads.isEmpty()) {
          Futures.onComplete(
              context.loop,
              Futures.callAll(
                  loads.stream().gather(Gatherers.windowFixed(LOADS_PER_JOB)).toList(),
                  batch ->
                      position.replica.store.runJob(
                          EventLoop.Priority.MAINTENANCE,
                          store -> batch.stream().map(load -> load.apply(store)).toList())),
              offers -> {
                offers.stream().flatMap(List::stream).forEach(Runnable::run);
                runStep();
              },
              _ -> context.loop.schedule(STEP_MILLIS, this::runStep));
          return;
        }
        visitedCount += copies.size();
      }
    }
    context.loop.schedule(context.isUnderBulkLoad() ? 4 * STEP_MILLIS : STEP_MILLIS, this::runStep);
  }

  /** A stream is not used, because it would first count all remaining copies of the team. */
  private static List<PatientCopy> listNextCopies(Position position) {
    List<PatientCopy> copies = new ArrayList<>();
    Iterator<PatientCopy> remaining =
        position.team.getCopiesAfter(position.afterPatient).iterator();
    while (copies.size() < COPIES_PER_STEP && remaining.hasNext()) {
      copies.add(remaining.next());
    }
    return copies;
  }

  /** Returns background work whose results, run on the loop, install the missing indexes. */
  private List<Function<Store, Runnable>> visitCopies(List<PatientCopy> copies) {
    List<Function<Store, Runnable>> loads = new ArrayList<>();
    for (PatientCopy copy : copies) {
      long indexBytes = copy.getIndexBytes();
      long usedBytes = Math.max(estimatedBytes, passBytes);
      if (usedBytes > context.config.indexBytes()) {
        copy.releaseIdleIndex();
        estimatedBytes -= indexBytes - copy.getIndexBytes();
      } else if (indexBytes == 0
          && copy.getRole() != PatientCopy.Role.MIRROR
          && usedBytes < context.config.indexBytes() * 9 / 10) {
        loads.add(createLoad(copy));
      }
      passBytes += copy.getIndexBytes();
    }
    return loads;
  }

  private Function<Store, Runnable> createLoad(PatientCopy copy) {
    ContentSnapshot snapshot = copy.createSnapshot();
    long entryCount = copy.getEntryCount();
    return store -> {
      PatientImage image = snapshot.loadImage(store, PatientImage.Scope.RECORDS_AND_LEDGER);
      if (image == null) {
        return () -> {};
      }
      PatientIndex index = new PatientIndex(image, context.hashes, new IndexArena());
      return () -> {
        copy.offerIndex(index, snapshot, entryCount);
        estimatedBytes += index.getMemoryBytes();
        passBytes += index.getMemoryBytes();
      };
    };
  }
}
