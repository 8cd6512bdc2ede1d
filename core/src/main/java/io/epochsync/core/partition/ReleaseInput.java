package io.epochsync.core.partition;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.patient.Basis;
import io.epochsync.core.patient.HeldMutation;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordDraft;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The held writes of a release and their records, divided into ranges of record IDs. A write's
 * effect on one record does not depend on any other, so a plan loads one range at a time, and its
 * memory does not grow with the release. Not thread-safe.
 *
 * <p>A small input has one range, and its methods can miss. A large one unloads the pages of its
 * image, which therefore must not be cached.
 */
final class ReleaseInput {
  /** The objects that a plan has for one record ID of a write, in units of its input. */
  private static final long RECORD_OVERHEAD_BYTES = 192;

  private static final int SAMPLES_PER_RANGE = 64;

  /** In the order of their release. Only the record IDs of their operations are valid. */
  final List<HeldMutation> writes;

  private final PatientImage image;
  private final Hashes hashes;
  private final long maxRangeBytes;
  private final long byteCount;
  private final List<String> rangeStarts = new ArrayList<>(List.of(""));

  /** For each write, the index of the range of each operation. */
  private final List<int[]> operationRanges = new ArrayList<>();

  private long loadedWriteBytes;

  /** Whole groups of {@code writes}. It loads nothing. */
  ReleaseInput(PatientImage image, List<HeldMutation> writes, Hashes hashes) {
    this(image, writes, hashes, image.getSizes().getMaxPlanBytes());
  }

  ReleaseInput(PatientImage image, List<HeldMutation> writes, Hashes hashes, long maxRangeBytes) {
    this.image = image;
    this.writes = writes;
    this.hashes = hashes;
    this.maxRangeBytes = maxRangeBytes;
    long totalBytes = 0;
    long rangeBytes = 0;
    for (Map.Entry<String, Long> sample : sampleRecords().entrySet()) {
      if (rangeBytes > 0 && rangeBytes + sample.getValue() > maxRangeBytes) {
        rangeStarts.add(sample.getKey());
        rangeBytes = 0;
      }
      rangeBytes += sample.getValue();
      totalBytes += sample.getValue();
    }
    byteCount = totalBytes;
    for (HeldMutation held : writes) {
      operationRanges.add(
          held.operations().listRecords().stream().mapToInt(this::findRange).toArray());
    }
  }

  /** One range, with a {@code draft} of the {@code records} that the writes name in it. */
  final class Range {
    final SortedSet<String> records = new TreeSet<>();
    final List<Integer> writeIndexes = new ArrayList<>();
    final RecordDraft draft;
    private final int index;

    private Range(int index) {
      this.index = index;
      for (int writeIndex = 0; writeIndex < writes.size(); writeIndex++) {
        Operations operations =
            writes.get(writeIndex).operations().selectOperations(selectIndexes(writeIndex));
        List<String> unwrittenRecords = selectUnwrittenRecords(writeIndex);
        if (!operations.isEmpty() || !unwrittenRecords.isEmpty()) {
          writeIndexes.add(writeIndex);
          records.addAll(operations.listRecords());
          records.addAll(unwrittenRecords);
        }
      }
      draft = new RecordDraft(image, records, hashes);
    }

    boolean contains(String record) {
      return findRange(record) == index;
    }

    /** Returns the indexes of those operations of a write that are in the range. */
    BitSet selectIndexes(int writeIndex) {
      int[] ranges = operationRanges.get(writeIndex);
      BitSet indexes = new BitSet();
      for (int position = 0; position < ranges.length; position++) {
        if (ranges[position] == index) {
          indexes.set(position);
        }
      }
      return indexes;
    }

    /** Returns the operations of {@link #selectIndexes}, with their values. */
    Operations readSelectedOperations(int writeIndex) {
      return readOperations(writes.get(writeIndex)).selectOperations(selectIndexes(writeIndex));
    }

    /** Returns the records in the range that a write needs to be unchanged, and does not write. */
    List<String> selectUnwrittenRecords(int writeIndex) {
      return listUnwrittenRecords(writes.get(writeIndex)).stream().filter(this::contains).toList();
    }
  }

  /** Returns the records that {@code held} writes, or that it needs to be unchanged. */
  static List<String> listRecords(HeldMutation held) {
    return Stream.concat(
            held.operations().listRecords().stream(), listUnwrittenRecords(held).stream())
        .toList();
  }

  private static List<String> listUnwrittenRecords(HeldMutation held) {
    Basis basis = held.basis();
    return basis == null ? List.of() : basis.listUnwrittenRecords(held.operations());
  }

  /** Returns about the size of the writes and of the pages of their records. */
  long getByteCount() {
    return byteCount;
  }

  boolean isLarge() {
    return byteCount > maxRangeBytes;
  }

  int getRangeCount() {
    return rangeStarts.size();
  }

  /** Ends the use of the previous range. */
  Range loadRange(int index) {
    if (isLarge()) {
      image.unloadPages();
    } else {
      image.readHeldMutations(writes.stream().map(held -> held.write().key()).toList());
    }
    return new Range(index);
  }

  Operations readOperations(HeldMutation held) {
    loadedWriteBytes += held.write().byteCount();
    if (isLarge() && loadedWriteBytes > maxRangeBytes / 4) {
      image.unloadHeldPages();
      loadedWriteBytes = 0;
    }
    return image.readHeldMutations(List.of(held.write().key())).getFirst().operations();
  }

  private int findRange(String record) {
    int index = Collections.binarySearch(rangeStarts, record);
    return index < 0 ? -index - 2 : index;
  }

  /** Returns the size of the input at some record IDs, without an object for each record. */
  private SortedMap<String, Long> sampleRecords() {
    SortedMap<String, Long> samples =
        new TreeMap<>(
            image.measurePages(writes.stream().flatMap(held -> listRecords(held).stream())));
    long unsampledBytes = 0;
    for (HeldMutation held : writes) {
      List<String> records = listRecords(held);
      Basis basis = held.basis();
      int sourceCount = basis == null ? 0 : basis.sources().size() + basis.guards().size();
      long writeBytes =
          held.write().byteCount()
              + RECORD_OVERHEAD_BYTES * Math.max(records.size(), sourceCount / 2);
      for (String record : records) {
        unsampledBytes += writeBytes / records.size();
        if (unsampledBytes >= maxRangeBytes / SAMPLES_PER_RANGE) {
          samples.merge(record, unsampledBytes, Long::sum);
          unsampledBytes = 0;
        }
      }
    }
    samples.merge("", unsampledBytes, Long::sum);
    return samples;
  }
}
