package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;

/** A loop that sends writes in batches, which shrink after a failure and grow on a fast link. */
abstract class BatchLoop extends RequestLoop {
  private static final int MAX_BATCH_WRITES = 1000;

  /** The typical size of a write's key, IDs and member names. */
  private static final int WRITE_OVERHEAD_BYTES = 150;

  /** Only a full batch that is answered within this time doubles the limit. */
  private static final long FAST_RESPONSE_MILLIS = 5000;

  /** The writes of the latest request. */
  final List<LocalWrite> batch = new ArrayList<>();

  private final SizeLimit batchLimit = SizeLimit.createForBatches();
  private int batchBytes;
  private boolean isBatchFull;

  BatchLoop(SyncContext context, Observer observer, List<String> baseUrls) {
    super(context, observer, baseUrls);
  }

  /** Returns about how many bytes the operations or records of {@code write} add to a request. */
  abstract int estimateBytes(LocalWrite write);

  /** Handles the results for {@link #batch}, and ends by calling {@link #finishBatch}. */
  abstract void handleResults(String baseUrl, byte[] body);

  /** Handles the failure of a request with only {@code write}, before the retry delay. */
  void handleFailedWrite(LocalWrite write) {}

  /** Handles a refusal that depends on the content of a request with only {@code write}. */
  abstract void handleRefusedWrite(String baseUrl, LocalWrite write, Problem problem);

  /** Replaces {@link #batch} by as many of {@code sequences} as fit, and at least the first. */
  final void fillBatch(Iterator<Long> sequences) {
    batch.clear();
    batchBytes = 0;
    isBatchFull = false;
    while (sequences.hasNext() && batch.size() < MAX_BATCH_WRITES) {
      LocalWrite write = context.store.getWrites().getWriteOrRetained(sequences.next());
      if (write != null) {
        int newBatchBytes = batchBytes + WRITE_OVERHEAD_BYTES + estimateBytes(write);
        if (!batch.isEmpty() && newBatchBytes > batchLimit.getBytes()) {
          isBatchFull = true;
          return;
        }
        batch.add(write);
        batchBytes = newBatchBytes;
      }
    }
  }

  /** Backs off if {@code retryCount} results, more than 0, had the status {@code RETRY}. */
  final void finishBatch(String baseUrl, int retryCount) {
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
                  + " writes sent to "
                  + baseUrl
                  + " have the status retry"),
          false);
    } else if (isBatchFull
        && context.getMonotonicMillis() - requestMillis <= FAST_RESPONSE_MILLIS) {
      batchLimit.doubleLimit();
    }
  }

  @Override
  final void handleSuccess(String baseUrl, byte[] body) {
    handleResults(baseUrl, body);
    batch.clear();
  }

  /** Halves a batch that is refused as a whole, so that one write cannot block the others. */
  @Override
  void handleRefusal(String baseUrl, Problem problem) {
    if (problem.hasCode(ErrorCode.HISTORY_CHANGED) && !Objects.equals(getHistory(), sentHistory)) {
      // The response has started the replay, whose writes the next request has first.
      route.recordSuccess();
    } else if (batch.isEmpty() || !problem.canDependOnContent()) {
      super.handleRefusal(baseUrl, problem);
    } else if (batch.size() > 1) {
      reduceSize();
    } else {
      handleRefusedWrite(baseUrl, batch.get(0), problem);
    }
  }

  @Override
  final void reduceSize() {
    batchLimit.shrinkBelow(batchBytes);
    if (batch.size() == 1) {
      handleFailedWrite(batch.get(0));
    }
  }
}
