package io.epochsync.cluster.control.rpc;

import io.epochsync.cluster.control.planning.LeaderTransfer;
import io.epochsync.cluster.control.state.LeaderPenalty;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the controller tells a node, apart from changes of the replicated state.
 *
 * @param leaderTable null if the node's table is current
 * @param transfers the leaders that the node should hand over
 */
public record HeartbeatResponse(
    @Nullable LeaderTable leaderTable, List<LeaderTransfer> transfers, LeaderPenalty penalty) {
  public static HeartbeatResponse read(ByteReader reader) {
    return new HeartbeatResponse(
        reader.readBoolean() ? LeaderTable.fromEncoding(reader.readBytes()) : null,
        reader.readList(
            input ->
                new LeaderTransfer(
                    input.readVarintAsInt(), input.readVarintAsInt(), input.readVarintAsInt())),
        LeaderPenalty.read(reader));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter().writeBoolean(leaderTable != null);
    if (leaderTable != null) {
      writer.writeBytes(leaderTable.encoding());
    }
    writer.writeList(
        transfers,
        (transfer, output) ->
            output
                .writeVarint(transfer.group())
                .writeVarint(transfer.sourceNode())
                .writeVarint(transfer.destinationNode()));
    penalty.write(writer);
    return writer.toByteArray();
  }
}
