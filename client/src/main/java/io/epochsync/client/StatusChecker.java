package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.client.wire.WriteStatus;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks by ID for the outcome of held writes, and whether text that the device still stores was
 * purged. A round covers the writes that needed a check when it began.
 *
 * <p>A call that lacks a valid token erases the text that awaited the confirmation of a loss when
 * the call was sent. No other request's failure erases text.
 */
final class StatusChecker extends BatchLoop {
  private final WriteQueue writeQueue;
  private final Set<Long> uncheckedSequences = new LinkedHashSet<>();
  private boolean isRoundRequested;
  private long roundGeneration;

  /** The writes that awaited the confirmation of a loss when the latest call was sent. */
  private List<LocalWrite> unconfirmedWrites = Collections.emptyList();

  /** Whether the token can have caused a failure of the latest call. */
  private boolean hasTokenFailure;

  StatusChecker(SyncContext context, Observer observer, List<String> nodes, WriteQueue writeQueue) {
    super(context, observer, nodes);
    this.writeQueue = writeQueue;
  }

  /** The unfinished syncs wait for this round too if it can erase or replay a write. */
  void requestRound() {
    isRoundRequested = true;
    if (hasTokenFailure && writeQueue.hasUnconfirmedLoss()) {
      // The erasure does not wait for the retry delay.
      cancel();
    }
    if (writeQueue.hasUnconfirmedLoss()
        || context.store.getWrites().listUncheckedWrites().stream()
            .anyMatch(write -> write.purgeCheck().stateCount() > 0)) {
      settledGeneration = 0;
    }
  }

  @Override
  void sendIfNeeded() {
    hasTokenFailure = false;
    uncheckedSequences.removeIf(
        sequence -> context.store.getWrites().getWriteOrRetained(sequence) == null);
    if (isRoundRequested) {
      writeQueue.listWritesToCheck().forEach(write -> uncheckedSequences.add(write.sequence()));
      isRoundRequested = false;
      roundGeneration = context.generation;
    }
    fillBatch(uncheckedSequences.iterator());
    if (batch.isEmpty()) {
      settledGeneration = Math.max(settledGeneration, roundGeneration);
    } else {
      unconfirmedWrites = writeQueue.listUnconfirmedWrites();
      send(RequestEncoder.STATUS_PATH, JSON_MEDIA_TYPE, RequestEncoder.encodeStatusCall(batch));
    }
  }

  @Override
  int estimateBytes(LocalWrite write) {
    return write.listRecords().stream().mapToInt(String::length).sum();
  }

  @Override
  void handleResults(String baseUrl, byte[] body) {
    List<WriteStatus> statuses = ResponseDecoder.decodeStatuses(body, batch.size());
    try {
      writeQueue.storeStatuses(batch, statuses, ResponseDecoder.decodeAccessiblePatients(body));
    } catch (StorageException e) {
      for (int index = 0; index < batch.size(); index++) {
        PurgeReport.of(batch.get(index), statuses.get(index)).hideData(context.unsavedRemovals);
      }
      throw e;
    }
    int retryCount = 0;
    for (int index = 0; index < batch.size(); index++) {
      long sequence = batch.get(index).sequence();
      uncheckedSequences.remove(sequence);
      if (statuses.get(index).needsRetry()) {
        // At the end of the round, it does not delay the other writes.
        uncheckedSequences.add(sequence);
        retryCount++;
      }
    }
    finishBatch(baseUrl, retryCount);
  }

  @Override
  void handleRefusedWrite(String baseUrl, LocalWrite write, Problem problem) {
    uncheckedSequences.remove(write.sequence());
    retryLater(baseUrl, problem, true);
  }

  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (!handleTokenFailure(problem)) {
      super.handleRefusal(baseUrl, problem);
    }
  }

  @Override
  void handleMissingToken(String baseUrl, Problem problem) {
    if (!handleTokenFailure(problem)) {
      super.handleMissingToken(baseUrl, problem);
    }
  }

  /** Returns whether the call is repeated at once, because a removal can have followed it. */
  private boolean handleTokenFailure(Problem problem) {
    hasTokenFailure = problem.canDependOnToken();
    // A proxy can refuse only this path. A store without a team has no pull to compare with.
    if (problem.isTokenMissing()
        || (hasTokenFailure
            && (context.tokenSource.isTokenRefused || context.store.listTeams().isEmpty()))) {
      writeQueue.eraseTextWithoutToken(unconfirmedWrites);
    }
    return hasTokenFailure && isRoundRequested && writeQueue.hasUnconfirmedLoss();
  }
}
