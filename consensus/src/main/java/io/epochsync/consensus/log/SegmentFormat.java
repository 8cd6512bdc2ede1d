package io.epochsync.consensus.log;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.runtime.Checksums;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The layout of a segment file: batches, and then zeros. A batch is what one sync makes durable,
 * and recovery accepts or discards it as a whole.
 *
 * <pre>
 * batch:  magic, length of the records, CRC32C of (location, length), records
 * record: length of the body, CRC32C of the body, body
 * </pre>
 *
 * <p>A location is a segment number and an offset in one {@code long}. Locations only grow.
 */
final class SegmentFormat {
  static final int BATCH_HEADER_BYTES = 12;

  private static final int RECORD_HEADER_BYTES = 8;
  private static final int BATCH_MAGIC = 0xE57A10C5;

  /**
   * The layout equals that of version 1, whose release must not apply the entries of later ones.
   */
  private static final int FORMAT_VERSION = 2;

  private static final int SEGMENT_START = 1;
  private static final int GROUP_ENTRY = 2;
  private static final int GROUP_STATE = 3;

  /** A record with its offset and its length, header included. */
  record StoredRecord(LogRecord content, int offset, int length) {}

  private SegmentFormat() {}

  static long toLocation(int segment, int offset) {
    return (long) segment << Integer.SIZE | offset;
  }

  static int getSegment(long location) {
    return (int) (location >>> Integer.SIZE);
  }

  static int getOffset(long location) {
    return (int) location;
  }

  /**
   * Fills in the header of {@code batch}, which starts with {@link #BATCH_HEADER_BYTES} of space.
   */
  static void sealBatch(ByteBuf batch, long location) {
    int length = batch.writerIndex() - BATCH_HEADER_BYTES;
    batch
        .setInt(0, BATCH_MAGIC)
        .setInt(4, length)
        .setInt(8, computeHeaderChecksum(location, length));
  }

  /** Returns the end offset that a valid batch header at {@code offset} states, or -1. */
  static long readBatchEnd(ByteBuffer file, int segment, int offset) {
    if (file.limit() - offset < BATCH_HEADER_BYTES || file.getInt(offset) != BATCH_MAGIC) {
      return -1;
    }
    int length = file.getInt(offset + 4);
    boolean isValid =
        length > 0
            && file.getInt(offset + 8)
                == computeHeaderChecksum(toLocation(segment, offset), length);
    return isValid ? (long) offset + BATCH_HEADER_BYTES + length : -1;
  }

  /**
   * Returns the records of the batch at {@code offset}, or none if any part of it is damaged.
   *
   * @throws UnknownRecordException if an intact record cannot be decoded
   */
  static List<StoredRecord> readBatch(ByteBuffer file, int segment, int offset) {
    long end = readBatchEnd(file, segment, offset);
    if (end < 0 || end > file.limit()) {
      return List.of();
    }
    List<StoredRecord> records = new ArrayList<>();
    try {
      for (int next = offset + BATCH_HEADER_BYTES; next < end; next += records.getLast().length()) {
        records.add(readRecord(file, next, (int) end));
      }
    } catch (UnknownRecordException e) {
      throw e;
    } catch (MalformedRecordException e) {
      return List.of();
    }
    return records;
  }

  static void writeRecord(ByteBuf output, LogRecord content) {
    int start = output.writerIndex();
    output.writeLong(0);
    writeBody(output, content);
    int bodyStart = start + RECORD_HEADER_BYTES;
    int length = output.writerIndex() - bodyStart;
    output
        .setInt(start, length)
        .setInt(start + 4, Checksums.computeCrc32c(output.array(), bodyStart, length));
  }

  /** Reads the record at {@code offset}, which must end at or before {@code limit}. */
  static StoredRecord readRecord(ByteBuffer file, int offset, int limit) {
    int bodyStart = offset + RECORD_HEADER_BYTES;
    int length = bodyStart > limit ? -1 : file.getInt(offset);
    if (length <= 0 || length > limit - bodyStart) {
      throw new MalformedRecordException("the record's length " + length + " is invalid");
    }
    if (file.getInt(offset + 4) != Checksums.computeCrc32c(file.array(), bodyStart, length)) {
      throw new MalformedRecordException("the record's checksum does not match");
    }
    try {
      LogRecord content = Encoding.decode(file.array(), bodyStart, length, SegmentFormat::readBody);
      return new StoredRecord(content, offset, RECORD_HEADER_BYTES + length);
    } catch (MalformedRecordException e) {
      throw new UnknownRecordException(e);
    }
  }

  private static int computeHeaderChecksum(long location, int length) {
    byte[] fields = ByteBuffer.allocate(12).putLong(location).putInt(length).array();
    return Checksums.computeCrc32c(fields, 0, fields.length);
  }

  private static void writeBody(ByteBuf output, LogRecord content) {
    switch (content) {
      case LogRecord.SegmentStart start ->
          output
              .writeByte(SEGMENT_START)
              .writeByte(FORMAT_VERSION)
              .writeInt(start.previousEndOffset());
      case LogRecord.GroupEntry entry -> {
        output.writeByte(GROUP_ENTRY).writeShort(entry.group()).writeLong(entry.index());
        entry.entry().write(output);
      }
      case LogRecord.GroupState state -> {
        output.writeByte(GROUP_STATE).writeShort(state.group());
        Encoding.writeMember(output, state.member());
        Encoding.writeMembers(output, state.initialVoters());
        Member votedFor = state.votedFor();
        output.writeInt(state.term()).writeBoolean(votedFor != null);
        if (votedFor != null) {
          Encoding.writeMember(output, votedFor);
        }
        output.writeLong(state.commitIndex());
        state.base().write(output);
        state.baseConfiguration().write(output);
        output.writeBoolean(state.isReset()).writeBoolean(state.isDeleted());
      }
    }
  }

  private static LogRecord readBody(ByteBuf input) {
    int type = input.readUnsignedByte();
    return switch (type) {
      case SEGMENT_START -> {
        int version = input.readUnsignedByte();
        if (version > FORMAT_VERSION) {
          throw new MalformedRecordException(
              "format version " + version + ", expected at most " + FORMAT_VERSION);
        }
        yield new LogRecord.SegmentStart(input.readInt());
      }
      case GROUP_ENTRY ->
          new LogRecord.GroupEntry(input.readUnsignedShort(), input.readLong(), Entry.read(input));
      case GROUP_STATE ->
          new LogRecord.GroupState(
              input.readUnsignedShort(),
              Encoding.readMember(input),
              Encoding.readMembers(input),
              input.readInt(),
              input.readBoolean() ? Encoding.readMember(input) : null,
              input.readLong(),
              LogPosition.read(input),
              Configuration.read(input),
              input.readBoolean(),
              input.readBoolean());
      default -> throw new MalformedRecordException("unknown record type " + type);
    };
  }
}
