package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import java.util.function.LongSupplier;

/** What the patient copies of one partition share. Owned by the state thread. */
public final class PatientStorage {
  public final CachedStore store;
  public final Hashes hashes;
  final ContentSizes sizes;
  final ChangeTracker changes;
  final LongSupplier appliedIndex;
  final AssignmentInterner assignments = new AssignmentInterner();

  final PendingEntries pendingEntries = new PendingEntries();

  JournalBuffer journal = new JournalBuffer();

  public PatientStorage(
      CachedStore store, Hashes hashes, ContentSizes sizes, LongSupplier appliedIndex) {
    this.store = store;
    this.hashes = hashes;
    this.sizes = sizes;
    this.appliedIndex = appliedIndex;
    changes = store.changes;
  }

  /** Starts a new buffer. A checkpoint must have captured every entry of the current one. */
  public void replaceJournalBuffer() {
    journal = new JournalBuffer();
  }

  /** Forgets the decisions that have not been applied, because they may never commit. */
  public void discardPendingDecisions() {
    pendingEntries.discardViews();
  }
}
