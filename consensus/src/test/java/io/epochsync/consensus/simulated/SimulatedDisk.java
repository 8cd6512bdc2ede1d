package io.epochsync.consensus.simulated;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.DiskFullException;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An in-memory {@link Disk} that gives no more than the interface promises. It outlives the
 * processes that use it. Not thread-safe.
 */
public final class SimulatedDisk implements Disk {
  private static final long CAPACITY_BYTES = 1L << 40;

  /** Unwinds the stack of a process that ended in the middle of a disk operation. */
  public static final class InterruptedOperationError extends Error {
    InterruptedOperationError() {
      super("the process ended during a disk operation", null, false, false);
    }
  }

  /** The failure that {@link #failNextSync} injects. */
  public static final class SyncException extends IOException {
    SyncException(String fileName) {
      super("simulated failure of fsync on " + fileName);
    }
  }

  private final RandomGenerator random;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private final Map<String, SimulatedFile> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, SimulatedFile>>> unsyncedNameChanges = new ArrayList<>();
  private long capacityBytes = CAPACITY_BYTES;
  private boolean isNextSyncFailing;
  private int operationsUntilInterruption = -1;
  private Runnable interruptionHandler;
  private boolean isInterrupted;

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  @Override
  public File openFile(String name) {
    if (!files.containsKey(name)) {
      SimulatedFile file = new SimulatedFile();
      changeNames(names -> names.put(name, file));
    }
    return new OpenFile(name, files.get(name));
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void deleteFile(String name) {
    changeNames(names -> names.remove(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    SimulatedFile file = files.get(source);
    if (file == null) {
      throw new IOException("the file " + source + " does not exist");
    }
    changeNames(
        names -> {
          names.values().remove(file);
          names.remove(source);
          names.put(target, file);
        });
  }

  @Override
  public void syncDirectory() {
    beginOperation();
    replaceFiles(new TreeMap<>(files));
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Shrinks the disk so that {@code freeBytes} remain. Deleting files frees space. */
  public void limitFreeBytes(long freeBytes) {
    capacityBytes = getUsedBytes() + freeBytes;
  }

  public void removeSpaceLimit() {
    capacityBytes = CAPACITY_BYTES;
  }

  /** Makes the next file sync throw and lose unsynced changes of that file, as Linux can. */
  public void failNextSync() {
    isNextSyncFailing = true;
  }

  /**
   * Lets {@code operationCount} more writes, syncs and name changes succeed. The next one runs
   * {@code handler} and throws {@link InterruptedOperationError}, as do all later ones until {@link
   * #clearFaults}.
   */
  public void interruptAfter(int operationCount, Runnable handler) {
    operationsUntilInterruption = operationCount;
    interruptionHandler = handler;
  }

  /** Cancels {@link #interruptAfter} and {@link #failNextSync}. */
  public void clearFaults() {
    operationsUntilInterruption = -1;
    isInterrupted = false;
    isNextSyncFailing = false;
  }

  /** Drops or tears unsynced writes, and drops a random subset of the unsynced name changes. */
  public void simulatePowerLoss() {
    Map<String, SimulatedFile> remainingFiles = new TreeMap<>(durableFiles);
    for (var change : unsyncedNameChanges) {
      if (random.nextBoolean()) {
        change.accept(remainingFiles);
      }
    }
    remainingFiles.replaceAll((_, file) -> file.copy());
    remainingFiles.values().forEach(file -> file.simulatePowerLoss(random));
    replaceFiles(remainingFiles);
  }

  /** Returns an independent copy of what a process would read now. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(random);
    copy.restoreFrom(this);
    return copy;
  }

  /** Durably replaces all files with those of {@code source}. */
  public void restoreFrom(SimulatedDisk source) {
    Map<String, SimulatedFile> copies = new TreeMap<>(source.files);
    copies.replaceAll((_, file) -> file.copy());
    copies.values().forEach(SimulatedFile::sync);
    replaceFiles(copies);
  }

  public void wipe() {
    replaceFiles(Map.of());
  }

  /** Corrupts the byte at {@code position} of the file {@code name}. */
  public void flipBit(String name, int position) {
    files.get(name).flipBit(position);
  }

  public byte[] readFile(String name) {
    return files.get(name).read(0, files.get(name).getSize());
  }

  private long getUsedBytes() {
    long usedBytes = 0;
    for (SimulatedFile file : files.values()) {
      usedBytes += file.getSize();
    }
    return usedBytes;
  }

  private void replaceFiles(Map<String, SimulatedFile> newFiles) {
    files.clear();
    files.putAll(newFiles);
    durableFiles.clear();
    durableFiles.putAll(newFiles);
    unsyncedNameChanges.clear();
  }

  private void changeNames(Consumer<Map<String, SimulatedFile>> change) {
    beginOperation();
    change.accept(files);
    unsyncedNameChanges.add(change);
  }

  private void beginOperation() {
    if (operationsUntilInterruption >= 0 && operationsUntilInterruption-- == 0) {
      isInterrupted = true;
      interruptionHandler.run();
    }
    if (isInterrupted) {
      throw new InterruptedOperationError();
    }
  }

  private final class OpenFile implements File {
    private final String name;
    private final SimulatedFile file;
    private boolean isClosed;

    OpenFile(String name, SimulatedFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return file.getSize();
    }

    @Override
    public byte[] read(long position, int length) throws IOException {
      if (position + length > getSize()) {
        throw new EOFException("the file " + name + " ends before position " + (position + length));
      }
      return file.read(Math.toIntExact(position), length);
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      beginOperation();
      int fittingLength = Math.clamp(getSize() + getFreeBytes() - position, 0, length);
      file.write(
          Math.toIntExact(position), Arrays.copyOfRange(bytes, offset, offset + fittingLength));
      if (fittingLength < length) {
        throw new DiskFullException(name);
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      checkOpen();
      beginOperation();
      file.truncate(Math.toIntExact(size));
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      beginOperation();
      if (isNextSyncFailing) {
        isNextSyncFailing = false;
        file.simulatePowerLoss(random);
        throw new SyncException(name);
      }
      file.sync();
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private void checkOpen() throws IOException {
      if (isClosed) {
        throw new IOException("the file " + name + " is closed");
      }
    }
  }
}
