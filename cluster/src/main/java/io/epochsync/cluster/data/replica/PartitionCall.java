package io.epochsync.cluster.data.replica;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.partition.Partition;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * A kind of request that a replica serves, on this node or over the network. A request can be
 * served more than once, so every handler is idempotent.
 *
 * @param type the peer request type, which is part of the peer protocol
 * @param isExpedited accepts the requests that, like their responses, wait for no batch of frames
 */
public record PartitionCall<Q, R>(
    int type,
    RecordCodec<Q> requestCodec,
    RecordCodec<R> responseCodec,
    BiFunction<PartitionReplica, Q, CompletableFuture<R>> handler,
    Predicate<Q> isExpedited) {
  /** A request or a response without content. */
  public record Empty() {}

  public static final Empty EMPTY = new Empty();

  public static <Q, R> PartitionCall<Q, R> create(
      int type,
      Class<Q> request,
      Class<R> response,
      BiFunction<PartitionReplica, Q, CompletableFuture<R>> handler) {
    return new PartitionCall<>(
        type, RecordCodec.of(request), RecordCodec.of(response), handler, _ -> false);
  }

  /** Returns this call as a step of access changes, which have many in sequence. */
  public PartitionCall<Q, R> expedite() {
    return expediteIf(_ -> true);
  }

  /** As {@link #expedite}, for the requests that {@code condition} accepts. */
  public PartitionCall<Q, R> expediteIf(Predicate<Q> condition) {
    return new PartitionCall<>(type, requestCodec, responseCodec, handler, condition);
  }

  /** Returns a call that reads a state which includes every entry committed before the call. */
  public static <Q, R> PartitionCall<Q, R> createQuery(
      int type, Class<Q> request, Class<R> response, BiFunction<Partition, Q, R> query) {
    return create(
        type,
        request,
        response,
        (replica, argument) ->
            replica
                .getGroup()
                .confirmLeadership()
                .thenCompose(_ -> replica.loader.runQuery(state -> query.apply(state, argument))));
  }
}
