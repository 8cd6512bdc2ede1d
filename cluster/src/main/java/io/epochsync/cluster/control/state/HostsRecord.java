package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/**
 * The nodes that have ever had a replica of {@code group}. A group has one from its first move on,
 * unless an earlier release made that move.
 */
public record HostsRecord(int group, List<Integer> nodes) implements StateRecord {
  static HostsRecord readContent(ByteReader reader) {
    return new HostsRecord(
        reader.readVarintAsInt(), List.copyOf(reader.readList(ByteReader::readVarintAsInt)));
  }

  @Override
  public void writeContent(ByteWriter writer) {
    writer.writeVarint(group).writeList(nodes, (node, output) -> output.writeVarint(node));
  }

  @Override
  public Type getType() {
    return Type.HOSTS;
  }

  @Override
  public String getKey() {
    return Integer.toString(group);
  }
}
