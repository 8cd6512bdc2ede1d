package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.protocol.ByteReader;
import java.util.function.LongSupplier;

/** What the patient copies of one partition share. Owned by the state thread. */
public final class PatientStorage {
  public final CachedStore store;
  public final Hashes hashes;
  public final TeamSegments segments = new TeamSegments();
  public final ContentSizes sizes;
  final ChangeTracker changes;
  public final LongSupplier appliedIndex;
  final AssignmentInterner assignments = new AssignmentInterner();

  final PendingEntries pendingEntries = new PendingEntries();
  JournalListener journalListener = (_, _) -> {};

  /** Receives each journal entry of a home, with its number. */
  public interface JournalListener {
    /**
     * {@code segmentRecord} is the input of {@link SegmentRecord#read}. Its bytes are equal on all
     * replicas, and never change.
     */
    void onEntry(long sequence, ByteReader segmentRecord);

    /** Returns whether {@link #onEntry} is called. */
    default boolean isEnabled() {
      return true;
    }
  }

  public PatientStorage(
      CachedStore store, Hashes hashes, ContentSizes sizes, LongSupplier appliedIndex) {
    this.store = store;
    this.hashes = hashes;
    this.sizes = sizes;
    this.appliedIndex = appliedIndex;
    changes = store.changes;
  }

  public void setJournalListener(JournalListener listener) {
    journalListener = listener;
  }

  /** Forgets the decisions that have not been applied, because they may never commit. */
  public void discardPendingDecisions() {
    pendingEntries.discardViews();
  }
}
