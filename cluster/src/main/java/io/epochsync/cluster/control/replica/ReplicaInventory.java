package io.epochsync.cluster.control.replica;

import io.epochsync.cluster.control.state.Placement;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Tag;
import java.util.List;

/** The replicas of one node or shard, and the nodes that it knows to be lost. */
public record ReplicaInventory(List<Integer> lostNodes, List<Replica> replicas) {
  /** What a replica knows about its own data. The ordinals are part of the peer protocol. */
  public enum Condition {
    /** It has caught up since its start. */
    @Tag(0)
    CURRENT,
    /** Its data may be old, or it is not running. */
    @Tag(1)
    RESTARTED,
    @Tag(2)
    EMPTY
  }

  /**
   * One replica.
   *
   * @param placement the group's placement in the node's cache
   */
  public record Replica(Placement placement, Condition condition, long lastIndex) {}

  /** Returns the inventory of a node from the responses of its shards. */
  public static ReplicaInventory decodeAll(List<byte[]> responses) {
    List<ReplicaInventory> parts = responses.stream().map(ReplicaInventory::decode).toList();
    return new ReplicaInventory(
        parts.getFirst().lostNodes,
        parts.stream().flatMap(part -> part.replicas.stream()).toList());
  }

  private static ReplicaInventory decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new ReplicaInventory(
        reader.readList(ByteReader::readVarintAsInt),
        reader.readList(
            input ->
                new Replica(
                    Placement.readContent(input),
                    input.readEnum(Condition.values()),
                    input.readVarint())));
  }

  static Replica describeReplica(HostedReplica replica) {
    RunningReplica running = replica.findRunning();
    if (running == null) {
      return new Replica(replica.getPlacement(), Condition.RESTARTED, 0);
    }
    long lastIndex = running.getRaft().getStatus().lastIndex();
    Condition withData = running.getRaft().isServing() ? Condition.CURRENT : Condition.RESTARTED;
    return new Replica(
        replica.getPlacement(), lastIndex == 0 ? Condition.EMPTY : withData, lastIndex);
  }

  byte[] encode() {
    return new ByteWriter()
        .writeList(lostNodes, (node, output) -> output.writeVarint(node))
        .writeList(
            replicas,
            (replica, output) -> {
              replica.placement().writeContent(output);
              output.writeEnum(replica.condition()).writeVarint(replica.lastIndex());
            })
        .toByteArray();
  }
}
