package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What the patient copies of one partition share: the store, the hashes, the change tracker and the
 * few images that were used last. Owned by the state thread.
 */
public final class PatientStorage {
  private static final int CACHED_IMAGE_COUNT = 4;

  final Store store;
  final Hashes hashes;
  final ChangeTracker changes;
  final AssignmentInterner assignments = new AssignmentInterner();
  final IndexArena indexArena = new IndexArena();
  JournalBuffer journal = new JournalBuffer();
  private final Deque<PatientCopy> copiesWithImage = new ArrayDeque<>();

  public PatientStorage(Store store, Hashes hashes, ChangeTracker changes) {
    this.store = store;
    this.hashes = hashes;
    this.changes = changes;
  }

  /** Starts a new buffer. A checkpoint must have captured every entry of the current one. */
  public void replaceJournalBuffer() {
    journal = new JournalBuffer();
  }

  public void releaseImages() {
    copiesWithImage.forEach(PatientCopy::releaseImage);
    copiesWithImage.clear();
  }

  void registerImage(PatientCopy copy) {
    if (copiesWithImage.size() == CACHED_IMAGE_COUNT) {
      copiesWithImage.remove().releaseImage();
    }
    copiesWithImage.add(copy);
  }
}
