package io.epochsync.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Byte strings with consecutive IDs from 1. The ID 0 is reserved. They are distinct below {@link
 * #MAX_HASHED_ID_LIMIT}; later ones are not looked up, and can repeat. Not thread-safe.
 */
final class SymbolTable {
  /** Random, so that a user cannot choose symbols that collide. No output depends on it. */
  private static final long HASH_MULTIPLIER = new SecureRandom().nextLong() | 1;

  private static final int MIN_SLOT_COUNT = 64;
  private static final int MAX_SLOT_COUNT = 1 << 20;

  /** Bounds the hash table, which takes up to 128 bytes for each symbol. */
  static final int MAX_HASHED_ID_LIMIT = MAX_SLOT_COUNT / 4 - 1;

  private static final int KEY_BYTES = 2 * Long.BYTES;

  private static final ByteBuffer EMPTY_VIEW = ByteBuffer.allocate(0);

  final ByteWriter bytes = new ByteWriter();

  /** The start of each ID in {@link #bytes}, and then the end of the last one. */
  final IntList starts = new IntList();

  /** A hash table of IDs with linear probing. It is filled only when a symbol is looked up. */
  private final IntList slots = new IntList();

  /**
   * Two elements for each hashed ID: its bytes and then its length in the highest byte, or, for a
   * longer symbol, a hash and -1.
   */
  private long[] keys = new long[0];

  private int hashedIdLimit;

  /** A view of the array that was last looked up, from which keys are loaded without a loop. */
  private ByteBuffer sourceView = EMPTY_VIEW;

  SymbolTable() {
    clear();
  }

  void clear() {
    bytes.clear();
    starts.fillZeros(2);
    slots.size = 0;
    sourceView = EMPTY_VIEW;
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
    int keyId = Math.min(idLimit, MAX_HASHED_ID_LIMIT);
    if (hashedIdLimit < keyId || 4 * keyId >= slots.size) {
      rebuildSlots(keyId);
    }
    storeKey(keyId, source, start, length);
    long low = keys[2 * keyId];
    long high = keys[2 * keyId + 1];
    int[] ids = slots.values;
    int slot = selectFirstSlot(low, high);
    for (int id = ids[slot]; id != 0; id = ids[slot]) {
      if (keys[2 * id] == low
          && keys[2 * id + 1] == high
          && (high >= 0 || matchesSymbol(id, source, start, length))) {
        return id;
      }
      slot = (slot + 1) & (slots.size - 1);
    }
    starts.add(bytes.writeRaw(source, start, length).size());
    if (idLimit < MAX_HASHED_ID_LIMIT) {
      ids[slot] = hashedIdLimit++;
    }
    return idLimit;
  }

  /** Adds the symbols of {@code source} to this empty table, with the same IDs. */
  void copySymbols(SymbolTable source) {
    bytes.writeRaw(source.bytes);
    starts.addRange(source.starts, 2, source.starts.size);
  }

  /** Adds the symbols of {@code source}, and fills {@code idMap} with the ID here of each. */
  void importSymbols(SymbolTable source, IntList idMap) {
    int[] ids = idMap.fillZeros(source.getIdLimit());
    byte[] array = source.bytes.getArray();
    for (int id = 1; id < idMap.size; id++) {
      ids[id] = internSymbol(array, source.getStart(id), source.getLength(id));
    }
  }

  /** Returns the heap bytes of the arrays. */
  long countRetainedBytes() {
    return bytes.getArray().length
        + starts.countRetainedBytes()
        + slots.countRetainedBytes()
        + (long) Long.BYTES * keys.length;
  }

  /** Hashes the IDs below {@code idLimit}. */
  private void rebuildSlots(int idLimit) {
    int slotCount =
        Math.max(MIN_SLOT_COUNT, Math.min(MAX_SLOT_COUNT, 16 * Integer.highestOneBit(idLimit)));
    slots.fillZeros(slotCount);
    if (keys.length < slotCount / 2) {
      keys = Arrays.copyOf(keys, slotCount / 2);
    }
    byte[] array = bytes.getArray();
    for (int id = 1; id < idLimit; id++) {
      if (id >= hashedIdLimit) {
        storeKey(id, array, getStart(id), getLength(id));
      }
      int slot = selectFirstSlot(keys[2 * id], keys[2 * id + 1]);
      while (slots.values[slot] != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots.values[slot] = id;
    }
    hashedIdLimit = idLimit;
  }

  private void storeKey(int id, byte[] source, int start, int length) {
    if (length >= KEY_BYTES || start + KEY_BYTES > source.length || sourceView.array() != source) {
      storeKeySlowly(id, source, start, length);
      return;
    }
    int lowBitCount = Byte.SIZE * Math.min(length, Long.BYTES);
    int highBitCount = Byte.SIZE * length - lowBitCount;
    // A shift by 64 bits takes two steps.
    keys[2 * id] = sourceView.getLong(start) & ~(-1L << (lowBitCount / 2) << (lowBitCount / 2));
    keys[2 * id + 1] =
        (sourceView.getLong(start + Long.BYTES) & ~(-1L << highBitCount))
            | (long) length << (Long.SIZE - Byte.SIZE);
  }

  private void storeKeySlowly(int id, byte[] source, int start, int length) {
    if (length >= KEY_BYTES) {
      long hash = length;
      for (int position = start; position < start + length; position++) {
        hash = (Long.rotateLeft(hash, Byte.SIZE) + source[position]) * HASH_MULTIPLIER;
      }
      keys[2 * id] = hash;
      keys[2 * id + 1] = -1;
      return;
    }
    boolean isPadded = start + KEY_BYTES <= source.length;
    byte[] padded = isPadded ? source : Arrays.copyOfRange(source, start, start + KEY_BYTES);
    sourceView = ByteBuffer.wrap(padded).order(ByteOrder.LITTLE_ENDIAN);
    storeKey(id, padded, isPadded ? start : 0, length);
  }

  private int selectFirstSlot(long low, long high) {
    long hash = low * HASH_MULTIPLIER;
    hash = ((hash ^ hash >>> Integer.SIZE) + high) * HASH_MULTIPLIER;
    return (int) (hash >>> Long.numberOfLeadingZeros(slots.size - 1));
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
