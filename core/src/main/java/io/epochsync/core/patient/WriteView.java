package io.epochsync.core.patient;

import io.epochsync.core.store.Cache;
import io.epochsync.core.store.CachedStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A home copy as it will be after the writes that this replica has decided. Only a replica that
 * decides writes has views, and it can drop one that has no pending entry. Methods that need the
 * image can miss; see {@link CachedStore}. Owned by the state thread.
 */
public final class WriteView extends Cache.Item {
  /** About the size of a view whose history is too short to be trimmed. */
  public static final int TRIMMED_BYTES = 2048;

  private static final int OVERHEAD_BYTES = 80;

  private final PatientCopy copy;
  private final PatientStorage storage;
  private final PatientIndex index;
  private @Nullable CachedImage image;

  /** The entries that are decided but not applied, oldest first, or null if there are none. */
  private @Nullable Deque<JournalEntry> pendingEntries;

  private int pendingHeldCount;
  private long pendingHeldBytes;

  WriteView(PatientCopy copy, PatientStorage storage, PatientIndex index) {
    super(storage.store, storage.store.caches.indexes());
    this.copy = copy;
    this.storage = storage;
    this.index = index;
    chargeIndex();
  }

  public PatientCopy getCopy() {
    return copy;
  }

  public PatientIndex getIndex() {
    return index;
  }

  public long getVersion() {
    return pendingEntries == null ? copy.getVersion() : pendingEntries.getLast().version();
  }

  public long getEntryCount() {
    return copy.getEntryCount() + (pendingEntries == null ? 0 : pendingEntries.size());
  }

  public int getHeldCount() {
    return copy.getHeldWrites().size() + pendingHeldCount;
  }

  public long getHeldBytes() {
    return copy.getHeldBytes() + pendingHeldBytes;
  }

  public PatientImage getImage() {
    if (image == null) {
      image =
          new CachedImage(copy, storage, () -> pendingEntries == null ? List.of() : pendingEntries);
    }
    return image.getImage();
  }

  /** Returns the outcome of {@code key}, or null if the key is unknown or has expired. */
  public @Nullable KeyOutcome findOutcome(String key, long keyHash, long keyMillis) {
    if (!index.mayContainKey(keyHash, keyMillis)) {
      return null;
    }
    KeyOutcome outcome =
        (image == null || !image.isLoaded())
                && index.containsKey(keyHash, keyMillis)
                && !isBeforeKeyHorizon(keyMillis)
            ? findRecentOutcome(key)
            : null;
    return outcome == null ? getImage().findOutcome(key, copy.getKeyHorizonMillis()) : outcome;
  }

  /** Returns whether an unknown key with the timestamp {@code keyMillis} may have been applied. */
  public boolean mayHaveExpired(long keyMillis, long authorHash) {
    return keyMillis < copy.getKeyHorizonMillis()
        || (isBeforeKeyHorizon(keyMillis)
            && getImage().getLedger().getKeyTable().mayHaveExpired(keyMillis, authorHash));
  }

  /**
   * Advances the view by {@code entry}, which must be the next that the copy gets after the pending
   * ones.
   */
  public void addPendingEntry(JournalEntry entry, HashedEntry hashes) {
    if (pendingEntries == null) {
      pendingEntries = new ArrayDeque<>(2);
      storage.pendingViews.add(this);
    }
    pendingEntries.add(entry);
    countHeldWrite(entry, 1);
    applyEntry(entry, hashes);
  }

  boolean hasPendingEntries() {
    return pendingEntries != null;
  }

  /** Follows the copy, which has appended {@code entry}. */
  void followEntry(JournalEntry entry) {
    if (pendingEntries == null) {
      applyEntry(entry, new HashedEntry(entry, storage.hashes));
      return;
    }
    JournalEntry pending = pendingEntries.remove();
    if (!pending.key().equals(entry.key())) {
      throw new IllegalStateException(
          copy.getAdmission()
              + " got key "
              + entry.key()
              + ", expected the decided key "
              + pending.key());
    }
    countHeldWrite(entry, -1);
    if (pendingEntries.isEmpty()) {
      pendingEntries = null;
      storage.pendingViews.remove(this);
    }
  }

  void discard() {
    storage.pendingViews.remove(this);
    CachedImage.close(image);
    chargeBytes(0);
    copy.view = null;
  }

  /** Old history goes first, because the writes that need it are rare. */
  @Override
  protected void shrink(boolean wasRecentlyUsed) {
    if (index.trimHistory()) {
      chargeIndex();
    } else if (!wasRecentlyUsed && pendingEntries == null) {
      discard();
    }
  }

  private void applyEntry(JournalEntry entry, HashedEntry hashes) {
    long previousBytes = index.getMemoryBytes();
    index.applyEntry(entry, hashes);
    if (index.getMemoryBytes() != previousBytes) {
      chargeIndex();
    }
    if (image != null) {
      image.applyEntry(entry);
    }
  }

  private @Nullable KeyOutcome findRecentOutcome(String key) {
    if (pendingEntries != null) {
      for (JournalEntry entry : pendingEntries) {
        if (entry.key().equals(key)) {
          return KeyOutcome.of(entry, storage.hashes);
        }
      }
    }
    return copy.content.findBufferedOutcome(key, storage);
  }

  private void countHeldWrite(JournalEntry entry, int sign) {
    if (entry.held() != null) {
      pendingHeldCount += sign;
      pendingHeldBytes += (long) sign * entry.held().byteCount();
    }
  }

  private boolean isBeforeKeyHorizon(long keyMillis) {
    return keyMillis < Math.max(copy.getKeyHorizonMillis(), index.getKeyHorizonMillis());
  }

  private void chargeIndex() {
    chargeBytes(OVERHEAD_BYTES + index.getMemoryBytes());
  }
}
