package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Uncompressed changes in offset order, from {@code start} to {@code end} in an array whose written
 * part never changes. One array replaces the objects that the garbage collector would copy.
 */
public record ChangeRows(long firstOffset, byte[] bytes, int start, int end) {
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
    ByteReader reader = createReader(start);
    for (long offset = firstOffset; reader.hasRemaining(); offset++) {
      if (filter.affectsAnyPatient()
          && filter.affectsPatient(createReader(reader.getPosition()).readString())) {
        writer.addFilteredChange(readChange(reader, offset), filter);
      } else {
        writer.content.addRow(reader, offset);
      }
    }
    return writer.finishBlock();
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
