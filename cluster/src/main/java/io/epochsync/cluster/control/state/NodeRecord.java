package io.epochsync.cluster.control.state;

import io.epochsync.cluster.api.ClusterStatus.NodeMode;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/** A node that has joined the cluster. */
public record NodeRecord(NodeDescriptor descriptor, NodeMode mode) implements StateRecord {
  /** Returns the record of a node that joins for the first time. */
  public static NodeRecord createJoined(NodeDescriptor descriptor) {
    return new NodeRecord(descriptor, descriptor.isSpare() ? NodeMode.SPARE : NodeMode.ACTIVE);
  }

  static NodeRecord readContent(ByteReader reader) {
    return new NodeRecord(NodeDescriptor.read(reader), reader.readEnum(NodeMode.values()));
  }

  public int getId() {
    return descriptor.id();
  }

  public boolean isActive() {
    return mode == NodeMode.ACTIVE;
  }

  public NodeRecord withMode(NodeMode newMode) {
    return new NodeRecord(descriptor, newMode);
  }

  @Override
  public void writeContent(ByteWriter writer) {
    descriptor.write(writer);
    writer.writeEnum(mode);
  }

  @Override
  public Type getType() {
    return Type.NODE;
  }

  @Override
  public String getKey() {
    return Integer.toString(getId());
  }
}
