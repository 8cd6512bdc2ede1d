package io.epochsync.core.command;

import io.epochsync.core.model.FeatureLevel;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/** The payload of a Raft entry. Its time is the only clock that the state machine sees. */
public record LogEntry(int featureLevel, long timeMillis, List<Command> commands) {

  /** Returns the payload for commands that {@link Command#CODEC} has encoded. */
  public static byte[] encode(int featureLevel, long timeMillis, List<byte[]> encodedCommands) {
    ByteWriter header =
        new ByteWriter(32)
            .writeByte(featureLevel)
            .writeVarint(timeMillis)
            .writeVarint(encodedCommands.size());
    int byteCount = header.size();
    for (byte[] command : encodedCommands) {
      byteCount += command.length;
    }
    ByteWriter payload = new ByteWriter(byteCount).writeRaw(header);
    encodedCommands.forEach(payload::writeRaw);
    return payload.getArray();
  }

  public static LogEntry decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    int featureLevel = FeatureLevel.readLevel(reader, "log entry");
    return new LogEntry(featureLevel, reader.readVarint(), reader.readList(Command.CODEC::read));
  }
}
