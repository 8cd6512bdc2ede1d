package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.ScratchArray;
import java.util.function.Consumer;

/**
 * Builds the stored form of consecutive journal entries: a marker, their number, the operations,
 * and the other members of each entry. A row of feature level 1 has no marker and is a sequence of
 * {@link JournalEntry#write}. Not thread-safe.
 */
final class JournalRow {
  private static final int PLAIN_MARKER = 0xFE;
  private static final int COMPRESSED_MARKER = 0xFF;
  private static final int MIN_BYTES_TO_COMPRESS = 384;
  private static final int TARGET_BYTES = 1 << 20;
  private static final int HAS_CONFLICTS_FLAG = 64;
  private static final JournalEntry.Kind[] KINDS = JournalEntry.Kind.values();
  private static final ScratchArray SECTION = new ScratchArray();

  private final ByteWriter operations = new ByteWriter(1024);
  private final CompactWriter members = new CompactWriter(new ByteWriter(256));
  private int entryCount;

  /** An entry repeats the user only if it differs from that of the previous one. */
  private String lastUser = "";

  void addEntry(JournalEntry entry) {
    entryCount++;
    boolean hasConflicts = entry.conflicts().length > 0;
    entry.operations().write(operations);
    boolean hasNewUser = !entry.user().equals(lastUser);
    Basis basis = entry.basis();
    members.output.writeByte(
        entry.kind().ordinal()
            | (hasConflicts ? HAS_CONFLICTS_FLAG : 0)
            | (hasNewUser ? JournalEntry.HAS_USER_FLAG : 0)
            | (basis == null ? 0 : JournalEntry.HAS_BASIS_FLAG));
    if (hasNewUser) {
      lastUser = entry.user();
      members.output.writeString(lastUser);
    }
    members.writeKey(entry.packedKey());
    members.writeVersion(entry.version());
    members.writeHash(entry.authorHash());
    if (hasConflicts) {
      members.output.writeBytes(entry.conflicts());
    }
    if (entry.held() != null) {
      HeldWrite.CODEC.write(entry.held(), members.output);
    }
    members.writeTime(entry.timeMillis());
    if (entry.held() != null) {
      members.output.writeVarint(entry.baseVersion());
    }
    if (basis != null) {
      Basis.CODEC.write(basis, members.output);
    }
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Returns whether further entries should start another row. */
  boolean isFull() {
    return operations.size() + members.output.size() >= TARGET_BYTES;
  }

  byte[] encode() {
    ByteWriter row = new ByteWriter(operations.size() + members.output.size() + 8);
    if (operations.size() < MIN_BYTES_TO_COMPRESS) {
      row.writeByte(PLAIN_MARKER)
          .writeVarint(entryCount)
          .writeVarint(operations.size())
          .writeRaw(operations);
    } else {
      Compression.writeSection(
          operations, row.writeByte(COMPRESSED_MARKER).writeVarint(entryCount));
    }
    return row.writeRaw(members.output).toByteArray();
  }

  static int countEntries(byte[] row) {
    ByteReader input = new ByteReader(row);
    return input.readByte() < PLAIN_MARKER ? visitEntries(row, _ -> {}) : input.readCount();
  }

  /** Visits the entries of {@code row} in order, and returns their number. */
  static int visitEntries(byte[] row, Consumer<JournalEntry> visitor) {
    ByteReader input = new ByteReader(row);
    if (Byte.toUnsignedInt(row[0]) < PLAIN_MARKER) {
      int count = 0;
      for (; input.hasRemaining(); count++) {
        visitor.accept(JournalEntry.read(input));
      }
      return count;
    }
    int marker = input.readByte();
    int count = input.readCount();
    ByteReader operations =
        marker == PLAIN_MARKER
            ? new ByteReader(input.readBytes())
            : Compression.readSection(input, Integer.MAX_VALUE, SECTION::acquireArray);
    String user = "";
    for (CompactReader members = new CompactReader(input); input.hasRemaining(); ) {
      int header = input.readByte();
      JournalEntry.Kind kind = KINDS[header & JournalEntry.KIND_MASK];
      user = (header & JournalEntry.HAS_USER_FLAG) == 0 ? user : input.readString();
      visitor.accept(
          new JournalEntry(
              kind,
              members.readKey(),
              members.readVersion(),
              members.readHash(),
              (header & HAS_CONFLICTS_FLAG) == 0 ? JournalEntry.NO_CONFLICTS : input.readBytes(),
              Operations.read(operations),
              kind == JournalEntry.Kind.HELD ? HeldWrite.CODEC.read(input) : null,
              members.readTime(),
              kind == JournalEntry.Kind.HELD ? input.readVarint() : 0,
              user,
              (header & JournalEntry.HAS_BASIS_FLAG) == 0 ? null : Basis.CODEC.read(input)));
    }
    return count;
  }
}
