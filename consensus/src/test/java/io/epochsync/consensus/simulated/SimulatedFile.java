package io.epochsync.consensus.simulated;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The content of one file, with the changes that a power loss can undo. */
final class SimulatedFile {
  /** Small, so that the short records of tests are torn too. */
  private static final int SECTOR_BYTES = 64;

  /** A write of {@code bytes} at {@code position}, or a truncation to it if they are null. */
  private record Change(int position, byte[] bytes, int previousSize, byte[] previousBytes) {}

  private final List<Change> unsyncedChanges = new ArrayList<>();

  /** Zero from {@code size} on. */
  private byte[] content = new byte[0];

  private int size;

  int getSize() {
    return size;
  }

  byte[] read(int position, int length) {
    return length <= 0 ? new byte[0] : Arrays.copyOfRange(content, position, position + length);
  }

  void write(int position, byte[] bytes) {
    byte[] previousBytes = read(position, Math.min(bytes.length, size - position));
    unsyncedChanges.add(new Change(position, bytes, size, previousBytes));
    storeBytes(position, bytes, 0, bytes.length);
  }

  void truncate(int newSize) {
    if (newSize < size) {
      unsyncedChanges.add(new Change(newSize, null, size, read(newSize, size - newSize)));
      setSize(newSize);
    }
  }

  void sync() {
    unsyncedChanges.clear();
  }

  /** Keeps none of the unsynced changes, a prefix of them, or a random subset of their sectors. */
  void simulatePowerLoss(RandomGenerator random) {
    List<Change> changes = List.copyOf(unsyncedChanges);
    dropUnsyncedChanges();
    switch (random.nextInt(3)) {
      case 0 -> applyPrefix(changes, random);
      case 1 -> changes.forEach(change -> applySomeSectors(change, random));
      default -> {}
    }
  }

  void dropUnsyncedChanges() {
    for (Change change : unsyncedChanges.reversed()) {
      setSize(change.previousSize);
      storeBytes(change.position, change.previousBytes, 0, change.previousBytes.length);
    }
    unsyncedChanges.clear();
  }

  void flipBit(int position) {
    content[position] ^= 1;
  }

  SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.content = Arrays.copyOf(content, size);
    copy.size = size;
    copy.unsyncedChanges.addAll(unsyncedChanges);
    return copy;
  }

  private void applyPrefix(List<Change> changes, RandomGenerator random) {
    int tornIndex = random.nextInt(changes.size() + 1);
    for (int index = 0; index <= tornIndex && index < changes.size(); index++) {
      Change change = changes.get(index);
      if (change.bytes == null) {
        setSize(change.position);
      } else {
        int length = change.bytes.length;
        storeBytes(
            change.position,
            change.bytes,
            0,
            index < tornIndex ? length : random.nextInt(length + 1));
      }
    }
  }

  private void applySomeSectors(Change change, RandomGenerator random) {
    if (change.bytes == null) {
      setSize(random.nextBoolean() ? Math.min(size, change.position) : size);
      return;
    }
    int offset = 0;
    while (offset < change.bytes.length) {
      int position = change.position + offset;
      int length = Math.min(change.bytes.length - offset, SECTOR_BYTES - position % SECTOR_BYTES);
      if (random.nextInt(4) > 0) {
        storeBytes(position, change.bytes, offset, length);
      }
      offset += length;
    }
  }

  private void storeBytes(int position, byte[] bytes, int offset, int length) {
    if (length > 0) {
      setSize(Math.max(size, position + length));
      System.arraycopy(bytes, offset, content, position, length);
    }
  }

  private void setSize(int newSize) {
    if (newSize > content.length) {
      content = Arrays.copyOf(content, Math.max(newSize, content.length * 2));
    } else if (newSize < size) {
      Arrays.fill(content, newSize, size, (byte) 0);
    }
    size = newSize;
  }
}
