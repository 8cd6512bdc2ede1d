package io.epochsync.client;

import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Page;
import io.epochsync.protocol.StateBundle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Builds pages and encodes them as a server does. */
final class Pages {
  static final Event INITIAL_SYNC =
      new Event.Resync(Event.ResyncReason.INITIAL_SYNC, null, "no cursor");

  private Pages() {}

  static Page createPage(String cursor, Event... events) {
    return new Page(List.of(events), cursor, false);
  }

  static Event.State createState(String patient, long version, Operation... records) {
    return new Event.State(patient, version, true, true, version, Operations.of(records));
  }

  static Event.Change createChange(String patient, long version, Operation... operations) {
    return new Event.Change(patient, version, "nurse-1", 0, Operations.of(operations), version);
  }

  /** Encodes {@code page}, with one block for each sequence of changes whose offsets ascend. */
  static byte[] encode(Page page) {
    return encode(page, FrameCodec.NO_LEASE_END);
  }

  static byte[] encode(Page page, long leaseEndMillis) {
    return encode(page, leaseEndMillis, ChangeBlock::encode);
  }

  /** Encodes {@code page} with uncompressed changes, whose offsets must be consecutive. */
  static byte[] encodeUncompressed(Page page) {
    return encode(
        page,
        FrameCodec.NO_LEASE_END,
        changes -> {
          ByteWriter rows = new ByteWriter();
          changes.forEach(change -> ChangeRows.writeChange(change, rows));
          return new ChangeRows(changes.get(0).offset(), rows.getArray(), 0, rows.size())
              .encodePayload();
        });
  }

  /** Encodes {@code page}, whose notices precede whole states, with one bundle. */
  static byte[] encodeBundled(Page page) {
    List<Event> notices = new ArrayList<>();
    List<Event.State> states = new ArrayList<>();
    for (Event event : page.events()) {
      if (event instanceof Event.State state) {
        states.add(state);
      } else {
        notices.add(event);
      }
    }
    ByteWriter output = new ByteWriter();
    writeFrame(FrameCodec.encodeNotices(notices), output);
    writeFrame(new Frame(Frame.Type.BUNDLE, 0, StateBundle.encode(states)), output);
    writeFrame(FrameCodec.encodePageEnd(page.cursor(), page.hasMore()), output);
    return output.toByteArray();
  }

  private static byte[] encode(
      Page page, long leaseEndMillis, Function<List<Event.Change>, byte[]> encoder) {
    ByteWriter output = new ByteWriter();
    List<Event.Change> block = new ArrayList<>();
    for (Event event : page.events()) {
      if (event instanceof Event.Change change) {
        if (!block.isEmpty() && block.get(block.size() - 1).offset() >= change.offset()) {
          flushBlock(block, encoder, output);
        }
        block.add(change);
      } else {
        flushBlock(block, encoder, output);
        writeFrame(
            event instanceof Event.State state
                ? FrameCodec.encodeState(state)
                : FrameCodec.encodeNotices(List.of(event)),
            output);
      }
    }
    flushBlock(block, encoder, output);
    writeFrame(FrameCodec.encodePageEnd(page.cursor(), page.hasMore(), leaseEndMillis), output);
    return output.toByteArray();
  }

  private static void flushBlock(
      List<Event.Change> block, Function<List<Event.Change>, byte[]> encoder, ByteWriter output) {
    if (!block.isEmpty()) {
      writeFrame(new Frame(Frame.Type.CHANGES, 0, encoder.apply(block)), output);
      block.clear();
    }
  }

  private static void writeFrame(Frame frame, ByteWriter output) {
    output.writeRaw(frame.encodeHeader()).writeRaw(frame.payload());
  }
}
