package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a block: the changes of one range of a feed, compressed once for all readers.
 *
 * <p>A block is a format version, its first offset, the number of offsets that it spans, and two
 * compressed sections: structure and values. The structure has the commit time of each offset as a
 * difference, a table of users, and runs. A run holds consecutive versions of one patient: the
 * patient, the first version, a count and, for each change, its offset as a difference, a user
 * index and its operations. Grouping by patient lets {@link #filter} copy the runs that it keeps.
 */
public final class ChangeBlock {
  /** The largest number of offsets in one block. */
  public static final int MAX_SPAN = 1 << 16;

  private static final int FORMAT_VERSION = 1;
  private static final ScratchArray OLD_STRUCTURE = new ScratchArray();
  private static final ScratchArray OLD_VALUES = new ScratchArray();
  private static final ScratchArray NEW_STRUCTURE = new ScratchArray();
  private static final ScratchArray NEW_VALUES = new ScratchArray();
  private static final ScratchArray PAYLOAD = new ScratchArray();

  /** Decides what {@link #filter} keeps. */
  public interface Filter {
    /** Returns false if every change of {@code patient} is kept as it is. */
    boolean affectsPatient(String patient);

    /** Returns what remains of a change of an affected patient, or null to drop it. */
    Event.@Nullable Change filterChange(Event.Change change);
  }

  private final long firstOffset;
  private final long[] commitTimes;
  private final List<String> users;
  private final ByteReader structure;
  private final ByteReader values;

  private ChangeBlock(
      byte[] payload, IntFunction<byte[]> structureAllocator, IntFunction<byte[]> valuesAllocator) {
    ByteReader reader = new ByteReader(payload);
    reader.readFormatVersion("block", FORMAT_VERSION);
    firstOffset = reader.readVarint();
    commitTimes = new long[reader.readBoundedInt(MAX_SPAN)];
    structure = Compression.readSection(reader, Limits.MAX_FRAME_BYTES, structureAllocator);
    values = Compression.readSection(reader, Limits.MAX_FRAME_BYTES, valuesAllocator);
    long time = 0;
    for (int index = 0; index < commitTimes.length; index++) {
      time += structure.readSignedVarint();
      commitTimes[index] = time;
    }
    users = structure.readStrings();
  }

  /** Encodes {@code changes}, which must be in ascending order of offset. */
  public static byte[] encode(List<Event.Change> changes) {
    long firstOffset = changes.isEmpty() ? 0 : changes.get(0).offset();
    ByteWriter structure = NEW_STRUCTURE.acquireWriter(changes.size() * 32 + 16);
    Map<String, Integer> userIndexes = new LinkedHashMap<>();
    Map<String, List<Event.Change>> changesByPatient = new HashMap<>(changes.size());
    long nextOffset = firstOffset;
    long time = 0;
    int byteCount = 0;
    for (Event.Change change : changes) {
      for (; nextOffset < change.offset(); nextOffset++) {
        structure.writeSignedVarint(0);
      }
      structure.writeSignedVarint(change.committedAtMillis() - time);
      time = change.committedAtMillis();
      nextOffset++;
      byteCount += change.operations().getByteCount();
      userIndexes.putIfAbsent(change.user(), userIndexes.size());
      changesByPatient.computeIfAbsent(change.patient(), patient -> new ArrayList<>(4)).add(change);
    }
    structure.writeStrings(userIndexes.keySet());
    ByteWriter values = NEW_VALUES.acquireWriter(byteCount);
    for (List<Event.Change> patientChanges : changesByPatient.values()) {
      writeRuns(patientChanges, firstOffset, userIndexes, structure, values);
    }
    return compress(firstOffset, (int) (nextOffset - firstOffset), structure, values);
  }

  /** Returns the changes of {@code payload} at or after {@code fromOffset}, in offset order. */
  public static List<Event.Change> decode(byte[] payload, long fromOffset) {
    ChangeBlock block = new ChangeBlock(payload, byte[]::new, byte[]::new);
    Event.Change[] slots = new Event.Change[block.commitTimes.length];
    while (block.structure.hasRemaining()) {
      block.readRun(
          block.structure.readString(),
          change -> {
            int index = (int) (change.offset() - block.firstOffset);
            if (slots[index] != null) {
              throw new MalformedDataException(
                  "block has two changes at offset " + change.offset());
            }
            slots[index] = change;
          });
    }
    List<Event.Change> changes = new ArrayList<>(slots.length);
    for (Event.Change change : slots) {
      if (change != null && change.offset() >= fromOffset) {
        changes.add(change);
      }
    }
    return changes;
  }

  /**
   * Returns {@code payload} without what {@code filter} drops: the same array if that is nothing.
   */
  public static byte[] filter(byte[] payload, Filter filter) {
    ChangeBlock block =
        new ChangeBlock(payload, OLD_STRUCTURE::acquireArray, OLD_VALUES::acquireArray);
    byte[] oldStructure = block.structure.getArray();
    byte[] oldValues = block.values.getArray();
    ByteWriter structure = NEW_STRUCTURE.acquireWriter(oldStructure.length);
    ByteWriter values = NEW_VALUES.acquireWriter(oldValues.length);
    Map<String, Integer> userIndexes = new HashMap<>();
    for (String user : block.users) {
      userIndexes.put(user, userIndexes.size());
    }
    int structureCopied = 0;
    int valuesCopied = 0;
    while (block.structure.hasRemaining()) {
      int structureStart = block.structure.getPosition();
      int valuesStart = block.values.getPosition();
      String patient = block.structure.readString();
      if (!filter.affectsPatient(patient)) {
        block.skipRun();
        continue;
      }
      List<Event.Change> original = new ArrayList<>();
      block.readRun(patient, original::add);
      List<Event.Change> kept = filterChanges(original, filter);
      if (!kept.equals(original)) {
        structure.writeRaw(oldStructure, structureCopied, structureStart - structureCopied);
        values.writeRaw(oldValues, valuesCopied, valuesStart - valuesCopied);
        structureCopied = block.structure.getPosition();
        valuesCopied = block.values.getPosition();
        writeRuns(kept, block.firstOffset, userIndexes, structure, values);
      }
    }
    if (structureCopied == 0) {
      return payload;
    }
    structure.writeRaw(
        oldStructure, structureCopied, block.structure.getPosition() - structureCopied);
    values.writeRaw(oldValues, valuesCopied, block.values.getPosition() - valuesCopied);
    return compress(block.firstOffset, block.commitTimes.length, structure, values);
  }

  /** Returns what {@code filter} keeps of {@code changes}. */
  public static List<Event.Change> filterChanges(List<Event.Change> changes, Filter filter) {
    List<Event.Change> kept = new ArrayList<>(changes.size());
    for (Event.Change change : changes) {
      Event.Change filtered =
          filter.affectsPatient(change.patient()) ? filter.filterChange(change) : change;
      if (filtered != null) {
        kept.add(filtered);
      }
    }
    return kept;
  }

  private static byte[] compress(
      long firstOffset, int span, ByteWriter structure, ByteWriter values) {
    ByteWriter output = PAYLOAD.acquireWriter((structure.size() + values.size()) / 2 + 64);
    output.writeByte(FORMAT_VERSION).writeVarint(firstOffset).writeVarint(span);
    Compression.writeSection(structure, output);
    Compression.writeSection(values, output);
    return output.toByteArray();
  }

  /**
   * Writes one patient's {@code changes}, starting a new run wherever versions are not adjacent.
   */
  private static void writeRuns(
      List<Event.Change> changes,
      long firstOffset,
      Map<String, Integer> userIndexes,
      ByteWriter structure,
      ByteWriter values) {
    int start = 0;
    while (start < changes.size()) {
      Event.Change first = changes.get(start);
      int end = start + 1;
      while (end < changes.size() && changes.get(end).version() == first.version() + end - start) {
        end++;
      }
      structure.writeString(first.patient()).writeVarint(first.version()).writeVarint(end - start);
      long nextOffset = firstOffset;
      for (; start < end; start++) {
        Event.Change change = changes.get(start);
        structure
            .writeVarint(change.offset() - nextOffset)
            .writeVarint(Objects.requireNonNull(userIndexes.get(change.user())));
        change.operations().write(structure, values);
        nextOffset = change.offset() + 1;
      }
    }
  }

  private void readRun(String patient, Consumer<Event.Change> consumer) {
    long version = structure.readVarint();
    int index = 0;
    for (int remaining = structure.readCount(); remaining > 0; remaining--) {
      index += structure.readBoundedInt(commitTimes.length - 1 - index);
      String user = users.get(structure.readBoundedInt(users.size() - 1));
      consumer.accept(
          new Event.Change(
              patient,
              version++,
              user,
              commitTimes[index],
              Operations.read(structure, values),
              firstOffset + index));
      index++;
    }
  }

  private void skipRun() {
    structure.readVarint();
    for (int remaining = structure.readCount(); remaining > 0; remaining--) {
      structure.readVarint();
      structure.readVarint();
      new OperationScanner(structure, values).skipAll();
    }
  }
}
