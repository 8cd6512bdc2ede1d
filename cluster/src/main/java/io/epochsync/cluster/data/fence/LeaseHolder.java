package io.epochsync.cluster.data.fence;

import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's serving lease. One request is in flight at a time, and callers that arrive meanwhile
 * share the next one. Owned by the event loop.
 */
public final class LeaseHolder {
  /**
   * An election or a pause delays one lease. More in a row mean that the replica cannot keep up.
   */
  private static final int MAX_LATE_LEASE_COUNT = 2;

  private final EventLoop loop;
  private final DataPlaneConfig config;
  private final Supplier<CompletableFuture<Long>> leaseRequester;
  private final AppliedIndexWaiters appliedIndex;
  private volatile Lease lease = Lease.NONE;
  private @Nullable CompletableFuture<Lease> nextRequest;
  private boolean isRequesting;
  private int lateLeaseCount;

  /** {@code leaseRequester} asks the leader for a lease, and returns the index to apply first. */
  public LeaseHolder(
      EventLoop loop,
      DataPlaneConfig config,
      Supplier<CompletableFuture<Long>> leaseRequester,
      AppliedIndexWaiters appliedIndex) {
    this.loop = loop;
    this.config = config;
    this.leaseRequester = leaseRequester;
    this.appliedIndex = appliedIndex;
  }

  /** Any thread may call this method. */
  Lease getLease() {
    return lease;
  }

  /**
   * Completes with a new lease when the replica has applied all that was committed before the call.
   * It fails if several leases in a row were used up by then, so a caller may repeat it until the
   * gate opens.
   */
  public CompletableFuture<Lease> acquire() {
    CompletableFuture<Lease> request = nextRequest;
    if (request == null) {
      request = new CompletableFuture<>();
      nextRequest = request;
      if (!isRequesting) {
        isRequesting = true;
        loop.executeAfterBatch(this::sendNextRequest);
      }
    }
    return request;
  }

  public boolean isRequesting() {
    return isRequesting;
  }

  /**
   * Returns whether the lease is valid. Renews a lease that is missing or half used, so that later
   * calls succeed.
   */
  public boolean checkAndRenew() {
    long remainingMillis = lease.getRemainingMillis(loop);
    if (remainingMillis < config.leaseMillis() / 2) {
      renew();
    }
    return remainingMillis > 0;
  }

  /** Requests a new lease unless a request is in flight. */
  void renew() {
    if (!isRequesting) {
      Futures.onComplete(loop, acquire(), _ -> {}, _ -> {});
    }
  }

  private void sendNextRequest() {
    CompletableFuture<Lease> request = nextRequest;
    nextRequest = null;
    isRequesting = request != null;
    if (request == null) {
      return;
    }
    // The lease counts from before the request, so it ends before the leader's record of it does.
    Lease requested = Lease.startNow(loop, config.leaseMillis());
    Futures.onComplete(
        loop,
        leaseRequester.get().thenCompose(appliedIndex::awaitIndex),
        _ -> {
          lease = requested;
          sendNextRequest();
          finishRequest(request, requested);
        },
        failure -> {
          // The next request's callers have waited through the same outage.
          CompletableFuture<Lease> next = nextRequest;
          nextRequest = null;
          isRequesting = false;
          request.completeExceptionally(failure);
          if (next != null) {
            next.completeExceptionally(failure);
          }
        });
  }

  private void finishRequest(CompletableFuture<Lease> request, Lease granted) {
    boolean isLate = granted.getRemainingMillis(loop) <= SendGate.RESERVED_LEASE_MILLIS;
    lateLeaseCount = isLate ? lateLeaseCount + 1 : 0;
    if (lateLeaseCount > MAX_LATE_LEASE_COUNT) {
      request.completeExceptionally(
          new UnavailableException(
              "this replica's last "
                  + lateLeaseCount
                  + " leases expired before it had applied its leader's entries"));
    } else {
      request.complete(granted);
    }
  }
}
