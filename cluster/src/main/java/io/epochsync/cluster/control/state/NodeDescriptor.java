package io.epochsync.cluster.control.state;

import io.epochsync.cluster.runtime.ClusterNodeConfig;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * What a node tells the cluster about itself. The components are those of {@link
 * ClusterNodeConfig}.
 */
public record NodeDescriptor(
    int id, String peerAddress, String clientUrl, String zone, boolean isSpare) {
  public static NodeDescriptor fromConfig(ClusterNodeConfig config) {
    return new NodeDescriptor(
        config.nodeId(), config.peerAddress(), config.clientUrl(), config.zone(), config.isSpare());
  }

  public static NodeDescriptor read(ByteReader reader) {
    return new NodeDescriptor(
        reader.readBoundedInt(ClusterNodeConfig.MAX_NODE_ID),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readBoolean());
  }

  public void write(ByteWriter writer) {
    writer
        .writeVarint(id)
        .writeString(peerAddress)
        .writeString(clientUrl)
        .writeString(zone)
        .writeBoolean(isSpare);
  }
}
