package io.epochsync.cluster.data.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.ApiCalls;
import io.epochsync.cluster.data.admission.DataPlaneConfig;
import io.epochsync.cluster.data.replica.LeaderCaller;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftGroup;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.Backoff;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to the leader of a partition, wherever it is, and retries until the request
 * timeout. A request to a leader on this shard is not serialized. A follower relays a request to a
 * leader that has failed the caller, because only their link may be cut, slow or flapping.
 *
 * <p>A silent attempt is repeated when the leader changes or its timeout ends. Its success still
 * counts until the request timeout, because the leader may only be slow. Owned by the event loop.
 */
public final class PartitionRouter implements LeaderCaller {
  private static final long FIRST_ATTEMPT_TIMEOUT_MILLIS = 1_500;
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /**
   * A relay gives up this much earlier than its caller, which would otherwise count it as failed.
   */
  private static final long RELAY_MARGIN_MILLIS = 100;

  private static final Status[] STATUSES = Status.values();

  private final Shard shard;
  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final PartitionTable<PartitionReplica> replicas;
  private final LeaderHints hints;

  /** The exchanges that have waited for another node, until the check after their end. */
  private List<Exchange<?, ?>> watchedExchanges = new ArrayList<>();

  /** The order of the constants is part of the peer protocol. */
  private enum Status {
    @Tag(0)
    OK,
    @Tag(1)
    NOT_LEADER,
    @Tag(2)
    OVERLOADED,
    @Tag(3)
    TOO_LARGE,
    @Tag(4)
    RELAY_FAILED
  }

  public PartitionRouter(
      Shard shard,
      PeerRpc rpc,
      ClusterView view,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas) {
    this.shard = shard;
    loop = shard.getLoop();
    this.rpc = rpc;
    this.view = view;
    this.config = config;
    this.replicas = replicas;
    hints = new LeaderHints(loop, rpc, view);
  }

  public List<Integer> listPartitions() {
    return IntStream.range(0, view.getPartitionCount()).boxed().toList();
  }

  /** Serves {@code call} for other nodes. */
  public <Q, R> void register(PartitionCall<Q, R> call) {
    rpc.registerHandler(
        call.type(),
        (sourceNode, bytes) -> {
          ByteReader reader = new ByteReader(bytes);
          int partition = reader.readVarintAsInt();
          List<Integer> failedNodes = reader.readList(ByteReader::readVarintAsInt);
          long timeoutMillis = reader.readVarint();
          PartitionReplica replica = replicas.get(partition);
          if (replica == null || !replica.servesCall(call)) {
            int leader = replica == null ? RaftGroup.NO_LEADER : replica.getLeaderNode();
            if (failedNodes.contains(leader) && leader != view.getLocalNode()) {
              byte[] request = reader.readRaw(reader.getRemaining());
              return relayRequest(leader, partition, call.type(), request, timeoutMillis);
            }
            return completedFuture(
                new ByteWriter(8)
                    .writeEnum(Status.NOT_LEADER)
                    .writeSignedVarint(leader)
                    .toByteArray());
          }
          Q request = call.requestCodec().read(reader);
          boolean isExpedited = call.isExpedited().test(request);
          return call.handler()
              .apply(replica, request)
              .handle(
                  (response, failure) -> {
                    if (isExpedited) {
                      rpc.expediteFrame(sourceNode);
                    }
                    if (failure != null) {
                      return encodeRefusal(ApiCalls.toApiException(failure));
                    }
                    ByteWriter writer = new ByteWriter(64).writeEnum(Status.OK);
                    call.responseCodec().write(response, writer);
                    return writer.size() > PeerRpc.MAX_RPC_BYTES
                        ? encodeRefusal(createOversizeError(writer))
                        : writer.toByteArray();
                  });
        });
  }

  @Override
  public <Q, R> CompletableFuture<R> callLeader(
      int partition, PartitionCall<Q, R> call, Q request) {
    return callLeader(partition, call, request, () -> {});
  }

  /** Runs {@code onUnknownOutcome} after each failed attempt that may have taken effect. */
  public <Q, R> CompletableFuture<R> callLeader(
      int partition, PartitionCall<Q, R> call, Q request, Runnable onUnknownOutcome) {
    return callLeaderWithFactory(partition, call, () -> completedFuture(request), onUnknownOutcome);
  }

