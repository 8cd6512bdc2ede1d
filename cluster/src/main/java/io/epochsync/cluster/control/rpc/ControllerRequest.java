package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.control.state.NodeDescriptor;
import io.epochsync.cluster.control.state.NodeReport;
import io.epochsync.cluster.control.state.Observation;
import io.epochsync.cluster.control.state.StateCache;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * A request to the controller's leader. Every request can be repeated.
 *
 * @param knownVersion the version of the sender's {@link StateCache}
 */
public record ControllerRequest(Type type, long knownVersion, byte[] body) {
  private static final int FORMAT_VERSION = 1;

  /** The ordinals are part of the format, so new types go last. */
  public enum Type {
    /** A {@link NodeReport} and a leader table's checksum; returns a {@link HeartbeatResponse}. */
    HEARTBEAT,
    /** Brings the sender's cache up to every change that was committed before the request. */
    SYNCHRONIZE,
    /** A list of team IDs. */
    CREATE_TEAMS,
    /** The {@link NodeDescriptor} of a node that has no data yet. */
    REGISTER_NODE,
    /** An {@link OperatorCall}, and a list of node IDs with their new modes. */
    CHANGE_MODES,
    /** An {@link OperatorCall}. */
    ROTATE_CURSOR_KEY,
    /** Returns whether the cluster is settled, and an {@link Observation}. */
    GET_STATUS,
    /** An {@link OperatorCall}, and the feature level to commit. */
    COMMIT_FEATURE_LEVEL,
    /** Returns the leader's node ID and wall-clock time. */
    READ_CLOCK,
    /** An {@link OperatorCall}, and the name of a restore from copies of disks. */
    DECLARE_RESTORE,
    /** An {@link OperatorCall}. */
    OPEN_CLUSTER,
    /** A {@code ClusterManifest.Step}. */
    ADVANCE_RESTORE,
    /** An {@link OperatorCall} that has run without the controller, and whether it was a change. */
    RECORD_CALL,
    /** A {@code HistoryLoss}. */
    DECLARE_LOSS
  }

  public static ControllerRequest decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("the controller request", FORMAT_VERSION);
    return new ControllerRequest(
        reader.readEnum(Type.values()), reader.readVarint(), reader.readBytes());
  }

  public byte[] encode() {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeEnum(type)
        .writeVarint(knownVersion)
        .writeBytes(body)
        .toByteArray();
  }
}
