package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Uncompressed changes in offset order, from {@code start} to {@code end} in an array whose written
 * part never changes. One array replaces the objects that the garbage collector would copy.
 */
public record ChangeRows(long firstOffset, byte[] bytes, int start, int end) {
  private static final int FORMAT_VERSION = 3;

  /** Returns the rows of a payload from {@link #encodePayload}, or null if it is a block. */
  static @Nullable ChangeRows findRows(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    if (reader.readByte() != FORMAT_VERSION) {
      return null;
    }
    long firstOffset = reader.readVarint();
    if (firstOffset < 0 || firstOffset > Long.MAX_VALUE - payload.length) {
      throw new MalformedDataException("offsets from " + firstOffset + " exceed 63 bits");
    }
    return new ChangeRows(firstOffset, payload, reader.getPosition(), payload.length);
  }

  public static void writeChange(Event.Change change, ByteWriter writer) {
    change
        .operations()
        .write(
            writer
                .writeString(change.patient())
                .writeVarint(change.version())
                .writeString(change.user())
                .writeVarint(change.committedAtMillis()));
  }

  public List<Event.Change> decode() {
    List<Event.Change> changes = new ArrayList<>();
    for (ByteReader reader = createReader(start); reader.hasRemaining(); ) {
      changes.add(readChange(reader, firstOffset + changes.size()));
    }
    return changes;
  }

  /** Returns the {@link ChangeBlock} of what {@code filter} keeps of these changes. */
  public byte[] encodeBlock(ChangeBlock.Filter filter) {
    BlockWriter writer = BlockWriter.acquireWriter();
    addTo(writer, 0, Long.MAX_VALUE, filter);
    return writer.finishBlock();
  }

  /** Returns a payload that {@link ChangeBlock} reads like a block, for the cost of a copy. */
  public byte[] encodePayload() {
    return new ByteWriter(end - start + 11)
        .writeByte(FORMAT_VERSION)
        .writeVarint(firstOffset)
        .writeRaw(bytes, start, end - start)
        .toByteArray();
  }

  /** Adds what {@code filter} keeps of the changes in a range of offsets. */
  void addTo(BlockWriter writer, long fromOffset, long toOffset, ChangeBlock.Filter filter) {
    ByteReader reader = createReader(start);
    for (long offset = firstOffset; reader.hasRemaining() && offset < toOffset; offset++) {
      if (offset < fromOffset) {
        readChange(reader, offset);
      } else if (filter.affectsAnyPatient()
          && filter.affectsPatient(createReader(reader.getPosition()).readString())) {
        writer.addFilteredChange(readChange(reader, offset), filter);
      } else {
        writer.content.addRow(reader, offset);
      }
    }
  }

  private ByteReader createReader(int position) {
    return new ByteReader(bytes, position, end - position);
  }

  private static Event.Change readChange(ByteReader reader, long offset) {
    return new Event.Change(
        reader.readString(),
        reader.readVarint(),
        reader.readString(),
        reader.readVarint(),
        Operations.read(reader),
        offset);
  }
}
