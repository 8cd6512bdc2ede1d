package io.epochsync.cluster.control.rpc;

import io.epochsync.consensus.runtime.Checksums;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/**
 * The leader of each partition, as routing hints. It is encoded once for all nodes, and sent only
 * to those whose table has another {@code checksum}.
 */
public record LeaderTable(byte[] encoding, int checksum) {
  /** The table that names no leader. */
  public static final LeaderTable EMPTY = fromLeaderNodes(List.of());

  public static LeaderTable fromLeaderNodes(List<Integer> leaderNodes) {
    return fromEncoding(
        new ByteWriter()
            .writeList(leaderNodes, (node, writer) -> writer.writeSignedVarint(node))
            .toByteArray());
  }

  static LeaderTable fromEncoding(byte[] encoding) {
    return new LeaderTable(encoding, Checksums.computeCrc32c(encoding, 0, encoding.length));
  }

  /** Returns the leader's node, or {@link RaftGroup#NO_LEADER}, by partition. */
  public List<Integer> decodeLeaderNodes() {
    return new ByteReader(encoding).readList(reader -> (int) reader.readSignedVarint());
  }
}
