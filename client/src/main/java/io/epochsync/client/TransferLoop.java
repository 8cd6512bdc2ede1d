package io.epochsync.client;

import io.epochsync.client.wire.Problem;
import java.util.List;

/** A loop that makes passes over what is due to be transferred. Its failures fail no sync. */
abstract class TransferLoop extends RequestLoop {
  /** After this many failures in a row, no sync waits any longer. */
  private static final int MAX_AWAITED_FAILURE_COUNT = 3;

  private boolean isPassRequested;
  private boolean isInPass;
  private int failureCount;

  TransferLoop(SyncContext context, Observer observer, List<String> baseUrls) {
    super(context, observer, baseUrls);
  }

  abstract void startPass();

  /** Returns false if the pass has ended. */
  abstract boolean sendNextRequest();

  /** Makes the next request that of the next item, so that a failing one delays no other. */
  abstract void handleFailure(boolean isPermanent);

  /** Ends any retry delay, but no request. */
  final void requestPass() {
    isPassRequested = true;
    failureCount = 0;
    if (!hasOpenRequest()) {
      cancel();
    }
  }

  final boolean hasWork() {
    return isPassRequested || isInPass;
  }

  final boolean isAwaited() {
    return hasWork() && failureCount < MAX_AWAITED_FAILURE_COUNT;
  }

  final void recordProgress() {
    failureCount = 0;
    route.recordSuccess();
  }

  final void recordFailure(Problem problem, boolean isPermanent) {
    if (problem.replicas().isEmpty()) {
      failureCount++;
      handleFailure(isPermanent);
    }
  }

  /** Ends the request, and forgets the pass. */
  final void stop() {
    cancel();
    isPassRequested = false;
    isInPass = false;
  }

  @Override
  final void sendIfNeeded() {
    isInPass = isInPass && sendNextRequest();
    if (!isInPass && isPassRequested) {
      startPass();
      isPassRequested = false;
      isInPass = sendNextRequest();
    }
  }
}