  @Override
  public <Q, R> CompletableFuture<R> callLeaderWithFactory(
      int partition,
      PartitionCall<Q, R> call,
      Supplier<CompletableFuture<Q>> requestFactory,
      Runnable onUnknownOutcome) {
    Exchange<Q, R> exchange = new Exchange<>(partition, call, requestFactory, onUnknownOutcome);
    exchange.attempt();
    return exchange.result;
  }

  /** Sends {@code request} to the leader of every partition. */
  public <Q, R> CompletableFuture<List<R>> callAllLeaders(PartitionCall<Q, R> call, Q request) {
    return Futures.callAll(listPartitions(), partition -> callLeader(partition, call, request));
  }

  /** Returns the nodes that hold {@code partition}, starting with its most likely leader. */
  public List<Integer> listNodes(int partition) {
    int leader = guessLeader(partition);
    List<Integer> nodes = view.getReplicaNodes(partition);
    return nodes.contains(leader) ? Lists.union(List.of(leader), nodes) : nodes;
  }

  /** Returns the base URLs of the replicas of {@code partition}, leader first. */
  public List<String> getReplicaUrls(int partition) {
    return listNodes(partition).stream().map(view::getClientUrl).toList();
  }

  /**
   * Returns the replica of {@code partition}, which this shard must own, or throws the redirection
   * to other nodes.
   */
  public PartitionReplica getReadableReplica(int partition) {
    if (!shard.ownsGroup(partition)) {
      throw new IllegalStateException(
          "shard " + shard.getIndex() + " does not own partition " + partition);
    }
    PartitionReplica replica = replicas.get(partition);
    if (replica != null && replica.isServing()) {
      return replica;
    }
    List<String> others =
        Lists.subtract(getReplicaUrls(partition), List.of(view.getClientUrl(view.getLocalNode())));
    throw new ApiException(
        others.isEmpty() ? ErrorCode.UNAVAILABLE : ErrorCode.WRONG_NODE,
        "node " + view.getLocalNode() + " does not serve partition " + partition,
        others);
  }

  /** The relayed request names no failed node, so it is not relayed again. */
  private CompletableFuture<byte[]> relayRequest(
      int leader, int partition, int type, byte[] request, long timeoutMillis) {
    byte[] message = startMessage(partition, List.of(), 0).writeRaw(request).toByteArray();
    return rpc.call(leader, partition, type, message, timeoutMillis - RELAY_MARGIN_MILLIS)
        .exceptionally(
            failure ->
                new ByteWriter()
                    .writeEnum(Status.RELAY_FAILED)
                    .writeString(String.valueOf(Failures.unwrap(failure).getMessage()))
                    .toByteArray());
  }

  private static ByteWriter startMessage(
      int partition, List<Integer> failedNodes, long timeoutMillis) {
    return new ByteWriter(256)
        .writeVarint(partition)
        .writeList(failedNodes, (node, writer) -> writer.writeVarint(node))
        .writeVarint(timeoutMillis);
  }

  /**
   * Returns the response for an overload or an excessive size, which the caller does not retry.
   * Throws for any other error.
   */
  private static byte[] encodeRefusal(ApiException error) {
    String detail = String.valueOf(error.getMessage());
    if (error.getCode() == ErrorCode.TOO_LARGE) {
      return new ByteWriter().writeEnum(Status.TOO_LARGE).writeString(detail).toByteArray();
    }
    if (error.getCode() != ErrorCode.OVERLOADED) {
      throw new UnavailableException(detail);
    }
    return new ByteWriter()
        .writeEnum(Status.OVERLOADED)
        .writeString(detail)
        .writeVarint(error.getRetryAfterSeconds())
        .toByteArray();
  }

  private static ApiException createOversizeError(ByteWriter message) {
    return new ApiException(
        ErrorCode.TOO_LARGE,
        "the request needs a message of "
            + message.size()
            + " bytes between nodes, and the limit is "
            + PeerRpc.MAX_RPC_BYTES);
  }

  public @Nullable PartitionReplica findLocalLeader(int partition) {
    PartitionReplica replica = replicas.get(partition);
    return replica != null && replica.isServingLeader() ? replica : null;
  }

