package io.epochsync.core.patient;

import io.epochsync.core.store.Cache;
import io.epochsync.core.store.CachedStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A home copy as it will be after the writes that this replica has decided. A view without pending
 * entries can be dropped. Methods that need the image can miss; see {@link CachedStore}. Owned by
 * the state thread.
 *
 * <p>A follower keeps views so that it can lead without loads. Applying an entry does not update
 * their indexes, which get the buffered entries before a decision or a flush.
 */
public final class WriteView extends Cache.Item {
  /** The least charge, by which a budget in bytes also bounds the heap of the views. */
  public static final int MIN_CHARGE_BYTES = 3072;

  /** The heap that a view needs besides the tables of its index. */
  public static final int HEAP_BYTES = 256;

  /** Bounds all searches of the buffer, because one push can look up 131,072 keys. */
  private static final int MAX_SEARCHED_BYTES = 8 << 20;

  private final PatientCopy copy;
  private final PatientStorage storage;
  private final PatientIndex index;
  private @Nullable CachedImage image;

  /** Answers repeated keys while {@link #image} is not loaded, without decoding a record. */
  private @Nullable CachedImage ledgerImage;

  private @Nullable OpenLocks openLocks;

  private int firstPendingSlot = PendingEntries.NO_SLOT;
  private int lastPendingSlot = PendingEntries.NO_SLOT;
  private int pendingCount;
  private long searchedBytes;
  private long pendingVersion;
  private int pendingHeldCount;
  private long pendingHeldBytes;
  private long pendingHeldAtMillis;

