package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The alternative to {@link ChangeBlock}: one compressed frame for each patient of a segment. */
public final class PatientFrames {
  private PatientFrames() {}

  /** Returns each patient's uncompressed frame. */
  public static Map<String, ByteWriter> encodeRaw(List<Event.Change> changes) {
    Map<String, ByteWriter> frames = new HashMap<>();
    changes.stream()
        .collect(Collectors.groupingBy(Event.Change::patient))
        .forEach(
            (patient, run) -> {
              ByteWriter structure =
                  new ByteWriter().writeString(patient).writeVarint(run.get(0).version());
              ByteWriter values = new ByteWriter();
              long offset = 0;
              long time = 0;
              for (Event.Change change : run) {
                structure
                    .writeString(change.user())
                    .writeSignedVarint(change.committedAtMillis() - time)
                    .writeVarint(change.offset() - offset);
                change.operations().write(structure, values);
                time = change.committedAtMillis();
                offset = change.offset();
              }
              frames.put(
                  patient,
                  new ByteWriter(structure.size() + values.size() + 5)
                      .writeVarint(structure.size())
                      .writeRaw(structure)
                      .writeRaw(values));
            });
    return frames;
  }

  public static Map<String, byte[]> encode(List<Event.Change> changes) {
    Map<String, byte[]> frames = new HashMap<>();
    encodeRaw(changes)
        .forEach(
            (patient, raw) -> {
              ByteWriter frame = new ByteWriter();
              Compression.writeSection(raw, frame);
              frames.put(patient, frame.toByteArray());
            });
    return frames;
  }

  public static List<Event.Change> decode(byte[] frame) {
    ByteReader values =
        new ByteReader(Compression.readSection(new ByteReader(frame), Limits.MAX_FRAME_BYTES));
    ByteReader structure = new ByteReader(values.readBytes());
    String patient = structure.readString();
    long version = structure.readVarint();
    List<Event.Change> changes = new ArrayList<>();
    long offset = 0;
    long time = 0;
    while (structure.hasRemaining()) {
      String user = structure.readString();
      time += structure.readSignedVarint();
      offset += structure.readVarint();
      changes.add(
          new Event.Change(
              patient, version++, user, time, Operations.read(structure, values), offset));
    }
    return changes;
  }
}
