package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Tag;
import java.util.List;

/**
 * A request to the controller's leader. Every request can be repeated.
 *
 * @param knownVersion the version of the sender's {@link StateCache}
 * @param unreachableNodes those that have failed the sender. A follower of one of them relays the
 *     request, because only their link may be cut.
 */
public record ControllerRequest(
    Type type, long knownVersion, List<Integer> unreachableNodes, byte[] body) {
  private static final int FORMAT_VERSION = 2;

  /** The ordinals are part of the format, so new types go last. */
  public enum Type {
    /** A {@link NodeReport} and a leader table's checksum; returns a {@link HeartbeatResponse}. */
    @Tag(0)
    HEARTBEAT,
    /** Brings the sender's cache up to every change that was committed before the request. */
    @Tag(1)
    SYNCHRONIZE,
    /** A list of team IDs. */
    @Tag(2)
    CREATE_TEAMS,
    /** The {@link NodeDescriptor} of a node that has no data yet. */
    @Tag(3)
    REGISTER_NODE,
    /** An {@link OperatorCall}, and a list of node IDs with their new modes. */
    @Tag(4)
    CHANGE_MODES,
    /** An {@link OperatorCall}. */
    @Tag(5)
    ROTATE_CURSOR_KEY,
    /** Returns whether the cluster is settled, and an {@link Observation}. */
    @Tag(6)
    GET_STATUS,
    /** An {@link OperatorCall}, and the feature level to commit. */
    @Tag(7)
    COMMIT_FEATURE_LEVEL,
    /** Returns the leader's node ID and wall-clock time. */
    @Tag(8)
    READ_CLOCK,
    /** An {@link OperatorCall}, and the name of a restore from copies of disks. */
    @Tag(9)
    DECLARE_RESTORE,
    /** An {@link OperatorCall}. */
    @Tag(10)
    OPEN_CLUSTER,
    /** A {@code ClusterManifest.Step}. */
    @Tag(11)
    ADVANCE_RESTORE,
    /** An {@link OperatorCall} that has run without the controller, and whether it was a change. */
    @Tag(12)
    RECORD_CALL,
    /** A {@code HistoryLoss}. */
    @Tag(13)
    DECLARE_LOSS
  }

  public static ControllerRequest decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("the controller request", FORMAT_VERSION);
    return new ControllerRequest(
        reader.readEnum(Type.values()),
        reader.readVarint(),
        reader.readList(ByteReader::readVarintAsInt),
        reader.readBytes());
  }

  /** Returns the request that a follower relays, which is not relayed again. */
  public ControllerRequest createRelayedRequest() {
    return new ControllerRequest(type, knownVersion, List.of(), body);
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeEnum(type)
        .writeVarint(knownVersion)
        .writeList(unreachableNodes, (node, writer) -> writer.writeVarint(node))
        .writeBytes(body)
        .toByteArray();
  }
}
