package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Pushes writes to one team's leader. There is one push at a time, and each starts with the oldest
 * unanswered write, so the server sees a patient's writes in order however often a push is
 * repeated.
 */
final class TeamUploader extends RequestLoop {
  private static final int MAX_BATCH_WRITES = 1000;

  /**
   * A bound on encoded operations that keeps even their largest JSON form below a request's limit.
   */
  private static final int MAX_BATCH_BYTES = 512 << 10;

  private final WriteQueue writeQueue;
  private final TreeMap<Long, String> patientsBySequence = new TreeMap<>();
  private final Map<String, Integer> writeCountsByPatient = new HashMap<>();
  private List<LocalWrite> batch = Collections.emptyList();
  private int batchLimit = MAX_BATCH_WRITES;

  TeamUploader(
      SyncContext context, Observer observer, List<String> replicas, WriteQueue writeQueue) {
    super(context, observer, replicas);
    this.writeQueue = writeQueue;
  }

  void addWrite(LocalWrite write) {
    if (patientsBySequence.put(write.sequence(), write.mutation().patient()) == null) {
      writeCountsByPatient.merge(write.mutation().patient(), 1, Integer::sum);
    }
  }

  boolean hasWritesOf(String patient) {
    return writeCountsByPatient.containsKey(patient);
  }

  boolean hasWritesThrough(long sequence) {
    return patientsBySequence.floorKey(sequence) != null;
  }

  @Override
  void sendIfNeeded() {
    batch = new ArrayList<>();
    List<Mutation> mutations = new ArrayList<>();
    List<Long> obsoleteSequences = new ArrayList<>();
    int byteCount = 0;
    for (Iterator<Long> sequences = patientsBySequence.keySet().iterator();
        sequences.hasNext() && batch.size() < batchLimit && byteCount < MAX_BATCH_BYTES; ) {
      long sequence = sequences.next();
      LocalWrite write = context.store.getWrites().getWrite(sequence);
      if (write != null && (write.isQueued() || write.hasStatus(Status.HELD))) {
        batch.add(write);
        mutations.add(write.mutation());
        byteCount += write.mutation().operations().getByteCount();
      } else {
        obsoleteSequences.add(sequence);
      }
    }
    obsoleteSequences.forEach(this::removeWrite);
    if (batch.isEmpty()) {
      batchLimit = MAX_BATCH_WRITES;
    } else {
      send(RequestEncoder.PUSH_PATH, JSON_MEDIA_TYPE, RequestEncoder.encodePush(mutations));
    }
  }

  @Override
  void handleSuccess(String baseUrl, byte[] body) {
    handleResults(baseUrl, ResponseDecoder.decodePushResults(body, batch.size()));
  }

  /** Halves a push that is refused as a whole, so that one write cannot block the others. */
  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    boolean isTooLarge = problem.status() == ErrorCode.TOO_LARGE.getHttpStatus();
    if (!isTooLarge && !problem.hasCode(ErrorCode.INVALID_REQUEST)) {
      super.handleRefusal(baseUrl, problem);
    } else if (batch.size() > 1) {
      batchLimit = batch.size() / 2;
    } else {
      handleResults(
          baseUrl,
          Collections.singletonList(
              MutationResult.refused(
                  isTooLarge ? MutationResult.Reason.TOO_LARGE : MutationResult.Reason.INVALID,
                  problem.detail())));
    }
  }

  private void handleResults(String baseUrl, List<MutationResult> results) {
    writeQueue.storeResults(batch, results);
    int retryCount = 0;
    for (int index = 0; index < batch.size(); index++) {
      if (results.get(index).status() == Status.RETRY) {
        retryCount++;
      } else {
        removeWrite(batch.get(index).sequence());
      }
    }
    if (retryCount < batch.size()) {
      route.recordSuccess();
    }
    if (retryCount > 0) {
      retryLater(
          baseUrl,
          Problem.withoutResponse(
              retryCount
                  + " of "
                  + batch.size()
                  + " writes pushed to "
                  + baseUrl
                  + " have the status retry"),
          false);
    }
    batch = Collections.emptyList();
  }

  private void removeWrite(long sequence) {
    writeCountsByPatient.computeIfPresent(
        patientsBySequence.remove(sequence), (patient, count) -> count == 1 ? null : count - 1);
  }
}
