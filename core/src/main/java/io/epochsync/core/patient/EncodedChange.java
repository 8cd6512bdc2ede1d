package io.epochsync.core.patient;

import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.ChangeRows;
import io.epochsync.protocol.Operations;
import java.nio.charset.StandardCharsets;

/**
 * An applied write with a UUID key, as ranges of the log entry in which its leader encoded it. A
 * replica copies those to the team's segment, and decodes them only for a reader that needs a
 * {@link JournalEntry}. One object visits all writes of a command. Not thread-safe.
 */
public final class EncodedChange {
  private static final int KEY_BYTES = 2 * Long.BYTES;

  private final long authorHash;
  private final byte[] userBytes;
  private final long decidedAtMillis;
  final long committedAtMillis;
  private final String user;

  private byte[] bytes = JournalEntry.NO_CONFLICTS;
  private long version;
  private int patientStart;
  private int operationsStart;

  /** The size of the operations without their two lengths. */
  int operationBytes;

  private int keyStart;
  private int conflictsStart;
  private int conflictsEnd;

  public EncodedChange(String user, long authorHash, long decidedAtMillis, long committedAtMillis) {
    this.user = user;
    this.authorHash = authorHash;
    this.decidedAtMillis = decidedAtMillis;
    this.committedAtMillis = committedAtMillis;
    userBytes = user.getBytes(StandardCharsets.UTF_8);
  }

  /** Writes the change and returns true, unless {@code key} is not a lowercase UUID. */
  public static boolean tryWrite(
      PackedKey key, Operations operations, byte[] conflicts, ByteWriter writer) {
    if (key.text() != null) {
      return false;
    }
    operations.write(writer);
    writer.writeLong(key.high()).writeLong(key.low()).writeBytes(conflicts);
    return true;
  }

  /**
   * Moves to the change that takes {@code newVersion}. Its patient is the string at {@code
   * patientPosition}, which what {@link #tryWrite} wrote directly follows. Before feature level 5,
   * four more bytes followed that.
   */
  public void moveTo(byte[] entry, int patientPosition, long newVersion) {
    ByteReader reader = createReader(entry, patientPosition);
    bytes = entry;
    version = newVersion;
    patientStart = patientPosition;
    reader.skip(reader.readCount());
    operationsStart = reader.getPosition();
    reader.readCount();
    operationBytes = reader.readCount();
    reader.skip(operationBytes);
    keyStart = reader.skip(KEY_BYTES);
    conflictsStart = reader.getPosition();
    reader.skip(reader.readCount());
    conflictsEnd = reader.getPosition();
  }

  public long getVersion() {
    return version;
  }

  public boolean hasConflicts() {
    return bytes[conflictsStart] != 0;
  }

  public Operations decodeOperations() {
    return Operations.read(createReader(bytes, operationsStart));
  }

  public byte[] decodeConflicts() {
    return hasConflicts()
        ? createReader(bytes, conflictsStart).readBytes()
        : JournalEntry.NO_CONFLICTS;
  }

  public JournalEntry decodeEntry() {
    return new JournalEntry(
        JournalEntry.Kind.APPLIED,
        decodeKey(),
        version,
        authorHash,
        decodeConflicts(),
        decodeOperations(),
        null,
        decidedAtMillis,
        0,
        user,
        null);
  }

  /** Writes the change as a row of {@link ChangeRows}. */
  ByteWriter writeRow(ByteWriter writer) {
    return writer
        .writeRaw(bytes, patientStart, operationsStart - patientStart)
        .writeVarint(version)
        .writeBytes(userBytes)
        .writeVarint(committedAtMillis)
        .writeRaw(bytes, operationsStart, keyStart - operationsStart);
  }

  /** Writes the rest of the journal entry, in the short form of {@link SegmentRecord}. */
  void writeOutcome(ByteWriter writer) {
    writer
        .writeRaw(bytes, keyStart, KEY_BYTES)
        .writeLong(authorHash)
        .writeRaw(bytes, conflictsStart, conflictsEnd - conflictsStart)
        .writeSignedVarint(committedAtMillis - decidedAtMillis);
  }

  PackedKey decodeKey() {
    ByteReader reader = createReader(bytes, keyStart);
    return new PackedKey(reader.readLong(), reader.readLong(), null);
  }

  private static ByteReader createReader(byte[] entry, int position) {
    return new ByteReader(entry, position, entry.length - position);
  }
}
