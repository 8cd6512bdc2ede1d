package io.epochsync.core.team;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;

/**
 * Uncompressed changes in offset order, from {@code start} to {@code end} in an array whose written
 * part never changes. One array replaces the objects that the garbage collector would copy.
 */
record ChangeRows(long firstOffset, byte[] bytes, int start, int end) {
  static void writeChange(Event.Change change, ByteWriter writer) {
    change
        .operations()
        .write(
            writer
                .writeString(change.patient())
                .writeVarint(change.version())
                .writeString(change.user())
                .writeVarint(change.committedAtMillis()));
  }

  List<Event.Change> decode() {
    List<Event.Change> changes = new ArrayList<>();
    for (ByteReader reader = new ByteReader(bytes, start, end - start); reader.hasRemaining(); ) {
      changes.add(
          new Event.Change(
              reader.readString(),
              reader.readVarint(),
              reader.readString(),
              reader.readVarint(),
              Operations.read(reader),
              firstOffset + changes.size()));
    }
    return changes;
  }
}
