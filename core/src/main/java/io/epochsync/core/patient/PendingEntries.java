package io.epochsync.core.patient;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a partition that are decided but not applied, as one linked list of slots for each
 * view. A view holds only slot numbers, because a reference from a long-lived view to a new entry
 * would make the garbage collector scan that view. Owned by the state thread.
 */
final class PendingEntries {
  static final int NO_SLOT = -1;

  private static final int INITIAL_CAPACITY = 16;

  private @Nullable JournalEntry[] entries = new JournalEntry[0];
  private @Nullable WriteView[] views = new WriteView[0];
  private int[] keyHashes = new int[0];

  /** For each slot, the next one of its view or of the free list. */
  private int[] nextSlots = new int[0];

  private int firstFreeSlot = NO_SLOT;

  /** Adds {@code entry} after {@code lastSlot}, which can be {@link #NO_SLOT}. Returns its slot. */
  int addEntry(WriteView view, int lastSlot, JournalEntry entry) {
    if (firstFreeSlot == NO_SLOT) {
      growArrays();
    }
    int slot = firstFreeSlot;
    firstFreeSlot = nextSlots[slot];
    entries[slot] = entry;
    views[slot] = view;
    keyHashes[slot] = entry.packedKey().hashCode();
    nextSlots[slot] = NO_SLOT;
    if (lastSlot != NO_SLOT) {
      nextSlots[lastSlot] = slot;
    }
    return slot;
  }

  /** Compares hashes, because the entry in {@code slot} has usually left the CPU cache. */
  boolean mayHaveKey(int slot, PackedKey key) {
    return keyHashes[slot] == key.hashCode();
  }

  /** Frees {@code firstSlot} of a view, and returns the view's next slot. */
  int removeEntry(int firstSlot) {
    int nextSlot = nextSlots[firstSlot];
    entries[firstSlot] = null;
    views[firstSlot] = null;
    nextSlots[firstSlot] = firstFreeSlot;
    firstFreeSlot = firstSlot;
    return nextSlot;
  }

  /**
   * Returns the last entry with {@code key} among those from {@code firstSlot} on, or null. A key
   * has two if a clock jump has expired the first.
   */
  @Nullable JournalEntry findEntry(int firstSlot, PackedKey key) {
    int keyHash = key.hashCode();
    JournalEntry last = null;
    for (int slot = firstSlot; slot != NO_SLOT; slot = nextSlots[slot]) {
      if (keyHashes[slot] == keyHash
          && Objects.requireNonNull(entries[slot]).packedKey().equals(key)) {
        last = entries[slot];
      }
    }
    return last;
  }

  List<JournalEntry> listEntries(int firstSlot) {
    List<JournalEntry> result = new ArrayList<>();
    for (int slot = firstSlot; slot != NO_SLOT; slot = nextSlots[slot]) {
      result.add(Objects.requireNonNull(entries[slot]));
    }
    return result;
  }

  /** Discards every view that has an entry. */
  void discardViews() {
    for (WriteView view : views) {
      if (view != null) {
        view.discard();
      }
    }
  }

  private void growArrays() {
    int oldCapacity = entries.length;
    int capacity = Math.max(INITIAL_CAPACITY, 2 * oldCapacity);
    entries = Arrays.copyOf(entries, capacity);
    views = Arrays.copyOf(views, capacity);
    keyHashes = Arrays.copyOf(keyHashes, capacity);
    nextSlots = Arrays.copyOf(nextSlots, capacity);
    for (int slot = capacity - 1; slot >= oldCapacity; slot--) {
      nextSlots[slot] = firstFreeSlot;
      firstFreeSlot = slot;
    }
  }
}
