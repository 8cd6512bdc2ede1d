package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one record in order of insertion: an encoded {@code CREATE} operation, and an
 * object for each field that has changed since. The record is encoded again when those objects take
 * more memory than its content. Not thread-safe, except for encoding.
 */
public final class RecordContent {
  private static final ScratchArray STRUCTURE = new ScratchArray();
  private static final ScratchArray VALUES = new ScratchArray();
  private static final int CHANGE_BYTES = 100;
  private static final int MIN_CHANGES_TO_ENCODE = 32;
  private static final int MAX_FIELDS_TO_SCAN = 32;
  private static final int SLOT_WIDTH = 3;

  private final String record;

  /** Sets each field at most once and unsets none. Null stands for no fields. */
  private @Nullable EncodedOperation creation;

  /**
   * A hash table with the name start, name length and value start of each field of the creation.
   */
  private int @Nullable [] slots;

  private @Nullable Map<EncodedField, Change> changes;
  private int fieldCount;
  private int byteCount;

  /**
   * The current state of a changed field.
   *
   * @param field null if the field is unset
   * @param isAppended whether the field follows those of the creation, instead of replacing one
   */
  private record Change(@Nullable EncodedField field, boolean isAppended) {}

  /** Creates a record without fields. */
  public RecordContent(String record) {
    this.record = record;
    byteCount = record.length();
  }

  private RecordContent(EncodedOperation creation) {
    this.creation = creation;
    record = creation.scan().getRecord();
    fieldCount = creation.fieldCount();
    byteCount = creation.byteCount();
  }

  /** Returns the records of {@code creations}, which names each record and field once. */
  public static List<RecordContent> splitCreations(Operations creations) {
    List<RecordContent> contents = new ArrayList<>();
    EncodedOperation.split(creations).forEach(part -> contents.add(new RecordContent(part)));
    return contents;
  }

  /** Returns one {@code CREATE} operation for each of {@code contents}. */
  public static Operations encodeCreations(List<RecordContent> contents) {
    int capacity = 0;
    for (RecordContent content : contents) {
      capacity += content.byteCount;
    }
    ByteWriter structure = STRUCTURE.acquireWriter(capacity / 2).writeVarint(contents.size());
    ByteWriter values = VALUES.acquireWriter(capacity);
    for (RecordContent content : contents) {
      content.writeCreation(structure, values);
    }
    return Operations.join(structure, values);
  }

  public String getRecord() {
    return record;
  }

  /** Returns the length of the ID, the field names and the values without their quotes. */
  public int getByteCount() {
    return byteCount;
  }

  /** Returns the current size of the field at which {@code scanner} stands, or 0 if it is unset. */
  public int getFieldBytes(OperationScanner scanner) {
    EncodedField current = findField(EncodedField.read(scanner));
    return current == null ? 0 : current.getByteCount();
  }

  /** Returns the JSON text of the field {@code name}, or null if it is unset. */
  public @Nullable String findJson(String name) {
    byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
    EncodedField field = findField(new EncodedField(nameBytes, 0, nameBytes.length, 0, 0));
    if (field == null) {
      return null;
    }
    String text =
        new String(field.bytes(), field.valueStart(), field.tag() >>> 1, StandardCharsets.UTF_8);
    return (field.tag() & 1) == 0 ? text : '"' + text + '"';
  }

  /** Returns whether writing the field at which {@code scanner} stands would change nothing. */
  public boolean hasValue(OperationScanner scanner) {
    EncodedField written = EncodedField.read(scanner);
    EncodedField current = findField(written);
    return scanner.isUnset() ? current == null : current != null && current.hasValueOf(written);
  }

