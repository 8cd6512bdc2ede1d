package io.epochsync.core.patient;

import io.epochsync.core.store.Store;
import java.util.List;

/** The rows of a home that a team receives in a handoff. Any thread can read them. */
public final class HandoffContent {
  /** About what one write adds to the ledger. */
  private static final int KEY_BYTES = 48;

  private static final int OVERHEAD_BYTES = 4 << 10;

  private final ContentSnapshot snapshot;
  private final PatientContent.Header header;
  private final PatientImage.Scope scope;
  private final long keyHorizonMillis;
  private final boolean mustFold;

  /**
   * Captures on the state thread what a team with {@code role} receives from {@code home}. A small
   * patient is folded, so that every replica of that team can send the image to its readers.
   */
  public HandoffContent(PatientCopy home, PatientCopy.Role role) {
    this(home, role, home.isSmall() && home.content.createHeader().storedRowCount() > 0);
  }

  /** Without {@code prefersFold}, the journal is folded only if the recipient must not get it. */
  HandoffContent(PatientCopy home, PatientCopy.Role role, boolean prefersFold) {
    boolean isForMirror = role == PatientCopy.Role.MIRROR;
    boolean hasLedger =
        home.getVersion() > 0 || home.getEntryCount() > 0 || !home.getHeldTotals().isEmpty();
    snapshot = home.createSnapshot();
    header = home.content.createHeader();
    scope = isForMirror ? PatientImage.Scope.RECORDS : PatientImage.Scope.RECORDS_AND_LEDGER;
    keyHorizonMillis = home.getKeyHorizonMillis();
    // The stored rows can contain held writes and the values of purged records.
    mustFold =
        prefersFold
            || (isForMirror && hasLedger)
            || !home.getPurgedRecords().isEmpty()
            || home.content.hasLongBuffer();
  }

  /** Returns about the uncompressed size of the content of {@code home}. */
  public static long estimateBytes(PatientCopy home) {
    return OVERHEAD_BYTES
        + home.getRecordBytesBound()
        + home.getHeldBytes()
        + KEY_BYTES * home.getVersion();
  }

  /** Returns no chunk if a checkpoint has deleted the content. */
  public List<ContentChunk> readChunks(Store store, int maxChunkBytes) {
    ContentChunk.Splitter splitter = new ContentChunk.Splitter(maxChunkBytes, snapshot.hashes());
    PatientContent.Header exported =
        mustFold
            ? snapshot.readFoldedRows(store, scope, keyHorizonMillis, splitter::addRow)
            : snapshot.readStoredRows(store, header, splitter::addRow);
    return exported == null ? List.of() : splitter.createChunks(exported);
  }
}
