package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.AdminService;
import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Failures;
import io.epochsync.consensus.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The calls to partitions for one page of a listing. If its caller allows a partial result, a
 * partition that does not answer in time is left out and named. Owned by the event loop.
 */
final class ListingCalls {
  /** Longer than an election, and shorter than the router's timeout. */
  private static final long PARTIAL_TIMEOUT_MILLIS = 3_000;

  private final EventLoop loop;
  private final PartitionRouter router;
  private final boolean allowsPartial;
  private final Set<Integer> unavailablePartitions = new TreeSet<>();

  ListingCalls(EventLoop loop, PartitionRouter router, boolean allowsPartial) {
    this.loop = loop;
    this.router = router;
    this.allowsPartial = allowsPartial;
  }

  /** Is empty if {@code partition} is left out. */
  <Q, R> CompletableFuture<Optional<R>> callLeader(
      int partition, PartitionCall<Q, R> call, Q request) {
    if (!allowsPartial) {
      return router.callLeader(partition, call, request).thenApply(Optional::of);
    }
    if (unavailablePartitions.contains(partition)) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<R>> result = new CompletableFuture<>();
    EventLoop.Timer timeout =
        loop.schedule(
            PARTIAL_TIMEOUT_MILLIS,
            () -> {
              unavailablePartitions.add(partition);
              result.complete(Optional.empty());
            });
    Futures.forwardResult(
        loop,
        router
            .callLeaderWithFactory(
                partition,
                call,
                () ->
                    result.isDone()
                        ? Failures.createUnavailable("the page has left out partition " + partition)
                        : completedFuture(request),
                () -> {})
            .thenApply(Optional::of)
            .whenComplete((_, _) -> timeout.cancel()),
        result);
    return result;
  }

  /** Returns the responses of the partitions that are not left out. */
  <Q, R> CompletableFuture<List<R>> callAllLeaders(PartitionCall<Q, R> call, Q request) {
    return Futures.callAll(
            router.listPartitions(), partition -> callLeader(partition, call, request))
        .thenApply(responses -> responses.stream().flatMap(Optional::stream).toList());
  }

  <T> AdminService.Listing<T> addUnavailablePartitions(AdminService.Listing<T> page) {
    return allowsPartial
        ? page.withUnavailablePartitions(List.copyOf(unavailablePartitions))
        : page;
  }
}