  /** Sets or unsets the field at which {@code scanner} stands, and returns whether it was set. */
  public boolean applyField(OperationScanner scanner) {
    EncodedField written = EncodedField.read(scanner);
    changes = changes == null ? new LinkedHashMap<>() : changes;
    Change last = changes.get(written);
    EncodedField previous = last == null ? findCreatedField(written) : last.field;
    if (previous != null) {
      fieldCount--;
      byteCount -= previous.getByteCount();
    } else if (last != null) {
      // A field that is set again moves to the end.
      changes.remove(written);
    }
    if (scanner.isUnset()) {
      changes.put(written, new Change(null, false));
    } else {
      fieldCount++;
      byteCount += written.getByteCount();
      changes.put(
          written, new Change(written, previous == null || (last != null && last.isAppended)));
    }
    return previous != null;
  }

  /** Encodes the changed fields if that saves memory. Call it after an operation's last field. */
  public void compactFields() {
    if (changes != null
        && changes.size() > Math.max(MIN_CHANGES_TO_ENCODE, byteCount / CHANGE_BYTES)) {
      creation = EncodedOperation.split(encodeCreations(Collections.singletonList(this))).get(0);
      slots = null;
      changes = null;
    }
  }

  private @Nullable EncodedField findField(EncodedField name) {
    Change change = changes == null ? null : changes.get(name);
    return change == null ? findCreatedField(name) : change.field;
  }

  private @Nullable EncodedField findCreatedField(EncodedField name) {
    if (creation == null) {
      return null;
    }
    if (creation.fieldCount() > MAX_FIELDS_TO_SCAN) {
      slots = slots == null ? createSlots(creation) : slots;
      return searchSlots(slots, creation.bytes(), name);
    }
    for (OperationScanner scanner = creation.scan(); scanner.nextField(); ) {
      if (name.equals(EncodedField.read(scanner))) {
        return EncodedField.read(scanner);
      }
    }
    return null;
  }

  private static int[] createSlots(EncodedOperation creation) {
    int[] slots = new int[creation.fieldCount() * 4 / 3 * SLOT_WIDTH];
    for (OperationScanner scanner = creation.scan(); scanner.nextField(); ) {
      int index = getFirstSlot(slots, EncodedField.read(scanner));
      while (slots[index] != 0) {
        index = (index + SLOT_WIDTH) % slots.length;
      }
      slots[index] = scanner.getNameStart();
      slots[index + 1] = scanner.getNameLength();
      slots[index + 2] = scanner.getValueStart();
    }
    return slots;
  }

  private static @Nullable EncodedField searchSlots(int[] slots, byte[] bytes, EncodedField name) {
    for (int index = getFirstSlot(slots, name);
        slots[index] != 0;
        index = (index + SLOT_WIDTH) % slots.length) {
      int nameEnd = slots[index] + slots[index + 1];
      int tag = new ByteReader(bytes, nameEnd, bytes.length - nameEnd).readVarintAsInt();
      EncodedField field =
          new EncodedField(bytes, slots[index], slots[index + 1], slots[index + 2], tag);
      if (field.equals(name)) {
        return field;
      }
    }
    return null;
  }

  private static int getFirstSlot(int[] slots, EncodedField name) {
    return (name.hashCode() >>> 1) % (slots.length / SLOT_WIDTH) * SLOT_WIDTH;
  }

  private void writeCreation(ByteWriter structure, ByteWriter values) {
    if (changes == null && creation != null) {
      creation.write(structure, values);
      return;
    }
    structure
        .writeVarint(Operation.Kind.CREATE.ordinal() | fieldCount << Operations.SET_COUNT_SHIFT)
        .writeString(record);
    if (changes == null) {
      return;
    }
    if (creation != null) {
      for (OperationScanner scanner = creation.scan(); scanner.nextField(); ) {
        EncodedField created = EncodedField.read(scanner);
        Change change = changes.get(created);
        if (change == null) {
          created.write(structure, values);
        } else if (change.field != null && !change.isAppended) {
          change.field.write(structure, values);
        }
      }
    }
    for (Change change : changes.values()) {
      if (change.field != null && change.isAppended) {
        change.field.write(structure, values);
      }
    }
  }
}