  private int guessLeader(int partition) {
    PartitionReplica replica = replicas.get(partition);
    int leader = replica == null ? RaftGroup.NO_LEADER : replica.getLeaderNode();
    return leader == RaftGroup.NO_LEADER ? hints.getLeader(partition) : leader;
  }

  private void checkExchanges() {
    List<Exchange<?, ?>> exchanges = watchedExchanges;
    watchedExchanges = new ArrayList<>();
    exchanges.forEach(Exchange::checkProgress);
  }

  /** A request that was sent to {@code node} while this shard took {@code knownLeader} to lead. */
  private record Attempt(
      int node, int knownLeader, long sentMillis, long repeatMillis, int number) {}

  /** One request and its attempts. */
  private final class Exchange<Q, R> {
    private final int partition;
    private final PartitionCall<Q, R> call;
    private final Supplier<CompletableFuture<Q>> requestFactory;
    private final Runnable onUnknownOutcome;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final long startMillis = loop.getMonotonicMillis();
    private final long deadlineMillis = startMillis + config.requestTimeoutMillis();
    private @Nullable Attempt awaitedAttempt;
    private int attemptCount;
    private boolean isWatched;
    private boolean isRunningLocally;

    Exchange(
        int partition,
        PartitionCall<Q, R> call,
        Supplier<CompletableFuture<Q>> requestFactory,
        Runnable onUnknownOutcome) {
      this.partition = partition;
      this.call = call;
      this.requestFactory = requestFactory;
      this.onUnknownOutcome = onUnknownOutcome;
    }

    void attempt() {
      if (result.isDone()) {
        return;
      }
      CompletableFuture<Q> request = requestFactory.get();
      if (!request.isDone()) {
        scheduleCheck();
      }
      Futures.onComplete(loop, request, this::sendRequest, result::completeExceptionally);
    }

    /** A local handler has its own timeouts, and fails when its replica stops leading. */
    void checkProgress() {
      isWatched = false;
      if (result.isDone() || isRunningLocally) {
        return;
      }
      long nowMillis = loop.getMonotonicMillis();
      Attempt attempt = awaitedAttempt;
      if (nowMillis >= deadlineMillis || view.isIsolated()) {
        onUnknownOutcome.run();
        result.completeExceptionally(createNoLeaderError());
        return;
      }
      scheduleCheck();
      if (attempt == null) {
        return;
      }
      int knownLeader = getKnownLeader();
      if (nowMillis >= attempt.repeatMillis()) {
        awaitedAttempt = null;
        hints.recordTimeout(attempt.node());
        retryUnknownOutcome(createNoLeaderError());
      } else if (knownLeader != RaftGroup.NO_LEADER
          && knownLeader != attempt.knownLeader()
          && knownLeader != attempt.node()) {
        awaitedAttempt = null;
        hints.recordLeader(partition, knownLeader);
        retryUnknownOutcome(createNoLeaderError());
      } else {
        hints.probeIfSilent(attempt.node(), attempt.sentMillis());
      }
    }

    private void scheduleCheck() {
      if (!isWatched) {
        isWatched = true;
        if (watchedExchanges.isEmpty()) {
          loop.schedule(CHECK_INTERVAL_MILLIS, PartitionRouter.this::checkExchanges);
        }
        watchedExchanges.add(this);
      }
    }

    private int getKnownLeader() {
      PartitionReplica replica = replicas.get(partition);
      return replica == null ? view.getReplicaNodes(partition).getFirst() : replica.getLeaderNode();
    }

    private void sendRequest(Q request) {
      if (result.isDone()) {
        return;
      }
      PartitionReplica replica = replicas.get(partition);
      isRunningLocally = replica != null && replica.servesCall(call);
      if (isRunningLocally) {
        Futures.onComplete(
            loop,
            call.handler().apply(requireNonNull(replica), request),
            result::complete,
            this::retryUnknownOutcome);
        return;
      }
      if (view.isIsolated()) {
        result.completeExceptionally(createNoLeaderError());
        return;
      }
      int leader = guessLeader(partition);
      List<Integer> nodes =
          leader == RaftGroup.NO_LEADER ? hints.listCandidates(partition) : List.of(leader);
      // A follower still hears its leader if only the other direction of their link is cut.
      int relayParity = view.getDegradedPeers().contains(leader) ? 0 : 1;
      if (attemptCount % 2 == relayParity && hints.listFailedNodes().contains(leader)) {
        List<Integer> relays =
            Lists.subtract(hints.listCandidates(partition), List.of(leader, view.getLocalNode()));
        if (!relays.isEmpty()) {
          sendTo(relays.get(attemptCount / 2 % relays.size()), request);
          return;
        }
      }
      sendTo(nodes.get(attemptCount % nodes.size()), request);
    }

