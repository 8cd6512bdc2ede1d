package io.epochsync.consensus.log;

import io.netty.buffer.ByteBuf;

/** The term and index of an entry, ordered as Raft compares logs. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
  /** The position of an empty log. */
  public static final LogPosition ZERO = new LogPosition(0, 0);

  public LogPosition {
    if (term < 0 || index < 0) {
      throw new IllegalArgumentException("term " + term + " or index " + index + " is negative");
    }
  }

  public static LogPosition read(ByteBuf input) {
    return new LogPosition(input.readInt(), input.readLong());
  }

  public void write(ByteBuf output) {
    output.writeInt(term).writeLong(index);
  }

  public boolean isBehind(LogPosition other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }
}
