package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts between events and the frames of the binary stream. */
public final class FrameCodec {
  /** The lease end of a page that names none, because it has no record data or is of 0.3.0. */
  public static final long NO_LEASE_END = Long.MAX_VALUE;

  private static final int FORMAT_VERSION = 1;
  private static final int REMOVE_TEAM = 0;
  private static final int REMOVE_PATIENT = 1;
  private static final int REMOVE_RECORD = 2;
  private static final int RESYNC = 3;
  private static final int PRIORITY = 4;
  private static final ScratchArray SECTION = new ScratchArray();
  private static final ScratchArray PAYLOAD = new ScratchArray();

  private FrameCodec() {}

  /** Encodes removals, resyncs and the end of a priority page. */
  public static Frame encodeNotices(List<Event> notices) {
    return new Frame(
        Frame.Type.NOTICES,
        0,
        createWriter().writeList(notices, FrameCodec::writeNotice).toByteArray());
  }

  public static Frame encodeState(Event.State state) {
    ByteWriter writer =
        startState(state.patient(), state.version(), state.records().getByteCount())
            .writeBoolean(state.first())
            .writeBoolean(state.last())
            .writeVarint(state.throughVersion());
    ByteWriter raw = SECTION.acquireWriter(state.records().getByteCount() + 20);
    state.records().write(raw);
    Compression.writeSection(raw, writer);
    return new Frame(Frame.Type.STATE, 0, writer.toByteArray());
  }

  /**
   * Encodes a whole state whose records are already compressed.
   *
   * @param section has exactly the result of {@link Compression#writeSection(Operations,
   *     ByteWriter)} left
   */
  public static Frame encodeWholeState(String patient, long version, ByteReader section) {
    ByteWriter writer =
        startState(patient, version, section.getRemaining())
            .writeBoolean(true)
            .writeBoolean(true)
            .writeVarint(version)
            .writeRaw(section.getArray(), section.getPosition(), section.getRemaining());
    return new Frame(Frame.Type.STATE, 0, writer.toByteArray());
  }

  public static Frame encodePageEnd(@Nullable String cursor, boolean hasMore) {
    return encodePageEnd(cursor, hasMore, NO_LEASE_END);
  }

  /**
   * Encodes the end of a page.
   *
   * @param leaseEndMillis the time from the request's arrival to the end of the serving lease
   */
  public static Frame encodePageEnd(@Nullable String cursor, boolean hasMore, long leaseEndMillis) {
    ByteWriter writer = createWriter().writeOptionalString(cursor).writeBoolean(hasMore);
    if (leaseEndMillis != NO_LEASE_END) {
      writer.writeVarint(leaseEndMillis);
    }
    return new Frame(Frame.Type.PAGE_END, 0, writer.toByteArray());
  }

  /** Returns the lease end in the {@code PAGE_END} frame, or {@link #NO_LEASE_END}. */
  public static long decodeLeaseEndMillis(Frame frame) {
    ByteReader reader = createReader(frame);
    reader.skip(reader.readCount());
    reader.readBoolean();
    return reader.hasRemaining() ? reader.readVarint() : NO_LEASE_END;
  }

  /** Decodes the frames of one page, the last of which must be its only {@code PAGE_END}. */
  public static Page decodePage(List<Frame> frames) {
    if (frames.isEmpty()) {
      throw new MalformedDataException("page has no frames");
    }
    List<Event> events = new ArrayList<>();
    for (Frame frame : frames.subList(0, frames.size() - 1)) {
      events.addAll(decodeEvents(frame));
    }
    return decodePageEnd(frames.get(frames.size() - 1), events);
  }

  /** Returns the page that has {@code events} and is ended by {@code frame}. */
  public static Page decodePageEnd(Frame frame, List<Event> events) {
    if (frame.type() != Frame.Type.PAGE_END) {
      throw new MalformedDataException("page ends with a frame of type " + frame.type());
    }
    ByteReader reader = createReader(frame);
    return new Page(events, reader.readOptionalString(), reader.readBoolean());
  }

