package io.epochsync.consensus.log;

import io.netty.buffer.ByteBuf;

/** The content of a log entry. */
public record Entry(int term, Kind kind, byte[] payload) {
  /** The bytes that {@link #write} adds to the payload. */
  public static final int HEADER_BYTES = 9;

  private static final Kind[] KINDS = Kind.values();

  /** What the payload holds. The ordinals are part of the file and wire formats. */
  public enum Kind {
    /** A proposal. */
    COMMAND,
    /** The state machine's payload for the start of a term. */
    LEADER,
    /** A {@link Configuration}. */
    CONFIGURATION
  }

  public static Entry createConfiguration(int term, Configuration configuration) {
    return new Entry(term, Kind.CONFIGURATION, Encoding.encode(configuration::write));
  }

  public static Entry read(ByteBuf input) {
    Entry entry =
        new Entry(input.readInt(), Encoding.readEnum(input, KINDS), Encoding.readBytes(input));
    if (entry.term <= 0) {
      throw new MalformedRecordException("an entry has term " + entry.term);
    }
    if (entry.kind == Kind.CONFIGURATION && entry.decodeConfiguration().voters().isEmpty()) {
      throw new MalformedRecordException("a configuration entry has no voter");
    }
    return entry;
  }

  public void write(ByteBuf output) {
    output.writeInt(term).writeByte(kind.ordinal());
    Encoding.writeBytes(output, payload);
  }

  public Configuration decodeConfiguration() {
    return Encoding.decode(payload, Configuration::read);
  }
}
