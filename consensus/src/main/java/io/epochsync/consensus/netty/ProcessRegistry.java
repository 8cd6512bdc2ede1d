package io.epochsync.consensus.netty;

import io.epochsync.consensus.log.Encoding;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.MetadataFile;
import io.epochsync.consensus.runtime.StateFile;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The current process of each peer, and the processes that are fenced, because another one has
 * their node ID. The restart guard relies on a process that has been replaced never returning.
 * Nodes exchange their fences and store them, so one that restarts, or has never seen the
 * replacement, refuses that process too. Owned by the event loop.
 */
final class ProcessRegistry {
  static final int MAX_FENCE_COUNT = 4_096;

  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessRegistry.class);
  private static final String FILE_NAME = "peer-processes";
  private static final int FORMAT_VERSION = 1;

  /** {@code sequence} exceeds that of each fence that its creator knew. The lowest is evicted. */
  record Fence(long sequence, long processId) {}

  /** {@code version} is that of the registry with {@code fence}. */
  private record Entry(Fence fence, long version) {}

  private final Map<Integer, Long> currentProcesses = new TreeMap<>();
  private final NavigableSet<Fence> fences =
      new TreeSet<>(Comparator.comparingLong(Fence::sequence).thenComparingLong(Fence::processId));
  private final Map<Long, Entry> entriesByProcess = new HashMap<>();
  private long version;
  private long digest;
  private @Nullable StateFile file;

  static byte[] encodeFences(Collection<Fence> fences) {
    return Encoding.encode(output -> writeFences(output, fences));
  }

  static List<Fence> decodeFences(byte[] bytes) {
    return Encoding.decode(bytes, ProcessRegistry::readFences);
  }

  /** Reads the file, and keeps it current from then on. It blocks. */
  void loadFile(EventLoop loop, Disk disk) {
    try {
      new MetadataFile(disk, FILE_NAME)
          .read()
          .ifPresent(bytes -> addFences(Encoding.decode(bytes, this::readContent)));
    } catch (IOException damage) {
      LOGGER.error(
          "This node fetches the fenced processes from its peers: {}", damage.getMessage());
    }
    file = new StateFile(loop, disk, FILE_NAME);
  }

  @Nullable Long findCurrentProcess(int node) {
    return currentProcesses.get(node);
  }

  void setCurrentProcess(int node, long processId) {
    currentProcesses.put(node, processId);
    saveFile();
  }

  boolean isFenced(long processId) {
    return entriesByProcess.containsKey(processId);
  }

  /** Returns a number that is 0 without fences, and grows with each one that this process adds. */
  long getVersion() {
    return version;
  }

  /** Returns the sum of the fenced process IDs. They are random, so it identifies their set. */
  long getDigest() {
    return digest;
  }

  /** Returns the fences that were added after {@link #getVersion} was {@code knownVersion}. */
  List<Fence> listFencesAfter(long knownVersion) {
    return entriesByProcess.values().stream()
        .filter(entry -> entry.version > knownVersion)
        .map(Entry::fence)
        .toList();
  }

  Fence createFence(long processId) {
    return new Fence(fences.isEmpty() ? 0 : fences.last().sequence() + 1, processId);
  }

  /**
   * Returns whether one of {@code candidates} is new, and recent enough to be kept. Several nodes
   * can fence one process, and all keep the highest sequence, so that they evict the same fences.
   */
  boolean addFences(List<Fence> candidates) {
    long oldVersion = version;
    for (Fence fence : candidates) {
      Entry known = entriesByProcess.get(fence.processId());
      boolean isTooOld = fences.size() >= MAX_FENCE_COUNT && fences.lower(fence) == null;
      if (isTooOld || (known != null && known.fence.sequence() >= fence.sequence())) {
        continue;
      }
      if (known != null) {
        removeFence(known.fence);
      } else if (fences.size() >= MAX_FENCE_COUNT) {
        removeFence(fences.first());
      }
      fences.add(fence);
      entriesByProcess.put(fence.processId(), new Entry(fence, ++version));
      digest += fence.processId();
    }
    if (version != oldVersion) {
      saveFile();
    }
    return version != oldVersion;
  }

  void close() {
    if (file != null) {
      file.close();
    }
  }

  private void removeFence(Fence fence) {
    fences.remove(fence);
    entriesByProcess.remove(fence.processId());
    digest -= fence.processId();
  }

  /** No connection waits for the write, so a node with a full disk stays reachable. */
  private void saveFile() {
    if (file != null) {
      file.writeContent(() -> Encoding.encode(this::writeContent));
    }
  }

  private void writeContent(ByteBuf output) {
    output.writeByte(FORMAT_VERSION).writeInt(currentProcesses.size());
    currentProcesses.forEach((node, processId) -> output.writeInt(node).writeLong(processId));
    writeFences(output, fences);
  }

  /** Reads the current processes, and returns the fences. */
  private List<Fence> readContent(ByteBuf input) {
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new UnsupportedOperationException(
          FILE_NAME + " has format version " + version + ", expected " + FORMAT_VERSION);
    }
    for (int count = Encoding.readCount(input, Integer.BYTES + Long.BYTES); count > 0; count--) {
      currentProcesses.put(input.readInt(), input.readLong());
    }
    return readFences(input);
  }

  private static void writeFences(ByteBuf output, Collection<Fence> fences) {
    output.writeInt(fences.size());
    fences.forEach(fence -> output.writeLong(fence.sequence()).writeLong(fence.processId()));
  }

  private static List<Fence> readFences(ByteBuf input) {
    List<Fence> fences = new ArrayList<>();
    for (int count = Encoding.readCount(input, 2 * Long.BYTES); count > 0; count--) {
      fences.add(new Fence(input.readLong(), input.readLong()));
    }
    return fences;
  }
}
