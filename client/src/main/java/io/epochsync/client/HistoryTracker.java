package io.epochsync.client;

import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Follows the ID of the cluster's history, whose change starts a replay, and records which writes
 * that history may have stored without an answer.
 */
final class HistoryTracker {
  private final SyncContext context;
  private final LocalStore store;
  private final WriteReplayer replayer;

  /** The history that the latest response has named. It is stored with its replay. */
  private @Nullable String latestHistory;

  /** Whether the latest request was answered by an open cluster. */
  private boolean isConnected;

  /** Is above the stored value only if the storage has refused it. */
  private long sentKeyMillis;

  HistoryTracker(SyncContext context, WriteReplayer replayer) {
    this.context = context;
    this.store = context.store;
    this.replayer = replayer;
    sentKeyMillis = store.getMetadata().sentKeyMillis();
  }

  @Nullable String getHistory() {
    return store.getMetadata().history();
  }

  @Nullable String getLatestHistory() {
    return latestHistory;
  }

  /** Takes the history that a response names, or null after any other end of a request. */
  void recordResponse(@Nullable String history) {
    isConnected = history != null;
    latestHistory = isConnected ? history : latestHistory;
    if (history != null && getHistory() == null) {
      context.tryUpdate(() -> store.setHistory(history, sentKeyMillis));
    }
    startReplayIfDue();
  }

  /** Must succeed before a write is answered or erased. Until then, the server refuses pushes. */
  void startReplayIfDue() {
    String history = latestHistory;
    if (history != null && getHistory() != null && !history.equals(getHistory())) {
      Set<String> patients = new TreeSet<>(store.getWrites().getPatients());
      store
          .getWrites()
          .getRetainedWrites()
          .forEach(write -> patients.add(write.mutation().patient()));
      store.runUpdate(
          () -> {
            replayer.replayPatients(patients, sentKeyMillis);
            store.setHistory(history, 0);
          });
      sentKeyMillis = 0;
      context.notifyPatientsChanged(patients);
    }
  }

  /**
   * Records that {@code batch} is about to be sent. Returns false if a probe must be answered
   * first, because a replay would hold each write that was sent during the outage.
   */
  boolean tryRecordSending(List<LocalWrite> batch) {
    long keyMillis =
        batch.stream()
            .mapToLong(write -> MutationFactory.getKeyMillis(write.mutation().key()))
            .max()
            .orElse(0);
    if (keyMillis <= sentKeyMillis) {
      return true;
    }
    String history = getHistory();
    if (history != null && (!isConnected || context.tokenSource.getProblem() != null)) {
      return false;
    }
    sentKeyMillis = keyMillis;
    if (history != null) {
      context.tryUpdate(() -> store.setHistory(history, keyMillis));
    }
    return true;
  }

  /** Ends a time without requests, in which the cluster may have been restored. */
  void requireProbe() {
    isConnected = false;
  }

  /** Takes the answer to a probe, which lacks the history if a proxy removes its header. */
  void recordProbe() {
    isConnected = true;
  }
}
