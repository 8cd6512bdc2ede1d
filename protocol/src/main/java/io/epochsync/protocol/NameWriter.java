package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Writes a sequence of names to two columns of a block. The first use of a name is the reference 0
 * and appends the name to the column of names. A later use is its index plus 1. Not thread-safe.
 */
final class NameWriter {
  private static final int INITIAL_CAPACITY = 64;
  private static final int SLOTS_PER_NAME = 4;

  /** Random, so that a user cannot choose names that collide. The output does not depend on it. */
  private static final long HASH_MULTIPLIER = new SecureRandom().nextLong() | 1;

  private final ByteWriter references;
  private final ByteWriter names;

  /** A hash table of references with linear probing, in which 0 is an empty slot. */
  private int[] slots = new int[SLOTS_PER_NAME * INITIAL_CAPACITY];

  private int[] starts = new int[INITIAL_CAPACITY];
  private int[] lengths = new int[INITIAL_CAPACITY];
  private int[] slotIndexes = new int[INITIAL_CAPACITY];
  private int nameCount;

  /** The number of names in {@link #slots}. It is 0 while all names come from one source. */
  private int hashedCount;

  /** For each index of the source of {@link #copyName}, the reference here, or 0 if unknown. */
  private int[] copiedReferences = new int[INITIAL_CAPACITY];

  private int copiedLimit;

  NameWriter(ByteWriter references, ByteWriter names) {
    this.references = references;
    this.names = names;
  }

  /** Removes all names, in time proportional to their count. The caller clears the columns. */
  void clear() {
    for (; hashedCount > 0; hashedCount--) {
      slots[slotIndexes[hashedCount - 1]] = 0;
    }
    nameCount = 0;
    Arrays.fill(copiedReferences, 0, copiedLimit, 0);
    copiedLimit = 0;
  }

  int writeName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    return writeName(bytes, 0, bytes.length);
  }

  /** Writes a name and returns its index, in order of first use. */
  int writeName(byte[] bytes, int start, int length) {
    reserveName();
    while (hashedCount < nameCount) {
      fillSlot(findSlot(names.getArray(), starts[hashedCount], lengths[hashedCount]));
    }
    int slot = findSlot(bytes, start, length);
    references.writeVarint(slots[slot]);
    if (slots[slot] == 0) {
      appendName(bytes, start, length);
      fillSlot(slot);
    }
    return slots[slot] - 1;
  }

  /**
   * Like {@link #writeName}, but hashes each name at most once. {@code source} must have distinct
   * names, and be the same in all calls until {@link #clear}.
   */
  int copyName(NameReader source, int sourceIndex) {
    if (sourceIndex < copiedLimit && copiedReferences[sourceIndex] != 0) {
      references.writeVarint(copiedReferences[sourceIndex]);
      return copiedReferences[sourceIndex] - 1;
    }
    return copyNewName(source, sourceIndex);
  }

  private int copyNewName(NameReader source, int sourceIndex) {
    if (sourceIndex >= copiedReferences.length) {
      copiedReferences = Arrays.copyOf(copiedReferences, 2 * sourceIndex);
    }
    int start = source.getStart(sourceIndex);
    int length = source.getLength(sourceIndex);
    int index = nameCount;
    if (hashedCount > 0) {
      index = writeName(source.getArray(), start, length);
    } else {
      reserveName();
      references.writeVarint(0);
      appendName(source.getArray(), start, length);
    }
    copiedReferences[sourceIndex] = index + 1;
    copiedLimit = Math.max(copiedLimit, sourceIndex + 1);
    return index;
  }

  /** Returns the slot that has the name, or else the empty slot for it. */
  private int findSlot(byte[] bytes, int start, int length) {
    long hash = length;
    for (int position = start; position < start + length; position++) {
      hash = (Long.rotateLeft(hash, Byte.SIZE) + bytes[position]) * HASH_MULTIPLIER;
    }
    int mask = slots.length - 1;
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && !matchesName(slots[slot] - 1, bytes, start, length)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private boolean matchesName(int index, byte[] bytes, int start, int length) {
    if (lengths[index] != length) {
      return false;
    }
    byte[] stored = names.getArray();
    int storedStart = starts[index];
    for (int position = 0; position < length; position++) {
      if (stored[storedStart + position] != bytes[start + position]) {
        return false;
      }
    }
    return true;
  }

  private void appendName(byte[] bytes, int start, int length) {
    starts[nameCount] = names.writeVarint(length).size();
    lengths[nameCount++] = length;
    names.writeRaw(bytes, start, length);
  }

  /** Puts the first name that is not hashed yet into the empty {@code slot}. */
  private void fillSlot(int slot) {
    slotIndexes[hashedCount] = slot;
    slots[slot] = ++hashedCount;
  }

  /** Makes room for one more name. Growing empties the hash table. */
  private void reserveName() {
    if (nameCount < starts.length) {
      return;
    }
    starts = Arrays.copyOf(starts, 2 * nameCount);
    lengths = Arrays.copyOf(lengths, 2 * nameCount);
    slotIndexes = new int[2 * nameCount];
    slots = new int[2 * slots.length];
    hashedCount = 0;
  }
}
