package io.epochsync.bench.evidence;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/** One process's pull logs of one team, and the encoded summaries of the frames that they name. */
public record TeamEvidence(int team, List<byte[]> summaries, List<PullLog.Recorded> logs) {
  void writeTo(ByteWriter writer) {
    writer
        .writeVarint(team)
        .writeList(summaries, (summary, output) -> output.writeBytes(summary))
        .writeList(
            logs,
            (log, output) ->
                output
                    .writeVarint(log.tablet())
                    .writeSignedVarint(log.cursorSlice())
                    .writeBytes(log.entries()));
  }

  static TeamEvidence readFrom(ByteReader reader) {
    return new TeamEvidence(
        reader.readVarintAsInt(),
        reader.readList(ByteReader::readBytes),
        reader.readList(
            input ->
                new PullLog.Recorded(
                    input.readVarintAsInt(), (int) input.readSignedVarint(), input.readBytes())));
  }
}