    private void sendTo(int node, Q request) {
      long nowMillis = loop.getMonotonicMillis();
      long timeoutMillis = FIRST_ATTEMPT_TIMEOUT_MILLIS + nowMillis - startMillis;
      ByteWriter writer = startMessage(partition, hints.listFailedNodes(), timeoutMillis);
      call.requestCodec().write(request, writer);
      if (writer.size() > PeerRpc.MAX_RPC_BYTES) {
        result.completeExceptionally(createOversizeError(writer));
        return;
      }

      Attempt attempt =
          new Attempt(node, getKnownLeader(), nowMillis, nowMillis + timeoutMillis, attemptCount);
      awaitedAttempt = attempt;
      scheduleCheck();
      if (call.isExpedited().test(request)) {
        rpc.expediteFrame(node);
      }
      Futures.onComplete(
          loop,
          rpc.call(
              node,
              partition,
              call.type(),
              writer.toByteArray(),
              Math.max(1, deadlineMillis - nowMillis)),
          bytes -> receiveResponse(attempt, bytes),
          failure -> failAttempt(attempt, failure));
    }

    private void failAttempt(Attempt attempt, Throwable failure) {
      if (endAttempt(attempt)) {
        hints.recordFailure(attempt.node());
        retryUnknownOutcome(failure);
      }
    }

    /** Returns false if {@code attempt} has been repeated, or the exchange has ended. */
    private boolean endAttempt(Attempt attempt) {
      if (!attempt.equals(awaitedAttempt) || result.isDone()) {
        return false;
      }
      awaitedAttempt = null;
      return true;
    }

    /** The leader would repeat a response that cannot be decoded, so the call is not retried. */
    private void receiveResponse(Attempt attempt, byte[] response) {
      try {
        handleResponse(attempt, new ByteReader(response));
      } catch (MalformedDataException e) {
        onUnknownOutcome.run();
        result.completeExceptionally(
            new UnavailableException(
                "cannot decode the response of node "
                    + attempt.node()
                    + " to request type "
                    + call.type()
                    + ": "
                    + e.getMessage()));
      }
    }

    private void handleResponse(Attempt attempt, ByteReader reader) {
      Status status = reader.readEnum(STATUSES);
      if (!endAttempt(attempt)) {
        if (status == Status.OK && !result.isDone()) {
          result.complete(call.responseCodec().read(reader));
        }
        return;
      }
      int node = attempt.node();
      switch (status) {
        case OK -> {
          hints.recordResponse(partition, node, node);
          result.complete(call.responseCodec().read(reader));
        }
        case TOO_LARGE ->
            retryUnknownOutcome(new ApiException(ErrorCode.TOO_LARGE, reader.readString()));
        case RELAY_FAILED -> {
          hints.recordResponse(partition, node, RaftGroup.NO_LEADER);
          retryUnknownOutcome(new UnavailableException(reader.readString()));
        }
        case OVERLOADED ->
            retryUnknownOutcome(
                ApiException.createOverload(reader.readString(), 1_000 * reader.readVarint()));
        case NOT_LEADER -> {
          hints.recordResponse(partition, node, (int) reader.readSignedVarint());
          retry(createNoLeaderError());
        }
      }
    }

    private void retryUnknownOutcome(Throwable failure) {
      isRunningLocally = false;
      if (!result.isDone()) {
        onUnknownOutcome.run();
        retry(failure);
      }
    }

    private void retry(Throwable failure) {
      long delayMillis = Backoff.REQUEST.getDelayMillis(attemptCount++);
      if (!(failure instanceof UnavailableException)
          || loop.getMonotonicMillis() + MIN_RETRY_MILLIS >= deadlineMillis) {
        result.completeExceptionally(failure);
      } else {
        loop.schedule(delayMillis, this::attempt);
      }
    }

    private UnavailableException createNoLeaderError() {
      return new UnavailableException("partition " + partition + " has no reachable leader");
    }
  }
}