  /** The pending entries after this many of the copy will never be applied. */
  private long abandonedEntryCount = Long.MAX_VALUE;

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
    return hasPendingEntries() ? pendingVersion : copy.getVersion();
  }

  public long getEntryCount() {
    return copy.getEntryCount() + pendingCount;
  }

  public int getHeldCount() {
    return copy.getHeldTotals().getUndecidedCount() + pendingHeldCount;
  }

  public long getHeldBytes() {
    return copy.getHeldBytes() - copy.getHeldTotals().discardedBytes() + pendingHeldBytes;
  }

  public long getLastHeldAtMillis() {
    return pendingHeldCount > 0 ? pendingHeldAtMillis : copy.getHeldTotals().lastHeldAtMillis();
  }

  public PatientImage getImage() {
    copy.isViewInUse = true;
    if (image == null) {
      image = new CachedImage(copy, storage, this::listPendingEntries);
    }
    return image.getImage();
  }

  /** Returns the outcome of {@code key}, or null if the key is unknown or has expired. */
  public @Nullable KeyOutcome findOutcome(PackedKey key) {
    return findOutcome(key, key.computeHash(storage.hashes), key.getTimestamp());
  }

  /** As the other form, for the key of {@code write}. */
  public @Nullable KeyOutcome findOutcome(HashedEntry write) {
    return findOutcome(write.key(), write.keyHash(), write.keyMillis());
  }

  private @Nullable KeyOutcome findOutcome(PackedKey key, long keyHash, long keyMillis) {
    if (!index.mayContainKey(keyHash, keyMillis)) {
      return null;
    }
    KeyOutcome outcome =
        !isLoaded(image)
                && !isLoaded(ledgerImage)
                && index.containsKey(keyHash, keyMillis)
                && !isBeforeKeyHorizon(keyMillis)
            ? findRecentOutcome(key)
            : null;
    return outcome == null
        ? getLedgerImage().findOutcome(key.toString(), copy.getKeyHorizonMillis())
        : outcome;
  }

  /** Returns the decided entry with {@code key} that is not applied yet, or null. */
  public @Nullable JournalEntry findPendingEntry(PackedKey key) {
    return storage.pendingEntries.findEntry(firstPendingSlot, key);
  }

  /** Returns whether an unknown key with the timestamp {@code keyMillis} may have been applied. */
  public boolean mayHaveExpired(long keyMillis, long authorHash) {
    return keyMillis < copy.getKeyHorizonMillis()
        || (isBeforeKeyHorizon(keyMillis)
            && getLedgerImage().getLedger().getKeyTable().mayHaveExpired(keyMillis, authorHash));
  }

  /**
   * Advances the view by {@code entry}, which must be the next that the copy gets after the pending
   * ones.
   */
  public void addPendingEntry(JournalEntry entry, HashedEntry hashes) {
    lastPendingSlot = storage.pendingEntries.addEntry(this, lastPendingSlot, entry);
    if (pendingCount++ == 0) {
      firstPendingSlot = lastPendingSlot;
    }
    copy.isViewInUse = true;
    pendingVersion = entry.version();
    countHeldWrite(entry, 1);
    if (entry.held() != null) {
      pendingHeldAtMillis = entry.held().heldAtMillis();
    }
    index.applyEntry(entry, hashes);
    if (index.isOnHeap()) {
      chargeIndex();
    }
    updateImages(entry);
  }

  /**
   * Notes that the pending entry after the first {@code entryCount} will never enter the log, which
   * voids the later ones too. The view is dropped when the earlier ones have been applied.
   */
  public void abandonEntriesAfter(long entryCount) {
    abandonedEntryCount = Math.min(abandonedEntryCount, entryCount);
    discardIfAbandoned();
  }

  private void discardIfAbandoned() {
    if (hasPendingEntries() && copy.getEntryCount() >= abandonedEntryCount) {
      discard();
    }
  }

  OpenLocks getOpenLocks() {
    openLocks = openLocks == null ? new OpenLocks() : openLocks;
    return openLocks;
  }

  boolean hasPendingEntries() {
    return pendingCount > 0;
  }

  /** Follows the copy, which has appended {@code entry}. */
  void followEntry(JournalEntry entry) {
    if (hasPendingEntries()) {
      countHeldWrite(entry, -1);
      finishPendingEntry(entry.packedKey());
    } else {
      updateImages(entry);
    }
  }

  /** As {@link #followEntry}. It decodes {@code change} only for an image that lacks it. */
  void followChange(EncodedChange change) {
    if (hasPendingEntries()) {
      finishPendingEntry(change.decodeKey());
    } else if (isLoaded(image) || isLoaded(ledgerImage)) {
      updateImages(change.decodeEntry());
    } else if (image == null && ledgerImage == null) {
      copy.isViewInUse = false;
    }
  }

  /** Adds the entries that this replica has applied without deciding them to the index. */
  void updateIndex() {
    if (index.entryCount < copy.getEntryCount()) {
      if (copy.catchUp(index)) {
        chargeIndex();
      } else {
        discard();
      }
    }
  }

  private void finishPendingEntry(PackedKey key) {
    if (!storage.pendingEntries.mayHaveKey(firstPendingSlot, key)) {
      throw new IllegalStateException(
          copy.getAdmission()
              + " got another key than the decided key "
              + listPendingEntries().getFirst().key());
    }
    removePendingEntry();
    discardIfAbandoned();
  }

  void discard() {
    while (hasPendingEntries()) {
      removePendingEntry();
    }
    CachedImage.close(image);
    CachedImage.close(ledgerImage);
    chargeBytes(0);
    index.free();
    copy.view = null;
  }

  @Override
  protected void onDetached() {
    discard();
  }

  /** Old history goes first, because the writes that need it are rare. */
  @Override
  protected void shrink(boolean wasRecentlyUsed) {
    if (index.trimHistory()) {
      chargeIndex();
    } else if (!wasRecentlyUsed && !hasPendingEntries()) {
      discard();
    }
  }

  private void updateImages(JournalEntry entry) {
    if (image != null) {
      image.applyEntry(entry);
    }
    if (ledgerImage != null) {
      ledgerImage.applyEntry(entry);
    }
  }

  /** Returns an image that has at least the ledger. */
  private PatientImage getLedgerImage() {
    if (isLoaded(image)) {
      return getImage();
    }
    copy.isViewInUse = true;
    if (ledgerImage == null) {
      ledgerImage =
          new CachedImage(copy, storage, PatientImage.Scope.LEDGER, this::listPendingEntries);
    }
    return ledgerImage.getImage();
  }

  private static boolean isLoaded(@Nullable CachedImage cached) {
    return cached != null && cached.isLoaded();
  }

  private @Nullable KeyOutcome findRecentOutcome(PackedKey key) {
    JournalEntry pending = findPendingEntry(key);
    return pending == null
        ? copy.content.findBufferedOutcome(key, copy.segment, storage, this::countSearchedBytes)
        : KeyOutcome.of(pending, storage.hashes);
  }

  private boolean countSearchedBytes(long byteCount) {
    searchedBytes += byteCount;
    return searchedBytes <= MAX_SEARCHED_BYTES;
  }

  private List<JournalEntry> listPendingEntries() {
    return storage.pendingEntries.listEntries(firstPendingSlot);
  }

  private void removePendingEntry() {
    firstPendingSlot = storage.pendingEntries.removeEntry(firstPendingSlot);
    if (--pendingCount == 0) {
      lastPendingSlot = PendingEntries.NO_SLOT;
    }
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
    if (index.isOnHeap()) {
      index.trimOldHistory();
    }
    chargeBytes(Math.max(MIN_CHARGE_BYTES, index.getMemoryBytes()));
    if (storage.store.isAttached()) {
      index.moveInto(storage.store.caches.memory());
    }
  }
}
