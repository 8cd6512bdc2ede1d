package io.epochsync.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a block: the changes of one range of a feed, compressed once for all readers.
 *
 * <p>A block is a format version, a count of changes and one compressed section with the columns of
 * its {@link BlockContent}. A filtered block is byte for byte the encoding of the changes that
 * remain, so it has no data of the others. Every method also reads {@link ChangeRows#encodePayload
 * uncompressed rows}.
 */
public final class ChangeBlock {
  static final int MAX_CHANGE_COUNT = 1 << 16;
  static final int FORMAT_VERSION = 2;

  /** Decides what {@link #filter} keeps. Its methods must not encode or filter a block. */
  public interface Filter {
    /** Returns false if every change is kept as it is. */
    default boolean affectsAnyPatient() {
      return true;
    }

    /** Returns false if every change of {@code patient} is kept as it is. */
    boolean affectsPatient(String patient);

    /** Returns true if {@link #filterChange} always returns null, so that none is decoded. */
    default boolean dropsAffectedChanges() {
      return false;
    }

    /** Returns what remains of a change of an affected patient, or null to drop it. */
    Event.@Nullable Change filterChange(Event.Change change);
  }

  private ChangeBlock() {}

  /** Encodes {@code changes}, which must be in ascending order of offset. */
  public static byte[] encode(List<Event.Change> changes) {
    BlockWriter writer = BlockWriter.acquireWriter();
    for (Event.Change change : changes) {
      writer.content.addChange(change);
    }
    return writer.finishBlock();
  }

  /** Returns the changes of {@code payload} at or after {@code fromOffset}, in offset order. */
  public static List<Event.Change> decode(byte[] payload, long fromOffset) {
    if (LegacyBlockReader.canRead(payload)) {
      return LegacyBlockReader.decodeBlock(payload, fromOffset);
    }
    ChangeRows rows = ChangeRows.findRows(payload);
    if (rows != null) {
      List<Event.Change> changes = rows.decode();
      changes.removeIf(change -> change.offset() < fromOffset);
      changes.forEach(change -> change.operations().scan().validateAll());
      return changes;
    }
    BlockContent content = new BlockContent();
    BlockReader.readBlock(payload, byte[]::new, content);
    BlockCursor cursor = new BlockCursor(content);
    cursor.skipTo(content.findChange(fromOffset));
    List<Event.Change> changes = new ArrayList<>(content.changeCount - cursor.change);
    while (cursor.change < content.changeCount) {
      changes.add(cursor.readChange());
    }
    return changes;
  }

  /**
   * Returns {@code payload} in the current format without what {@code filter} drops: the same array
   * if that changes nothing.
   */
  public static byte[] filter(byte[] payload, Filter filter) {
    if (!filter.affectsAnyPatient() && !LegacyBlockReader.canRead(payload)) {
      return payload;
    }
    BlockWriter writer = BlockWriter.acquireWriter();
    if (writer.addBlock(payload, 0, Long.MAX_VALUE, filter)) {
      return writer.finishBlock();
    }
    writer.releaseWriter();
    return payload;
  }

  /**
   * Returns one block with what {@code filter} keeps of the changes from {@code fromOffset} up to
   * {@code toOffset} in {@code payloads}, which must be in ascending order of offset.
   */
  public static byte[] merge(List<byte[]> payloads, long fromOffset, long toOffset, Filter filter) {
    BlockWriter writer = BlockWriter.acquireWriter();
    for (byte[] payload : payloads) {
      writer.addBlock(payload, fromOffset, toOffset, filter);
    }
    return writer.finishBlock();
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
