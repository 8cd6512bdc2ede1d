package io.epochsync.cluster.control.state;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;

/**
 * Why a node leads fewer partitions than its peers. The node repeats the controller's last value in
 * its heartbeats, so that the next leader of the controller continues with it.
 *
 * @param leaderCount how many partitions fewer it leads because of its CPU
 * @param hasSlowDisk whether it should lead none because of its disk
 */
public record LeaderPenalty(int leaderCount, boolean hasSlowDisk) {
  public static final LeaderPenalty NONE = new LeaderPenalty(0, false);

  public static LeaderPenalty read(ByteReader reader) {
    return new LeaderPenalty(reader.readVarintAsInt(), reader.readBoolean());
  }

  public void write(ByteWriter writer) {
    writer.writeVarint(leaderCount).writeBoolean(hasSlowDisk);
  }
}
