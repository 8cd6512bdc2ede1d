package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * How much of a node's capacity its requests have recently needed.
 *
 * @param cpuPermille see {@link io.epochsync.cluster.runtime.NodeRuntime#cpuPressurePermille}
 * @param syncMicros the mean duration of a sync of the log, or 0 if there was none
 * @param load the work that the node's replicas served per second
 */
public record NodePressure(long cpuPermille, long syncMicros, long load) {
  static NodePressure read(ByteReader reader) {
    return new NodePressure(reader.readVarint(), reader.readVarint(), reader.readVarint());
  }

  void write(ByteWriter writer) {
    writer.writeVarint(cpuPermille).writeVarint(syncMicros).writeVarint(load);
  }
}
