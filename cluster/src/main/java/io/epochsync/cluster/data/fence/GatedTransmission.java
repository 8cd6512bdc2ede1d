package io.epochsync.cluster.data.fence;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.page.PageScope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One response on its way to a reader. The channel calls the methods of {@link Transmission} on any
 * thread; everything else runs on the event loop.
 */
public final class GatedTransmission implements Transmission {
  private final EventLoop loop;
  private final @Nullable Permit permit;
  private final ResponseChannel channel;
  private final Sender sender;

  /** Null once the response is written or dropped, so that its memory is free. */
  private volatile @Nullable GatedResponse response;

  /** The lease at the time of an abort. A later lease must not revive the transmission. */
  private volatile @Nullable Lease finalLease;

  /** The request that the transmission answers. At most one method is called, on the event loop. */
  public interface Sender {
    /** The kernel has accepted every byte. */
    void onWritten();

    /** No byte was written, so the request still needs an answer. */
    void onWithdrawn();
  }

  /** The gate, the lease and the memory with which the record data of {@code scope} is sent. */
  record Permit(
      SendGate gate, LeaseHolder leases, PageScope scope, PageMemory.Reservation memory) {}

  /** {@code permit} is null exactly if {@code response} has no record data. */
  public GatedTransmission(
      EventLoop loop,
      GatedResponse response,
      @Nullable Permit permit,
      ResponseChannel channel,
      Sender sender) {
    this.loop = loop;
    this.response = response;
    this.permit = permit;
    this.channel = channel;
    this.sender = sender;
  }

  @Override
  public GatedResponse getResponse() {
    return requireNonNull(response, "the response has been written");
  }

  @Override
  public long getRemainingLeaseMillis() {
    if (permit == null) {
      return NEEDS_NO_LEASE;
    }
    // An abort precedes the lease that follows it, so the lease must be read first.
    Lease current = permit.leases.getLease();
    return Objects.requireNonNullElse(finalLease, current).getRemainingMillis(loop);
  }

  @Override
  public void onWritten() {
    loop.execute(
        () -> {
          releaseResponse();
          sender.onWritten();
        });
  }

  @Override
  public void onFinished(Outcome outcome) {
    if (permit != null) {
      SendGate gate = permit.gate;
      loop.execute(
          () -> {
            releaseResponse();
            gate.finish(this, outcome);
            if (outcome == Outcome.WITHDRAWN) {
              sender.onWithdrawn();
            }
          });
    }
  }

  PageScope getScope() {
    return requireNonNull(permit).scope;
  }

  @Nullable String findAdministrator() {
    return channel.findAdministrator();
  }

  public void start() {
    if (permit != null) {
      SendGate gate = permit.gate;
      permit.memory.pinResponse(getResponse(), channel::getStalledMillis, () -> gate.abort(this));
    }
    channel.send(this);
  }

  void abort(long drainMillis) {
    finalLease = requireNonNull(permit).leases.getLease();
    channel.abort(this, drainMillis);
  }

  private void releaseResponse() {
    if (permit != null) {
      permit.memory.release();
    }
    response = null;
  }
}
