package io.epochsync.bench.evidence;

import io.epochsync.bench.plan.Names;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.MalformedDataException;
import io.epochsync.protocol.OperationScanner;
import java.util.List;
import java.util.Objects;

/** What the checker needs of a frame: its events, with hashes in place of their content. */
public sealed interface FrameSummary {
  /** Removals and resyncs. */
  record Notices(List<? extends Event> events) implements FrameSummary {}

  /** One state, or those of a bundle. */
  record States(List<State> states) implements FrameSummary {}

  /**
   * A state or one chunk of it.
   *
   * @param digest the sum of the hashes of its records and fields
   */
  record State(
      int patient,
      int version,
      boolean first,
      boolean last,
      int throughVersion,
      int recordCount,
      long digest) {}

  /** Every change of a block, in offset order, as parallel arrays. */
  record Changes(long[] offsets, int[] patients, int[] versions, int[] hashes)
      implements FrameSummary {}

  /** A frame that does not decode, or that names an unknown patient. */
  record Malformed(String detail) implements FrameSummary {}

  /** Decodes {@code frame}, ignoring its {@code fromOffset}, and returns the encoded summary. */
  static byte[] summarizeFrame(Frame frame) {
    ByteWriter writer = new ByteWriter().writeEnum(frame.type());
    try {
      List<? extends Event> events =
          FrameCodec.decodeEvents(new Frame(frame.type(), 0, frame.payload()));
      switch (frame.type()) {
        case STATE, BUNDLE ->
            writer.writeList(events, (event, output) -> writeState((Event.State) event, output));
        case CHANGES -> writeChanges(events, writer);
        case NOTICES, PAGE_END -> writer.writeBytes(frame.payload());
      }
      return writer.toByteArray();
    } catch (MalformedDataException | IndexOutOfBoundsException error) {
      // No valid summary has the type PAGE_END, so it marks a malformed frame.
      return new ByteWriter()
          .writeEnum(Frame.Type.PAGE_END)
          .writeString(frame.type() + " frame: " + error.getMessage())
          .toByteArray();
    }
  }

  static FrameSummary decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return switch (reader.readEnum(Frame.Type.values())) {
      case NOTICES ->
          new Notices(
              FrameCodec.decodeEvents(new Frame(Frame.Type.NOTICES, 0, reader.readBytes())));
      case STATE, BUNDLE -> new States(reader.readList(FrameSummary::readState));
      case CHANGES -> readChanges(reader);
      case PAGE_END -> new Malformed(reader.readString());
    };
  }

  private static long requireVersion(long version) {
    return Objects.checkIndex(version, (long) Integer.MAX_VALUE);
  }

  private static int parsePatient(String name) {
    int patient = Names.parsePatient(name);
    if (patient < 0) {
      throw new MalformedDataException("unknown patient " + name);
    }
    return patient;
  }

  private static void writeState(Event.State state, ByteWriter writer) {
    byte[] bytes = state.records().getBytes();
    long digest = 0;
    int recordCount = 0;
    for (OperationScanner scanner = state.records().scan();
        scanner.nextOperation();
        recordCount++) {
      digest += Digests.hashOperation(bytes, scanner);
    }
    writer
        .writeVarint(parsePatient(state.patient()))
        .writeVarint(requireVersion(state.version()))
        .writeBoolean(state.first())
        .writeBoolean(state.last())
        .writeVarint(requireVersion(state.throughVersion()))
        .writeVarint(recordCount)
        .writeLong(digest);
  }

  private static State readState(ByteReader reader) {
    return new State(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readLong());
  }

  private static void writeChanges(List<? extends Event> events, ByteWriter writer) {
    writer.writeVarint(events.size());
    long offset = 0;
    for (Event event : events) {
      Event.Change change = (Event.Change) event;
      writer
          .writeVarint(change.offset() - offset)
          .writeVarint(parsePatient(change.patient()))
          .writeVarint(requireVersion(change.version()))
          .writeInt(Digests.hashChange(change.user(), change.operations()));
      offset = change.offset();
    }
  }

  private static Changes readChanges(ByteReader reader) {
    int count = reader.readCount();
    Changes changes = new Changes(new long[count], new int[count], new int[count], new int[count]);
    long offset = 0;
    for (int index = 0; index < count; index++) {
      offset += reader.readVarint();
      changes.offsets[index] = offset;
      changes.patients[index] = reader.readVarintAsInt();
      changes.versions[index] = reader.readVarintAsInt();
      changes.hashes[index] = reader.readInt();
    }
    return changes;
  }
}
