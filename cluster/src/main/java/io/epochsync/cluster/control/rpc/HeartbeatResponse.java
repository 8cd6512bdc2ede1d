package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.control.planning.LeaderTransfer;
import io.epochsync.cluster.control.state.NodeSpeed;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/**
 * What the controller tells a node, apart from changes of the replicated state.
 *
 * @param transfers the leaders that the node should hand over
 * @param hasClusterBacklog whether catch-ups or imports wait on many nodes
 */
public record HeartbeatResponse(
    HintUpdate hints, List<LeaderTransfer> transfers, NodeSpeed speed, boolean hasClusterBacklog) {
  public static HeartbeatResponse read(ByteReader reader) {
    return new HeartbeatResponse(
        HintUpdate.CODEC.read(reader),
        reader.readList(
            input ->
                new LeaderTransfer(
                    input.readVarintAsInt(), input.readVarintAsInt(), input.readVarintAsInt())),
        NodeSpeed.CODEC.decode(reader.readBytes()),
        reader.readBoolean());
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    HintUpdate.CODEC.write(hints, writer);
    writer.writeList(
        transfers,
        (transfer, output) ->
            output
                .writeVarint(transfer.group())
                .writeVarint(transfer.sourceNode())
                .writeVarint(transfer.destinationNode()));
    writer.writeBytes(NodeSpeed.CODEC.encode(speed)).writeBoolean(hasClusterBacklog);
    return writer.toByteArray();
  }
}
