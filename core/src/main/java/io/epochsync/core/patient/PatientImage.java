package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.ScratchArray;

/**
 * The fully decoded content of a patient copy. The write path avoids it through {@link
 * PatientIndex}; states, handoffs, purges and checkpoints load it. Not thread-safe.
 *
 * <p>The encoding is a format version, whether it is compressed, the patient version, and two
 * sections: the records and the {@link HomeLedger}. The uncompressed form is the same on every
 * replica.
 */
public final class PatientImage {
  private static final int FORMAT_VERSION = 1;
  private static final ScratchArray SECTION = new ScratchArray();
  private static final ScratchArray OUTPUT = new ScratchArray();

  private final RecordSet records = new RecordSet();
  private final HomeLedger ledger = new HomeLedger();
  private final Scope scope;
  private long version;
  private long encodedBytes;

  /** The number of the last journal entry that the image includes. */
  long entryCount;

  /** How much of an image is decoded or encoded. */
  public enum Scope {
    RECORDS,
    RECORDS_AND_LEDGER
  }

  private PatientImage(Scope scope) {
    this.scope = scope;
  }

  /** Returns the compressed image of a new patient that has {@code records}. */
  public static byte[] encodeNewPatient(Operations records) {
    return encode(0, records, new HomeLedger(), 0, true);
  }

  public static PatientImage decode(byte[] bytes, Scope scope) {
    PatientImage image = new PatientImage(scope);
    ByteReader reader = new ByteReader(bytes);
    reader.readFormatVersion("patient image", FORMAT_VERSION);
    boolean isCompressed = reader.readBoolean();
    image.version = reader.readVarint();
    image.records.load(Operations.read(image.readSection(reader, isCompressed)));
    if (scope == Scope.RECORDS_AND_LEDGER) {
      image.ledger.read(image.readSection(reader, isCompressed));
    }
    return image;
  }

  static boolean isCompressed(byte[] bytes) {
    return bytes[1] != 0;
  }

  /** Returns an upper bound of the size of the records of a compressed {@code image}. */
  static long readRecordBytesBound(byte[] image) {
    ByteReader reader = new ByteReader(image, 2, image.length - 2);
    reader.readVarint();
    // The raw length of the first section follows the version.
    return reader.readVarint();
  }

  public long getVersion() {
    return version;
  }

  /** Returns about the memory of the decoded content. */
  public long estimateBytes() {
    return 1024 + 3 * encodedBytes;
  }

  public RecordSet getRecords() {
    return records;
  }

  public HomeLedger getLedger() {
    return ledger;
  }

  public RecordStatus getStatus(String record) {
    return records.contains(record)
        ? RecordStatus.LIVE
        : ledger.removedRecords.getOrDefault(record, RecordStatus.MISSING);
  }

  /** Returns the uncompressed form that another team receives. */
  public byte[] encodeForTransfer(Scope transferScope, long keyHorizonMillis) {
    return encode(
        version,
        records.encodeAll(),
        transferScope == Scope.RECORDS ? new HomeLedger() : ledger,
        keyHorizonMillis,
        false);
  }

  byte[] encodeForStorage(long keyHorizonMillis) {
    return encode(version, records.encodeAll(), ledger, keyHorizonMillis, true);
  }

  void apply(JournalEntry entry, Hashes hashes) {
    boolean updatesLedger =
        scope == Scope.RECORDS_AND_LEDGER && entry.kind() != JournalEntry.Kind.MIRRORED;
    if (updatesLedger) {
      ledger.recordEntry(entry, version, hashes);
    }
    version = entry.version();
    entryCount++;
    encodedBytes += entry.key().length() + entry.operations().getByteCount();
    if (entry.kind() == JournalEntry.Kind.RECORD_PURGED) {
      records.removeRecord(entry.key());
    } else if (entry.kind() != JournalEntry.Kind.HELD) {
      if (updatesLedger) {
        ledger.recordOperations(entry, records, hashes);
      }
      records.applyOperations(entry.operations());
    }
  }

  private static byte[] encode(
      long version,
      Operations records,
      HomeLedger ledger,
      long keyHorizonMillis,
      boolean isCompressed) {
    ByteWriter output =
        OUTPUT
            .acquireWriter(records.getByteCount() + 64)
            .writeByte(FORMAT_VERSION)
            .writeBoolean(isCompressed)
            .writeVarint(version);
    ByteWriter section = SECTION.acquireWriter(records.getByteCount() + 20);
    records.write(section);
    writeSection(section, output, isCompressed);
    section.clear();
    ledger.write(section, keyHorizonMillis);
    writeSection(section, output, isCompressed);
    return output.toByteArray();
  }

  private static void writeSection(ByteWriter section, ByteWriter output, boolean isCompressed) {
    if (isCompressed) {
      Compression.writeSection(section, output);
    } else {
      output.writeRaw(section);
    }
  }

  private ByteReader readSection(ByteReader reader, boolean isCompressed) {
    ByteReader section =
        isCompressed
            ? Compression.readSection(reader, Integer.MAX_VALUE, SECTION::acquireArray)
            : reader;
    encodedBytes += section.getRemaining();
    return section;
  }
}
