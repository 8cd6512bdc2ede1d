package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a patient's home outside any store, as a backup holds them. Immutable.
 *
 * @param pieces as in a handoff
 */
public record DetachedPatient(
    List<ContentRows.Piece> pieces, long keyHorizonMillis, List<String> purgedRecords) {
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  /** With its header, an array of 1 MiB would take two of the collector's smallest regions. */
  private static final int MAX_CAPTURED_CHUNK_BYTES = MAX_CHUNK_BYTES - 1024;

  /** Returns work for any thread that reads {@code home}, or returns null once it is deleted. */
  public static Function<Store, @Nullable DetachedPatient> captureHome(PatientCopy home) {
    HandoffContent export =
        new HandoffContent(home, PatientCopy.Role.HOME, /* prefersFold= */ false);
    long keyHorizonMillis = home.getKeyHorizonMillis();
    List<String> purgedRecords = List.copyOf(home.getPurgedRecords());
    return store -> {
      List<ContentChunk> chunks = export.readChunks(store, MAX_CAPTURED_CHUNK_BYTES);
      return chunks.isEmpty() ? null : ofChunks(chunks, keyHorizonMillis, purgedRecords);
    };
  }

  /** Returns a new patient whose first image is {@code image}. */
  public static DetachedPatient ofImage(byte[] image, Hashes hashes) {
    ContentChunk.Splitter splitter = new ContentChunk.Splitter(MAX_CHUNK_BYTES, hashes);
    ContentSnapshot.ofExclusiveRows(ContentRows.ofStored(0), image, hashes, ContentSizes.DEFAULT)
        .writeUnstoredImage(splitter::addRow);
    return ofChunks(splitter.createChunks(new PatientContent.Header(0, 0, 0, 0, 0)), 0, List.of());
  }

  public static DetachedPatient ofChunks(
      List<ContentChunk> chunks, long keyHorizonMillis, List<String> purgedRecords) {
    return new DetachedPatient(
        chunks.stream().flatMap(chunk -> chunk.pieces().stream()).toList(),
        keyHorizonMillis,
        purgedRecords);
  }

  public long countBytes() {
    return pieces.stream().mapToLong(piece -> piece.value().length).sum();
  }

  /**
   * Returns this patient after the purge of the records and writes {@code purgedIds}. Its version
   * and entry count stay, because other copies can have other entries under the following numbers.
   */
  public DetachedPatient excludeRecords(Set<String> purgedIds, Hashes hashes) {
    Set<String> newIds = new TreeSet<>(purgedIds);
    purgedRecords.forEach(newIds::remove);
    if (newIds.isEmpty()) {
      return this;
    }
    synchronized (JournalFold.FOLD_LOCK) {
      Draft draft = openDraft(PatientImage.Scope.RECORDS_AND_LEDGER, hashes);
      long entryCount = draft.getEntryCount();
      long foldId = entryCount;
      draft.image.loadStatuses(newIds);
      for (String id : newIds) {
        draft.applyEntry(
            JournalEntry.ofAction(
                JournalEntry.Kind.RECORD_PURGED, id, draft.image.getVersion(), "", 0));
        foldId = hashes.hashPair(foldId, hashes.hashText(id));
      }
      draft.image.entryCount = entryCount;
      newIds.addAll(purgedRecords);
      return ofChunks(draft.encodeChunks(foldId), keyHorizonMillis, List.copyOf(newIds));
    }
  }

  public Draft openDraft(PatientImage.Scope scope, Hashes hashes) {
    return new Draft(
        ContentSnapshot.ofExclusiveRows(
            new ContentRows(0, pieces, false, () -> pieces), null, hashes, ContentSizes.DEFAULT),
        scope,
        keyHorizonMillis);
  }

  /** The decoded rows, which take further entries. Not thread-safe. */
  public static final class Draft {
    public final PatientImage image;
    public final long keyHorizonMillis;

    private final ContentSnapshot snapshot;

    private Draft(ContentSnapshot snapshot, PatientImage.Scope scope, long keyHorizonMillis) {
      this.snapshot = snapshot;
      this.keyHorizonMillis = keyHorizonMillis;
      image = Objects.requireNonNull(snapshot.loadImage(new EmptyStore(), scope));
    }

    /** Returns the number of journal entries that the image includes. */
    public long getEntryCount() {
      return image.entryCount;
    }

    public void applyEntry(JournalEntry entry) {
      image.apply(entry);
    }

    /** Returns the chunks of a handoff. Afterwards the image cannot be read. */
    public List<ContentChunk> encodeChunks() {
      return encodeChunks(image.entryCount);
    }

    private List<ContentChunk> encodeChunks(long foldId) {
      ContentChunk.Splitter splitter =
          new ContentChunk.Splitter(MAX_CHUNK_BYTES, snapshot.hashes());
      return splitter.createChunks(
          snapshot.writeImageRows(
              new EmptyStore(), image, foldId, keyHorizonMillis, splitter::addRow));
    }
  }
}