  /** Returns the events of a frame other than {@code PAGE_END}, in order. */
  public static List<? extends Event> decodeEvents(Frame frame) {
    return switch (frame.type()) {
      case NOTICES -> createReader(frame).readList(FrameCodec::readNotice);
      case STATE -> Collections.singletonList(readState(createReader(frame)));
      case CHANGES -> ChangeBlock.decode(frame.payload(), frame.fromOffset());
      case BUNDLE -> StateBundle.decode(frame.payload());
      case PAGE_END -> throw new MalformedDataException("PAGE_END frame inside a page");
    };
  }

  private static ByteWriter startState(String patient, long version, int recordBytes) {
    return PAYLOAD
        .acquireWriter(recordBytes)
        .writeByte(FORMAT_VERSION)
        .writeString(patient)
        .writeVarint(version);
  }

  private static ByteWriter createWriter() {
    return new ByteWriter().writeByte(FORMAT_VERSION);
  }

  private static ByteReader createReader(Frame frame) {
    ByteReader reader = new ByteReader(frame.payload());
    reader.readFormatVersion("frame", FORMAT_VERSION);
    return reader;
  }

  private static Event.State readState(ByteReader reader) {
    return new Event.State(
        reader.readString(),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarint(),
        readRecords(reader));
  }

  /** Validates the encoding, because a client stores it and decodes it only when it is read. */
  private static Operations readRecords(ByteReader reader) {
    Operations records =
        Operations.read(new ByteReader(Compression.readSection(reader, Limits.MAX_FRAME_BYTES)));
    records.scan().validateAll();
    return records;
  }

  private static void writeNotice(Event event, ByteWriter writer) {
    if (event instanceof Event.RemoveTeam removal) {
      writer.writeByte(REMOVE_TEAM).writeEnum(removal.reason());
    } else if (event instanceof Event.RemovePatient removal) {
      writer.writeByte(REMOVE_PATIENT).writeString(removal.patient()).writeEnum(removal.reason());
    } else if (event instanceof Event.RemoveRecord removal) {
      writer.writeByte(REMOVE_RECORD).writeString(removal.patient()).writeString(removal.record());
    } else if (event instanceof Event.Resync resync) {
      writer
          .writeByte(RESYNC)
          .writeEnum(resync.reason())
          .writeOptionalString(resync.patient())
          .writeString(resync.detail());
    } else if (event instanceof Event.Priority priority) {
      writer.writeByte(PRIORITY).writeStrings(priority.current()).writeStrings(priority.skipped());
    } else {
      throw new IllegalArgumentException("event of " + event.getClass() + " is not a notice");
    }
  }

  private static Event.Resync readResync(ByteReader reader) {
    Event.ResyncReason reason = reader.readEnum(Event.ResyncReason.values());
    String patient = reader.readOptionalString();
    if ((patient != null) != (reason.getScope() == Event.ResyncScope.PATIENT)) {
      throw new MalformedDataException(
          "resync of scope "
              + reason.getScope()
              + (patient == null ? " has no patient" : " has a patient"));
    }
    return new Event.Resync(reason, patient, reader.readString());
  }

  private static Event readNotice(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case REMOVE_TEAM -> new Event.RemoveTeam(reader.readEnum(Event.RemoveReason.values()));
      case REMOVE_PATIENT ->
          new Event.RemovePatient(
              reader.readString(), reader.readEnum(Event.RemoveReason.values()));
      case REMOVE_RECORD -> new Event.RemoveRecord(reader.readString(), reader.readString());
      case RESYNC -> readResync(reader);
      case PRIORITY -> new Event.Priority(reader.readStrings(), reader.readStrings());
      default -> throw new MalformedDataException("unknown notice tag " + tag);
    };
  }
}
