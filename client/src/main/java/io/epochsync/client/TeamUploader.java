package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.WriteState;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.PushCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pushes writes to one team's leader. There is one push at a time, and each has the oldest
 * unanswered writes of its patients, so the server sees a patient's writes in order however often a
 * push is repeated.
 *
 * <p>A write that gets {@code retry}, or whose request fails, stays queued. Its patient is deferred
 * until the other writes that were queued by then have been pushed. A patient whose write exceeds a
 * quota waits for all other writes, and a new one ends the retry delay.
 *
 * <p>A {@linkplain WriteState#REPLACING replacement} stops its patient's writes. Once no other
 * write can be pushed, its withdrawal is sent as a request with only that write.
 */
final class TeamUploader extends BatchLoop {
  private final WriteQueue writeQueue;
  private final TreeMap<Long, String> patientsBySequence = new TreeMap<>();
  private final Map<String, Integer> writeCountsByPatient = new HashMap<>();

  /** The results that the storage has refused so far, by sequence. */
  private final TreeMap<Long, MutationResult> unsavedResults = new TreeMap<>();

  /** The history that has answered {@link #unsavedResults}, or null if no response named it. */
  private @Nullable String resultHistory;

  /** Whether the storage has refused any of {@link #unsavedResults}. */
  private boolean hasRefusedResults;

  /** For each deferred patient, the sequence from which its writes wait. */
  private final Map<String, Long> deferredPatients = new HashMap<>();

  /** The last write that is pushed before those of the deferred patients. */
  private long deferralEndSequence = Long.MAX_VALUE;

  /** The large writes that were deferred once since the last failed push. */
  private final Set<Long> deferredLargeSequences = new HashSet<>();

  private @Nullable Problem deferredRefusal;

  private final Map<String, MutationResult.Reason> exceededQuotasByPatient = new HashMap<>();
  private boolean isWaitingForQuota;

  /** The oldest replacement that the selection of {@link #batch} has found without an open call. */
  private @Nullable LocalWrite nextReplacement;

  TeamUploader(
      SyncContext context, Observer observer, List<String> replicas, WriteQueue writeQueue) {
    super(context, observer, replicas);
    this.writeQueue = writeQueue;
  }

  void addWrite(LocalWrite write) {
    if (patientsBySequence.put(write.sequence(), write.mutation().patient()) == null) {
      writeCountsByPatient.merge(write.mutation().patient(), 1, Integer::sum);
      if (isWaitingForQuota && !exceededQuotasByPatient.containsKey(write.mutation().patient())) {
        isWaitingForQuota = false;
        cancel();
      }
    }
  }

  boolean hasWritesOf(String patient) {
    return writeCountsByPatient.containsKey(patient);
  }

  boolean hasWritesThrough(long sequence) {
    return patientsBySequence.floorKey(sequence) != null
        || unsavedResults.floorKey(sequence) != null;
  }

  @Override
  void sendIfNeeded() {
    if (isWaitingForQuota) {
      isWaitingForQuota = false;
      exceededQuotasByPatient.clear();
    }
    discardResultsOfOtherHistory(writeQueue.history.getLatestHistory());
    selectBatch();
    while (tryDeferLargeWrite()) {
      selectBatch();
    }
    if (!batch.isEmpty()) {
      if (!writeQueue.history.tryRecordSending(batch)) {
        batch.clear();
      }
      send(
          RequestEncoder.PUSH_PATH,
          PushCodec.MEDIA_TYPE,
          PushCodec.encodePush(writeQueue.pushes.createPushedMutations(batch)));
    } else if (nextReplacement != null) {
      sendWithdrawal(nextReplacement);
    } else if (!deferredPatients.isEmpty()) {
      endDeferral();
    } else {
      saveResults();
      if (!exceededQuotasByPatient.isEmpty()) {
        waitForQuota();
      }
    }
  }

  @Override
  @Nullable String getHistory() {
    return writeQueue.history.getHistory();
  }

  @Override
  int estimateBytes(LocalWrite write) {
    return write.mutation().estimateBytes();
  }

  @Override
  void handleResults(String baseUrl, byte[] body) {
    if (batch.isEmpty()) {
      // Decoding tells the cluster's answer to a probe from a captive portal's.
      PushCodec.decodeResults(body, "", 0);
      writeQueue.history.recordProbe();
      return;
    }
    if (isWithdrawing()) {
      ResponseDecoder.decodeStatuses(body, 1);
      writeQueue.replacements.storeOutcome(batch.get(0).sequence(), WithdrawalOutcome.WITHDRAWN);
      route.recordSuccess();
      return;
    }
    List<MutationResult> results =
        PushCodec.decodeResults(body, batch.get(0).mutation().key(), batch.size());
    discardResultsOfOtherHistory(receivedHistory);
    resultHistory = receivedHistory;
    int retryCount = 0;
    int overQuotaCount = 0;
    Set<String> restoredPatients = new HashSet<>();
    for (int index = 0; index < batch.size(); index++) {
      LocalWrite write = batch.get(index);
      MutationResult.Reason reason = results.get(index).reason();
      if (reason == MutationResult.Reason.CREATED_PATIENT_QUOTA
          || reason == MutationResult.Reason.HELD_WRITE_QUOTA) {
        exceededQuotasByPatient.put(write.mutation().patient(), reason);
        overQuotaCount++;
      } else if (results.get(index).status() == MutationResult.Status.RETRY) {
        deferPatient(write);
        retryCount++;
        if (reason == MutationResult.Reason.DEPENDENCY_LOST) {
          restoredPatients.add(write.mutation().patient());
        }
      } else {
        unsavedResults.put(write.sequence(), results.get(index));
        removeWrite(write.sequence());
      }
    }
    trySaveResults();
    if (!restoredPatients.isEmpty()) {
      writeQueue.replayPatients(restoredPatients);
    }
    if (overQuotaCount < batch.size()) {
      finishBatch(baseUrl, retryCount);
    }
  }

  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    WithdrawalOutcome outcome = isWithdrawing() ? WithdrawalOutcome.findOutcome(problem) : null;
    if (outcome == null) {
      super.handleRefusal(baseUrl, problem);
    } else if (writeQueue.replacements.storeOutcome(batch.get(0).sequence(), outcome)) {
      route.recordSuccess();
    } else {
      retryLater(baseUrl, problem, false);
    }
  }

  @Override
  void handleFailedWrite(LocalWrite write) {
    deferredLargeSequences.clear();
    deferPatient(write);
  }

  @Override
  void handleRefusedWrite(String baseUrl, LocalWrite write, Problem problem) {
    deferPatient(write);
    deferredRefusal = problem;
    trySaveResults();
  }

  private boolean isWithdrawing() {
    return !batch.isEmpty() && batch.get(0).getState() == WriteState.REPLACING;
  }

  private void sendWithdrawal(LocalWrite replacement) {
    fillBatch(Collections.singleton(replacement.sequence()).iterator());
    send(
        RequestEncoder.getWithdrawalPath(replacement.mutation().patient()),
        JSON_MEDIA_TYPE,
        RequestEncoder.encodeWithdrawal(Objects.requireNonNull(replacement.replacedKey())));
  }

  private void selectBatch() {
    nextReplacement = null;
    Set<String> stoppedPatients = new HashSet<>();
    List<Long> resolvedSequences = new ArrayList<>();
    fillBatch(
        patientsBySequence.headMap(deferralEndSequence, true).keySet().stream()
            .filter(
                sequence -> {
                  LocalWrite write = context.store.getWrites().getWrite(sequence);
                  if (write == null || !write.isQueued()) {
                    resolvedSequences.add(sequence);
                    return false;
                  }
                  String patient = write.mutation().patient();
                  return sequence < deferredPatients.getOrDefault(patient, Long.MAX_VALUE)
                      && !exceededQuotasByPatient.containsKey(patient)
                      && !awaitsWithdrawal(write, stoppedPatients);
                })
            .iterator());
    resolvedSequences.forEach(this::removeWrite);
  }

  /** Returns whether {@code write} is or follows a replacement. Pass it writes in queue order. */
  private boolean awaitsWithdrawal(LocalWrite write, Set<String> stoppedPatients) {
    String patient = write.mutation().patient();
    if (write.getState() == WriteState.REPLACING
        && stoppedPatients.add(patient)
        && nextReplacement == null
        && !writeQueue.replacements.hasOpenCall(write)) {
      nextReplacement = write;
    }
    return stoppedPatients.contains(patient);
  }

  /** A large write can outlast every sync, so the writes of other patients are pushed first. */
  private boolean tryDeferLargeWrite() {
    for (LocalWrite write : batch) {
      if (!context.isFollowing
          && estimateBytes(write) > SizeLimit.INITIAL_BATCH_BYTES
          && deferredLargeSequences.add(write.sequence())) {
        deferredPatients.merge(write.mutation().patient(), write.sequence(), Math::min);
        deferralEndSequence = writeQueue.getLastSequence();
        return true;
      }
    }
    return false;
  }

  private void deferPatient(LocalWrite write) {
    deferredPatients.put(write.mutation().patient(), Long.MIN_VALUE);
    deferralEndSequence = Math.min(deferralEndSequence, writeQueue.getLastSequence());
  }

  private void endDeferral() {
    Problem refusal = deferredRefusal;
    deferredRefusal = null;
    deferredPatients.clear();
    deferralEndSequence = Long.MAX_VALUE;
    if (refusal == null) {
      sendIfNeeded();
    } else {
      retryLater(route.getBaseUrl(), refusal, true);
    }
  }

  private void waitForQuota() {
    isWaitingForQuota = true;
    String quota = exceededQuotasByPatient.values().iterator().next().getWireName();
    retryLater(
        route.getBaseUrl(),
        Problem.withoutResponse("writes stay queued because the device has reached " + quota),
        true);
  }

  /** Lets the later writes reach the server even if the disk is full. */
  private void trySaveResults() {
    try {
      saveResults();
    } catch (StorageException e) {
      hasRefusedResults = true;
      unsavedResults.forEach(
          (sequence, result) -> {
            LocalWrite write = context.store.getWrites().getWrite(sequence);
            if (write != null) {
              PurgeReport.of(write, result).hideData(context.unsavedRemovals);
            }
          });
      context.reportStorageFailure(e);
    }
  }

  private void saveResults() {
    discardResultsOfOtherHistory(writeQueue.history.getLatestHistory());
    if (!unsavedResults.isEmpty()) {
      writeQueue.storeResults(unsavedResults, hasRefusedResults);
      clearResults();
    }
  }

  /**
   * Adds the writes of {@link #unsavedResults} again if {@code history} is not the one that has
   * answered them. The replay skips them, because they are stored as queued.
   */
  private void discardResultsOfOtherHistory(@Nullable String history) {
    if (history == null || resultHistory == null || history.equals(resultHistory)) {
      return;
    }
    for (long sequence : unsavedResults.keySet()) {
      LocalWrite write = context.store.getWrites().getWrite(sequence);
      if (write != null) {
        addWrite(write);
      }
    }
    clearResults();
  }

  private void clearResults() {
    unsavedResults.clear();
    resultHistory = null;
    hasRefusedResults = false;
  }

  private void removeWrite(long sequence) {
    deferredLargeSequences.remove(sequence);
    writeCountsByPatient.computeIfPresent(
        patientsBySequence.remove(sequence), (patient, count) -> count == 1 ? null : count - 1);
  }
}
