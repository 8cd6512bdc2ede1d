package io.epochsync.protocol;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;

/** Distinct byte strings with consecutive IDs from 1. The ID 0 is reserved. Not thread-safe. */
final class SymbolTable {
  /** Random, so that a user cannot choose symbols that collide. No output depends on it. */
  private static final long HASH_MULTIPLIER = new SecureRandom().nextLong() | 1;

  private static final int MIN_SLOT_COUNT = 64;
  private static final int MAX_EXACT_KEY_BYTES = 7;

  final ByteWriter bytes = new ByteWriter();

  /** The start of each ID in {@link #bytes}, and then the end of the last one. */
  final IntList starts = new IntList();

  /** A hash table of IDs with linear probing. It is filled only when a symbol is looked up. */
  private final IntList slots = new IntList();

  /** For each hashed ID, its bytes and length if they fit, or else a negative hash. */
  private long[] keys = new long[0];

  private int hashedIdLimit;

  SymbolTable() {
    clear();
  }

  void clear() {
    bytes.clear();
    starts.fillZeros(2);
    slots.size = 0;
    hashedIdLimit = 1;
  }

  /** Returns the highest ID plus 1. */
  int getIdLimit() {
    return starts.size - 1;
  }

  int getStart(int id) {
    return starts.values[id];
  }

  int getLength(int id) {
    return starts.values[id + 1] - starts.values[id];
  }

  String decodeString(int id) {
    return new String(bytes.getArray(), getStart(id), getLength(id), StandardCharsets.UTF_8);
  }

  /** Returns the ID of a symbol, which is added if it is new. */
  int internSymbol(byte[] source, int start, int length) {
    int idLimit = getIdLimit();
    if (hashedIdLimit < idLimit || 2 * idLimit >= slots.size) {
      rebuildSlots();
    }
    long key = computeKey(source, start, length);
    int slot = findSlot(key, source, start, length);
    if (slots.values[slot] == 0) {
      starts.add(bytes.writeRaw(source, start, length).size());
      keys[idLimit] = key;
      slots.values[slot] = hashedIdLimit++;
    }
    return slots.values[slot];
  }

  /** Adds the symbols of {@code source}, and fills {@code idMap} with the ID here of each. */
  void importSymbols(SymbolTable source, IntList idMap) {
    int[] ids = idMap.fillZeros(source.getIdLimit());
    boolean isEmpty = getIdLimit() == 1;
    if (isEmpty) {
      bytes.writeRaw(source.bytes);
      starts.addRange(source.starts, 2, source.starts.size);
    }
    byte[] array = source.bytes.getArray();
    for (int id = 1; id < idMap.size; id++) {
      ids[id] = isEmpty ? id : internSymbol(array, source.getStart(id), source.getLength(id));
    }
  }

  private void rebuildSlots() {
    int idLimit = getIdLimit();
    int slotCount = Math.max(MIN_SLOT_COUNT, 8 * Integer.highestOneBit(idLimit));
    slots.fillZeros(slotCount);
    if (keys.length < slotCount / 2) {
      keys = Arrays.copyOf(keys, slotCount / 2);
    }
    byte[] array = bytes.getArray();
    for (int id = 1; id < idLimit; id++) {
      if (id >= hashedIdLimit) {
        keys[id] = computeKey(array, getStart(id), getLength(id));
      }
      int slot = selectFirstSlot(keys[id]);
      while (slots.values[slot] != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots.values[slot] = id;
    }
    hashedIdLimit = idLimit;
  }

  private static long computeKey(byte[] source, int start, int length) {
    long key = length;
    if (length <= MAX_EXACT_KEY_BYTES) {
      for (int position = start; position < start + length; position++) {
        key = key << Byte.SIZE | (source[position] & 0xFF);
      }
      return key;
    }
    for (int position = start; position < start + length; position++) {
      key = (Long.rotateLeft(key, Byte.SIZE) + source[position]) * HASH_MULTIPLIER;
    }
    return key | Long.MIN_VALUE;
  }

  private int selectFirstSlot(long key) {
    long hash = key * HASH_MULTIPLIER;
    hash = (hash ^ hash >>> Integer.SIZE) * HASH_MULTIPLIER;
    return (int) (hash >>> Long.numberOfLeadingZeros(slots.size - 1));
  }

  /** Returns the slot that has the symbol, or else the empty slot for it. */
  private int findSlot(long key, byte[] source, int start, int length) {
    int slot = selectFirstSlot(key);
    for (int id = slots.values[slot]; id != 0; id = slots.values[slot]) {
      if (keys[id] == key && (key >= 0 || matchesSymbol(id, source, start, length))) {
        break;
      }
      slot = (slot + 1) & (slots.size - 1);
    }
    return slot;
  }

  private boolean matchesSymbol(int id, byte[] source, int start, int length) {
    if (getLength(id) != length) {
      return false;
    }
    byte[] stored = bytes.getArray();
    int storedStart = getStart(id);
    int difference = 0;
    for (int index = 0; index < length; index++) {
      difference |= stored[storedStart + index] ^ source[start + index];
    }
    return difference == 0;
  }
}
