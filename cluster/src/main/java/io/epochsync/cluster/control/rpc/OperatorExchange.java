package io.epochsync.cluster.control.rpc;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.CommandDeadline;
import io.epochsync.cluster.control.state.RecentCalls;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.concurrent.CompletableFuture;

/**
 * One call of an operator and its attempts. Each attempt reads the clock of the controller's
 * leader, checks that the caller still waits, and carries a deadline on that clock. Runs on the
 * event loop.
 */
final class OperatorExchange {
  private static final Hashes HASHES = new Hashes(0);

  private final EventLoop loop;
  private final ControllerClient client;
  private final AdminCall call;
  private final long id;
  private final long endMillis;

  OperatorExchange(EventLoop loop, ControllerClient client, AdminCall call) {
    this.loop = loop;
    this.client = client;
    this.call = call;
    id = call.createId(HASHES, loop);
    endMillis = loop.getMonotonicMillis() + ControllerClient.CALL_TIMEOUT_MILLIS;
  }

  CompletableFuture<RecentCalls.Call> sendRequest(ControllerRequest.Type type, ByteWriter body) {
    return client
        .startCall(ControllerRequest.Type.READ_CLOCK, new ByteWriter(), getRemainingMillis())
        .thenCompose(clock -> client.startCall(type, encodeHeader(clock).writeRaw(body), 0))
        .thenApply(
            response -> {
              RecentCalls.Call result = OperatorCall.RESULT_CODEC.read(response);
              call.requireFingerprint(result.fingerprint());
              return result;
            })
        .exceptionallyCompose(
            failure ->
                Failures.unwrap(failure) instanceof UnavailableException && getRemainingMillis() > 0
                    ? sendRequest(type, body)
                    : failedFuture(failure));
  }

  private ByteWriter encodeHeader(ByteReader clock) {
    CommandDeadline deadline =
        new CommandDeadline(clock.readVarintAsInt(), clock.readVarint(), clock.readVarint())
            .extend(
                Math.min(getRemainingMillis(), call.requireRemainingMillis(loop.getWallMillis())));
    return new ByteWriter()
        .writeRaw(
            OperatorCall.CODEC.encode(
                new OperatorCall(
                    id,
                    call.fingerprint(),
                    call.getRetentionMillis(loop.getWallMillis()),
                    deadline)));
  }

  private long getRemainingMillis() {
    return endMillis - loop.getMonotonicMillis();
  }
}
