package io.epochsync.cluster.control.state;

import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica in a heartbeat.
 *
 * @param shard the index of the node's shard that owns the replica
 * @param waitingFor what the replica waits for before it serves, or null if it serves
 * @param leadership null unless the replica leads
 * @param hasDiskShortage see {@link io.epochsync.cluster.spi.DataPlane#hasDiskShortage}
 */
public record ReplicaReport(
    int group,
    int shard,
    long appliedIndex,
    @Nullable String waitingFor,
    Load load,
    @Nullable Leadership leadership,
    boolean hasDiskShortage) {
  /**
   * Served work per second.
   *
   * @param sustained the lowest rate within the load window, or {@link #UNKNOWN} if the replica has
   *     had its role for less than one window
   */
  public record Load(long recent, long sustained) {
    public static final long UNKNOWN = -1;
    public static final Load NONE = new Load(0, UNKNOWN);
  }

  /**
   * What only a leader knows.
   *
   * @param reachedRevision the {@link Placement} that the committed configuration equals, or -1
   * @param successorNodes the voters that have caught up, and so can take over
   */
  public record Leadership(int term, long reachedRevision, List<Integer> successorNodes) {}

  /** Returns the report of a replica that is not running, and so has no use for a shard. */
  public static ReplicaReport createWaiting(int group, String waitingFor) {
    return new ReplicaReport(group, Shard.MAIN_INDEX, 0, waitingFor, Load.NONE, null, false);
  }

  public ReplicaReport withDiskShortage() {
    return new ReplicaReport(group, shard, appliedIndex, waitingFor, load, leadership, true);
  }

  static ReplicaReport read(ByteReader reader) {
    return new ReplicaReport(
        reader.readBoundedInt(RaftHost.CONTROLLER_GROUP),
        reader.readBoundedInt(Shard.MAX_COUNT),
        reader.readVarint(),
        reader.readOptionalString(),
        new Load(reader.readVarint(), reader.readSignedVarint()),
        reader.readBoolean()
            ? new Leadership(
                reader.readVarintAsInt(),
                reader.readSignedVarint(),
                reader.readList(ByteReader::readVarintAsInt))
            : null,
        reader.readBoolean());
  }

  void write(ByteWriter writer) {
    writer
        .writeVarint(group)
        .writeVarint(shard)
        .writeVarint(appliedIndex)
        .writeOptionalString(waitingFor)
        .writeVarint(load.recent())
        .writeSignedVarint(load.sustained())
        .writeBoolean(leadership != null);
    if (leadership != null) {
      writer
          .writeVarint(leadership.term())
          .writeSignedVarint(leadership.reachedRevision())
          .writeList(leadership.successorNodes(), (node, output) -> output.writeVarint(node));
    }
    writer.writeBoolean(hasDiskShortage);
  }
}
