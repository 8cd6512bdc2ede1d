package io.epochsync.cluster.data.replica;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.DivergenceException;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.partition.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the digests of this shard's replicas with those of the other voters. Each replica
 * decides only about itself. Owned by the event loop.
 *
 * <ul>
 *   <li>If a majority has its digest, it serves.
 *   <li>If a majority has another digest, it stops permanently and keeps its data.
 *   <li>If digests differ and none has a majority, it replicates but does not serve until one has.
 * </ul>
 */
public final class DigestChecker {
  private static final Logger LOGGER = LoggerFactory.getLogger(DigestChecker.class);
  private static final long INTERVAL_MILLIS = 500;
  private static final RecordCodec<Request> REQUEST_CODEC = RecordCodec.of(Request.class);
  private static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.of(Response.class);

  private final EventLoop loop;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final PartitionTable<PartitionReplica> replicas;

  /** By partition, the latest sample that every voter has confirmed. */
  private final Map<Integer, Sample> confirmedSamples = new HashMap<>();

  private record Sample(int partition, long index, long digest) {}

  private record Request(List<Sample> samples) {}

  /** The digests of {@code node} at those requested indexes that it has applied recently. */
  private record Response(int node, List<Sample> samples) {}

  /** A local sample, and the digests of the voters at its index, by node. */
  private record Comparison(
      PartitionReplica replica,
      Partition state,
      Sample sample,
      List<Integer> voters,
      Map<Integer, Long> digests) {
    List<Integer> listNodesWith(long digest) {
      return voters.stream()
          .filter(node -> Long.valueOf(digest).equals(digests.get(node)))
          .toList();
    }

    boolean hasMajority(long digest) {
      return listNodesWith(digest).size() > voters.size() / 2;
    }

    String describeDifference(long digest) {
      return "its digest at index "
          + sample.index
          + " is "
          + Long.toHexString(sample.digest)
          + ", but nodes "
          + listNodesWith(digest)
          + " have "
          + Long.toHexString(digest);
    }
  }

  public DigestChecker(
      EventLoop loop, PeerRpc rpc, ClusterView view, PartitionTable<PartitionReplica> replicas) {
    this.loop = loop;
    this.rpc = rpc;
    this.view = view;
    this.replicas = replicas;
    rpc.registerHandler(
        RpcTypes.READ_DIGESTS,
        (_, request) ->
            completedFuture(RESPONSE_CODEC.encode(readDigests(REQUEST_CODEC.decode(request)))));
  }

  /** Samples now and compares after the interval, so that followers have reached the same index. */
  public void schedule() {
    Map<Integer, Comparison> comparisons = new TreeMap<>();
    for (PartitionReplica replica : replicas.values()) {
      Partition state = replica.getState();
      Sample sample = findSample(replica.partition, state.getAppliedIndex());
      if (sample != null && !sample.equals(confirmedSamples.get(replica.partition))) {
        comparisons.put(
            replica.partition,
            new Comparison(
                replica,
                state,
                sample,
                view.getVoterNodes(replica.partition),
                new TreeMap<>(Map.of(view.getLocalNode(), sample.digest))));
      }
    }
    loop.schedule(
        INTERVAL_MILLIS,
        () ->
            Futures.continueOnLoop(
                loop,
                fetchDigests(comparisons),
                responses -> {
                  for (Response response : responses) {
                    response.samples.forEach(
                        sample ->
                            requireNonNull(comparisons.get(sample.partition))
                                .digests
                                .put(response.node, sample.digest));
                  }
                  comparisons.values().forEach(this::evaluateComparison);
                  schedule();
                },
                loop::halt));
  }

  private CompletableFuture<List<Response>> fetchDigests(Map<Integer, Comparison> comparisons) {
    Map<Integer, List<Sample>> samplesByNode = new TreeMap<>();
    for (Comparison comparison : comparisons.values()) {
      comparison.voters.forEach(
          node ->
              samplesByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(comparison.sample));
    }
    samplesByNode.remove(view.getLocalNode());
    return Futures.callAll(
            samplesByNode.entrySet(),
            entry ->
                rpc.callAllShards(
                        entry.getKey(),
                        RpcTypes.READ_DIGESTS,
                        REQUEST_CODEC.encode(new Request(entry.getValue())),
                        INTERVAL_MILLIS)
                    .handle(
                        (responses, failure) -> failure == null ? responses : List.<byte[]>of()))
        .thenApply(
            nodes -> nodes.stream().flatMap(List::stream).map(RESPONSE_CODEC::decode).toList());
  }

  private Response readDigests(Request request) {
    return new Response(
        view.getLocalNode(),
        request.samples.stream()
            .flatMap(sample -> Stream.ofNullable(findSample(sample.partition, sample.index)))
            .toList());
  }

  private @Nullable Sample findSample(int partition, long index) {
    PartitionReplica replica = replicas.get(partition);
    Long digest = replica == null ? null : replica.getState().findDigest(index);
    return digest == null ? null : new Sample(partition, index, digest);
  }

  private void evaluateComparison(Comparison comparison) {
    PartitionReplica replica = comparison.replica;
    long localDigest = comparison.sample.digest;
    if (!replica.getState().equals(comparison.state)) {
      return; // A snapshot has replaced the sampled state.
    }
    if (comparison.hasMajority(localDigest)) {
      acceptSample(comparison);
      return;
    }
    for (long digest : comparison.digests.values()) {
      if (comparison.hasMajority(digest)) {
        replica.store.stopReplica(
            new DivergenceException("it has diverged: " + comparison.describeDifference(digest)));
      } else if (digest != localDigest && replica.findDigestMismatch() == null) {
        String description =
            "waiting for a majority to show which replica has diverged: "
                + comparison.describeDifference(digest);
        LOGGER.error(
            "The replica of partition {} does not serve. It is {}", replica.partition, description);
        replica.setDigestMismatch(description);
      }
    }
  }

  private void acceptSample(Comparison comparison) {
    PartitionReplica replica = comparison.replica;
    if (comparison.listNodesWith(comparison.sample.digest).equals(comparison.voters)) {
      confirmedSamples.put(replica.partition, comparison.sample);
    }
    if (replica.findDigestMismatch() != null) {
      LOGGER.info(
          "The replica of partition {} has the digest of a majority, and serves again",
          replica.partition);
      replica.setDigestMismatch(null);
    }
  }
}
