package io.epochsync.core.command;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.List;

/** The payload of a Raft entry. Its time is the only clock that the state machine sees. */
public record LogEntry(long timeMillis, List<Command> commands) {
  private static final int FORMAT_VERSION = 1;

  /** Returns the payload for commands that {@link Command#CODEC} has encoded. */
  public static byte[] encode(long timeMillis, List<byte[]> encodedCommands) {
    int byteCount = 0;
    for (byte[] command : encodedCommands) {
      byteCount += command.length;
    }
    return new ByteWriter(byteCount + 32)
        .writeByte(FORMAT_VERSION)
        .writeVarint(timeMillis)
        .writeList(encodedCommands, (command, writer) -> writer.writeRaw(command))
        .toByteArray();
  }

  public static LogEntry decode(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("log entry", FORMAT_VERSION);
    return new LogEntry(reader.readVarint(), reader.readList(Command.CODEC::read));
  }
}
