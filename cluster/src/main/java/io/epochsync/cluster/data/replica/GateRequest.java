package io.epochsync.cluster.data.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** Asks a node to report when it can send no data that was removed up to log {@code index}. */
public record GateRequest(int partition, long index) {
  private static final RecordCodec<GateRequest> CODEC = RecordCodec.of(GateRequest.class);

  public static void registerHandler(PeerRpc rpc, PartitionTable<PartitionReplica> replicas) {
    rpc.registerHandler(
        RpcTypes.AWAIT_GATE,
        (sourceNode, bytes) ->
            CODEC
                .decode(bytes)
                .serve(replicas)
                .whenComplete((_, _) -> rpc.expediteFrame(sourceNode))
                .thenApply(hasReplica -> new ByteWriter(1).writeBoolean(hasReplica).toByteArray()));
  }

  /** Returns whether {@code node} has a replica of the partition. */
  CompletableFuture<Boolean> send(PeerRpc rpc, int node, long timeoutMillis) {
    return rpc.call(node, partition, RpcTypes.AWAIT_GATE, CODEC.encode(this), timeoutMillis)
        .thenApply(bytes -> new ByteReader(bytes).readBoolean());
  }

  /** A replica that opens later needs a new lease, whose grant includes {@code index}. */
  private CompletableFuture<Boolean> serve(PartitionTable<PartitionReplica> replicas) {
    PartitionReplica replica = replicas.get(partition);
    return replica == null
        ? completedFuture(false)
        : replica.gate.awaitClear(index).thenApply(_ -> true);
  }
}
