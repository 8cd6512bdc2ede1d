package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a block: the changes of one range of a feed, compressed once for all readers.
 *
 * <p>A block is a format version, a count of changes and one compressed section with the {@link
 * BlockColumn columns}. A filtered block is byte for byte the encoding of the changes that remain,
 * so it has no data of the others.
 */
public final class ChangeBlock {
  static final int MAX_CHANGE_COUNT = 1 << 16;
  static final int FORMAT_VERSION = 1;

  private static final ScratchArray CONTENT = new ScratchArray();

  /** Decides what {@link #filter} keeps. Its methods must not encode or filter a block. */
  public interface Filter {
    /** Returns false if every change is kept as it is. */
    default boolean affectsAnyPatient() {
      return true;
    }

    /** Returns false if every change of {@code patient} is kept as it is. */
    boolean affectsPatient(String patient);

    /** Returns what remains of a change of an affected patient, or null to drop it. */
    Event.@Nullable Change filterChange(Event.Change change);
  }

  private ChangeBlock() {}

  /** Encodes {@code changes}, which must be in ascending order of offset. */
  public static byte[] encode(List<Event.Change> changes) {
    BlockWriter writer = BlockWriter.acquireWriter();
    for (Event.Change change : changes) {
      writer.writeChange(change);
    }
    return writer.finishBlock();
  }

  /** Returns the changes of {@code payload} at or after {@code fromOffset}, in offset order. */
  public static List<Event.Change> decode(byte[] payload, long fromOffset) {
    List<Event.Change> changes = new ArrayList<>();
    for (BlockReader reader = new BlockReader(payload, byte[]::new); reader.nextChange(); ) {
      Event.Change change = reader.readChange();
      if (change.offset() >= fromOffset) {
        changes.add(change);
      }
    }
    return changes;
  }

  /**
   * Returns {@code payload} without what {@code filter} drops: the same array if that is nothing.
   */
  public static byte[] filter(byte[] payload, Filter filter) {
    BlockWriter writer = BlockWriter.acquireWriter();
    boolean isModified = false;
    BlockReader reader = new BlockReader(payload, CONTENT::acquireArray);
    BitSet affectedPatients = new BitSet();
    for (int patientCount = 0; reader.nextChange(); ) {
      if (reader.getPatientIndex() == patientCount) {
        affectedPatients.set(patientCount++, filter.affectsPatient(reader.getPatient()));
      }
      if (affectedPatients.get(reader.getPatientIndex())) {
        isModified |= writer.writeFilteredChange(reader.readChange(), filter);
      } else {
        writer.copyChange(reader);
      }
    }
    return isModified ? writer.finishBlock() : payload;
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
}
