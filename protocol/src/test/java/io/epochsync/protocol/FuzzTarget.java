package io.epochsync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The parsers under fuzzing. On any input, each either throws {@link MalformedDataException} or
 * returns values that can be decoded and filtered without any exception.
 *
 * <p>The zstd checksum refuses nearly every mutation of a compressed section, so the {@code
 * _CONTENT} targets take uncompressed input and compress it themselves.
 */
public enum FuzzTarget {
  STREAM,
  NOTICES,
  STATE,
  STATE_CONTENT,
  BLOCK,
  BLOCK_CONTENT,
  LEGACY_BLOCK_CONTENT,
  ROWS,
  BUNDLE_CONTENT;

  /** The entry point for Jazzer. The first byte selects the target. */
  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length > 0) {
      values()[Math.floorMod(input[0], values().length)].parse(
          Arrays.copyOfRange(input, 1, input.length));
    }
  }

  byte[] createValidInput(Samples samples) {
    return switch (this) {
      case STREAM ->
          concatenateFrames(
              FrameCodec.encodeNotices(samples.createNotices()),
              FrameCodec.encodePageEnd("cursor", true));
      case NOTICES -> FrameCodec.encodeNotices(samples.createNotices()).payload();
      case STATE -> FrameCodec.encodeState(samples.createState()).payload();
      case STATE_CONTENT -> {
        ByteWriter writer = new ByteWriter();
        Operations.encode(samples.createOperations()).write(writer);
        yield writer.toByteArray();
      }
      case BLOCK -> ChangeBlock.encode(samples.createChanges(6));
      case BLOCK_CONTENT, BUNDLE_CONTENT -> decompressBlock(BLOCK.createValidInput(samples));
      case LEGACY_BLOCK_CONTENT -> decompressBlock(Samples.LEGACY_BLOCK);
      case ROWS -> {
        ByteWriter writer = new ByteWriter();
        samples.createChanges(6).forEach(change -> ChangeRows.writeChange(change, writer));
        yield new ChangeRows(7, writer.getArray(), 0, writer.size()).encodePayload();
      }
    };
  }

  /** Returns whether the parser accepted {@code input}. */
  boolean parse(byte[] input) {
    List<? extends Event> events;
    try {
      events = decodeEvents(input);
    } catch (MalformedDataException e) {
      return false;
    }
    events.forEach(FuzzTarget::useEvent);
    return true;
  }

  private List<? extends Event> decodeEvents(byte[] input) {
    return switch (this) {
      case STREAM -> decodeStream(ByteBuffer.wrap(input));
      case NOTICES -> FrameCodec.decodeEvents(new Frame(Frame.Type.NOTICES, 0, input));
      case STATE -> FrameCodec.decodeEvents(new Frame(Frame.Type.STATE, 0, input));
      case STATE_CONTENT -> STATE.decodeEvents(compressState(input));
      case BLOCK -> ChangeBlock.decode(ChangeBlock.filter(input, new SampleFilter()), 0);
      case ROWS -> ChangeBlock.decode(input, 0);
      case BUNDLE_CONTENT ->
          FrameCodec.decodeEvents(new Frame(Frame.Type.BUNDLE, 0, compressBlock(input)));
      case BLOCK_CONTENT, LEGACY_BLOCK_CONTENT -> BLOCK.decodeEvents(compressBlock(input));
    };
  }

  private static void useEvent(Event event) {
    if (event instanceof Event.Resync resync) {
      assertThat(resync.patient() != null)
          .isEqualTo(resync.reason().getScope() == Event.ResyncScope.PATIENT);
    } else if (event instanceof Event.State state) {
      useOperations(state.records());
    } else if (event instanceof Event.Change change) {
      useOperations(change.operations());
    }
  }

  private static void useOperations(Operations operations) {
    List<Operation> decoded = operations.decode();
    assertThat(Operations.encode(decoded).decode()).isEqualTo(decoded);
  }

  private static List<Event> decodeStream(ByteBuffer input) {
    FrameReader reader = new FrameReader();
    List<Frame> frames = new ArrayList<>();
    for (Frame frame = reader.readFrame(input); frame != null; frame = reader.readFrame(input)) {
      frames.add(frame);
    }
    return FrameCodec.decodePage(frames).events();
  }

  private static byte[] concatenateFrames(Frame... frames) {
    ByteWriter stream = new ByteWriter();
    for (Frame frame : frames) {
      stream.writeRaw(frame.encodeHeader()).writeRaw(frame.payload());
    }
    return stream.toByteArray();
  }

  private static byte[] compressState(byte[] content) {
    ByteWriter output =
        new ByteWriter()
            .writeByte(1)
            .writeString("p1")
            .writeVarint(1)
            .writeBoolean(true)
            .writeBoolean(true)
            .writeVarint(1);
    Compression.writeSection(new ByteWriter().writeRaw(content), output);
    return output.toByteArray();
  }

  private static byte[] decompressBlock(byte[] block) {
    ByteReader reader = new ByteReader(block);
    return copyBlockHeader(reader)
        .writeRaw(Compression.readSection(reader, Limits.MAX_FRAME_BYTES))
        .toByteArray();
  }

  private static byte[] compressBlock(byte[] content) {
    ByteReader reader = new ByteReader(content);
    ByteWriter output = copyBlockHeader(reader);
    Compression.writeSection(
        new ByteWriter().writeRaw(reader.readRaw(reader.getRemaining())), output);
    return output.toByteArray();
  }

  private static ByteWriter copyBlockHeader(ByteReader reader) {
    return new ByteWriter().writeByte(reader.readByte()).writeVarint(reader.readVarint());
  }
}
