package io.epochsync.client;

import io.epochsync.client.store.Identity;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.WriteEvent;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.store.WriteTable;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Status;
import io.epochsync.protocol.OperationScanner;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Queues writes again that the server has answered and then lost in a restore. They keep their keys
 * and their order, so one that has survived is a duplicate, and the others are checked like new
 * ones. Except for {@link #takeRequeuedWrites}, its methods run inside a transaction.
 */
final class WriteReplayer {
  private final SyncContext context;
  private final DependencyTracker tracker;
  private final Consumer<LocalWrite> requeueListener;
  private final List<LocalWrite> requeuedWrites = new ArrayList<>();

  /** Bounds the replays of a write that the server acknowledges but no page includes. */
  private final Set<String> replayedKeys = new HashSet<>();

  /** Creates a replayer that calls {@code requeueListener} when a write is durably queued again. */
  WriteReplayer(
      SyncContext context, DependencyTracker tracker, Consumer<LocalWrite> requeueListener) {
    this.context = context;
    this.tracker = tracker;
    this.requeueListener = requeueListener;
  }

  /** Returns the writes that were queued again since the last call. */
  List<LocalWrite> takeRequeuedWrites() {
    List<LocalWrite> writes = new ArrayList<>(requeuedWrites);
    requeuedWrites.clear();
    return writes;
  }

  /** Unless {@code result} is a duplicate, a further restore can lose {@code write} again. */
  void recordResult(LocalWrite write, MutationResult result) {
    if (!result.duplicate()) {
      context.store.runAfterCommit(() -> replayedKeys.remove(write.mutation().key()));
    }
  }

  boolean wasReplayed(LocalWrite write) {
    return replayedKeys.contains(write.mutation().key());
  }

  /**
   * Replays the patients of which {@code events} show that the server has lost a write. Passes a
   * write to {@code mismatchConsumer} if only a status call can tell.
   */
  void inspectPage(
      List<Event> events, Set<String> pagePatients, Consumer<LocalWrite> mismatchConsumer) {
    Map<String, List<Event.Change>> changesByPatient = new HashMap<>();
    for (Event event : events) {
      if (event instanceof Event.Resync resync
          && resync.reason() == Event.ResyncReason.HISTORY_CHANGED) {
        replayPatients(pagePatients);
        return;
      } else if (event instanceof Event.Change change
          && context.store.getWrites().getLastWrite(change.patient()) != null) {
        changesByPatient.computeIfAbsent(change.patient(), unused -> new ArrayList<>()).add(change);
      }
    }
    changesByPatient
        .entrySet()
        .removeIf(entry -> !replacesWrite(entry.getKey(), entry.getValue(), mismatchConsumer));
    replayPatients(changesByPatient.keySet());
  }

  /**
   * Queues the applied, held and discarded writes of {@code patients} again, and distrusts their
   * versions.
   */
  void replayPatients(Set<String> patients) {
    if (!patients.isEmpty()) {
      replayPatients(patients, 0);
    }
  }

  /** The queued writes with key timestamps up to {@code sentKeyMillis} will need a review. */
  void replayPatients(Set<String> patients, long sentKeyMillis) {
    // The new timestamp tells the forms that are open now from later ones.
    long replayKeyMillis = ++context.lastKeyMillis;
    context.store.setLastKeyMillis(replayKeyMillis);
    context.store.runAfterCommit(() -> tracker.recordReplay(patients, replayKeyMillis));
    WriteTable table = context.store.getWrites();
    for (String patient : new TreeSet<>(patients)) {
      BaseLowering lowering = new BaseLowering(tracker);
      for (LocalWrite write : table.listWritesWithRetained(patient)) {
        boolean isUnanswered =
            write.getState() == WriteState.QUEUED
                && MutationFactory.getKeyMillis(write.mutation().key()) <= sentKeyMillis;
        LocalWrite updated =
            lowering
                .lowerBase(write)
                .withDependencyVersions(entry -> Dependency.UNACKNOWLEDGED)
                .withReplay(write.replay().markReplayed(isUnanswered));
        if (write.isRetained()) {
          requeueWrite(updated);
        } else {
          table.putWrite(updated);
        }
      }
      requeueWrites(patient, LocalWrite::isStoredOnServer);
    }
  }

  /** Queues those of the patient's writes again that {@code isLost} accepts and that have text. */
  void requeueWrites(String patient, Predicate<LocalWrite> isLost) {
    Map<String, String> lastKeysByRecord = new HashMap<>();
    for (LocalWrite write : context.store.getWrites().listWrites(patient)) {
      Set<String> records = write.listRecords();
      boolean isRequeued = isLost.test(write) && !records.isEmpty();
      if (isRequeued) {
        // Without "after", a device does not conflict with itself. A held write of an earlier
        // release would then undo a later correction.
        requeueWrite(
            write.mutation().after() == null && write.hasStatus(Status.HELD)
                ? write.withAfter(listPredecessors(records, lastKeysByRecord))
                : write);
      }
      if (isRequeued || write.isQueued() || write.hasStatus(Status.HELD)) {
        records.forEach(record -> lastKeysByRecord.put(record, write.mutation().key()));
      }
    }
  }

  private void requeueWrite(LocalWrite write) {
    LocalWrite queued = write.applyEvent(new WriteEvent.Replay());
    context.store.getWrites().putWrite(queued);
    context.store.runAfterCommit(
        () -> {
          replayedKeys.add(queued.mutation().key());
          requeuedWrites.add(queued);
          requeueListener.accept(queued);
        });
  }

  /** Returns whether one of {@code changes} has the version of an applied write but is another. */
  private boolean replacesWrite(
      String patient, List<Event.Change> changes, Consumer<LocalWrite> mismatchConsumer) {
    Map<Long, LocalWrite> writesByVersion = new HashMap<>();
    for (LocalWrite write : context.store.getWrites().listWrites(patient)) {
      MutationResult result = write.result();
      if (result != null && result.status() == Status.APPLIED && !wasReplayed(write)) {
        writesByVersion.put(result.version(), write);
      }
    }
    for (Event.Change change : changes) {
      LocalWrite write = writesByVersion.get(change.version());
      if (write != null && !canBeChangeOf(change, write)) {
        return true;
      } else if (write != null
          && !WriteMatcher.hasSameOperations(change.operations(), write.mutation().operations())) {
        mismatchConsumer.accept(write.withReplay(write.replay().markAnswered(false)));
      }
    }
    return false;
  }

  /** A change has no key, and its operations can be fewer than its mutation's. */
  private boolean canBeChangeOf(Event.Change change, LocalWrite write) {
    Set<String> records = write.listRecords();
    for (OperationScanner scanner = change.operations().scan(); scanner.nextOperation(); ) {
      if (!records.contains(scanner.getRecord())) {
        return false;
      }
    }
    Identity owner = context.ownership.getOwner();
    return owner == null || owner.user().equals(change.user());
  }

  private static List<Dependency> listPredecessors(
      Set<String> records, Map<String, String> lastKeysByRecord) {
    Set<String> keys = new TreeSet<>();
    records.stream()
        .filter(lastKeysByRecord::containsKey)
        .map(lastKeysByRecord::get)
        .forEach(keys::add);
    List<Dependency> entries = new ArrayList<>();
    for (String key : keys) {
      entries.add(
          new Dependency(
              key, Dependency.UNACKNOWLEDGED, Collections.emptyList(), Collections.emptyList()));
    }
    return entries;
  }
}
