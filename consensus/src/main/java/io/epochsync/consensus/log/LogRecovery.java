package io.epochsync.consensus.log;

import io.epochsync.consensus.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays the segment files at startup, on a background thread.
 *
 * <p>A batch is written only after the previous one is synced. An invalid batch with nothing valid
 * after it is therefore a torn write that nobody was told about. Anything else is damage. In both
 * cases the log is cut before the invalid batch; after damage the node is then equivalent to one
 * with an old disk, which the restart guard handles. Damage is fatal if a group has no other voter.
 */
final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  private final IntFunction<WriteAheadLog> ownerLookup;
  private final SegmentFiles files;
  private final NavigableMap<Integer, GroupLog> groups = new TreeMap<>();
  private final NavigableMap<Integer, Integer> segmentSizes = new TreeMap<>();

  /** Holds one file at a time. Faulting in new heap pages costs more than reading and decoding. */
  private byte[] fileBuffer = new byte[0];

  /** The recovered groups, and the valid length of each segment that is kept. */
  record Result(SortedMap<Integer, GroupLog> groups, NavigableMap<Integer, Integer> segmentSizes) {}

  LogRecovery(IntFunction<WriteAheadLog> ownerLookup, SegmentFiles files) {
    this.ownerLookup = ownerLookup;
    this.files = files;
  }

  Result recover() throws IOException {
    List<Integer> segments = files.listSegments();
    for (int segment : segments) {
      String damage = replaySegment(segment, segment == segments.getLast());
      if (damage != null) {
        String description =
            "the write-ahead log file " + SegmentFiles.getName(segment) + " is damaged: " + damage;
        requireOtherCopies(description, segments);
        LOGGER.error(
            "{}. The log is cut there, and the replicas recover from their peers.", description);
        break;
      }
    }
    int newestSegment = files.readNewestSegment();
    if (newestSegment > 0
        && !segmentSizes.containsKey(newestSegment)
        && segmentSizes.higherKey(newestSegment) == null) {
      throw new IOException(
          "the write-ahead log file "
              + SegmentFiles.getName(newestSegment)
              + " is missing or unreadable. There is no other voter to recover from, so the files are left unchanged.");
    }
    List<Integer> incompleteGroups =
        groups.values().stream()
            .filter(log -> !log.isContiguous())
            .map(GroupLog::getGroup)
            .toList();
    if (!incompleteGroups.isEmpty()) {
      requireOtherCopies(
          "the write-ahead log lacks entries of groups "
              + incompleteGroups
              + ", so a file before "
              + SegmentFiles.getName(segments.getFirst())
              + " is missing",
          segments);
      LOGGER.error(
          "Groups {} have lost entries and must be rebuilt from their peers.", incompleteGroups);
      incompleteGroups.forEach(groups::remove);
    }
    for (int segment : segments.reversed()) {
      if (!segmentSizes.containsKey(segment)) {
        files.delete(segment);
      }
    }
    if (!segmentSizes.isEmpty()) {
      // After a process crash the last batch can be readable without being durable.
      Disk.File file = files.open(segmentSizes.lastKey());
      file.truncate(segmentSizes.lastEntry().getValue());
      file.sync();
    }
    return new Result(groups, segmentSizes);
  }

  /** Returns a description of the damage, or null if there is none. */
  private @Nullable String replaySegment(int segment, boolean isLast) throws IOException {
    ByteBuffer file = readFile(segment);
    int offset = 0;
    List<SegmentFormat.StoredRecord> batch = SegmentFormat.readBatch(file, segment, 0);
    if (!batch.isEmpty() && !segmentSizes.isEmpty()) {
      LogRecord expected = new LogRecord.SegmentStart(segmentSizes.getOrDefault(segment - 1, -1));
      if (!batch.getFirst().content().equals(expected)) {
        return "the file before it is missing or has lost its end";
      }
    }
    while (!batch.isEmpty()) {
      for (SegmentFormat.StoredRecord stored : batch) {
        replayRecord(segment, stored);
        offset = stored.offset() + stored.length();
      }
      segmentSizes.put(segment, offset);
      batch = SegmentFormat.readBatch(file, segment, offset);
    }
    if ((offset == 0 && !isLast) || findBatch(file, segment, offset + 1) >= 0) {
      return "the batch at offset " + offset + " is invalid, and later batches exist";
    }
    return null;
  }

  private void replayRecord(int segment, SegmentFormat.StoredRecord stored) {
    GroupLog log =
        switch (stored.content()) {
          case LogRecord.SegmentStart _ -> null;
          case LogRecord.GroupEntry entry -> groups.get(entry.group());
          case LogRecord.GroupState state ->
              groups.computeIfAbsent(
                  state.group(), group -> new GroupLog(ownerLookup.apply(group), state));
        };
    if (log != null) {
      log.recover(
          stored.content(), SegmentFormat.toLocation(segment, stored.offset()), stored.length());
    }
  }

  /** Throws unless all groups, as far as the readable records show, have more than one voter. */
  private void requireOtherCopies(String description, List<Integer> segments) throws IOException {
    Map<Integer, Configuration> configurations = new TreeMap<>();
    for (int segment : segments) {
      ByteBuffer file = readFile(segment);
      for (int offset = findBatch(file, segment, 0);
          offset >= 0;
          offset = findBatch(file, segment, offset + 1)) {
        for (SegmentFormat.StoredRecord stored : SegmentFormat.readBatch(file, segment, offset)) {
          noteConfiguration(stored.content(), configurations);
          offset = stored.offset() + stored.length() - 1;
        }
      }
    }
    for (Map.Entry<Integer, Configuration> entry : configurations.entrySet()) {
      if (entry.getValue().voters().size() == 1) {
        throw new IOException(
            description
                + ". Group "
                + entry.getKey()
                + " has no other voter to recover from, so the files are left unchanged.");
      }
    }
  }

  private static void noteConfiguration(
      LogRecord content, Map<Integer, Configuration> configurations) {
    if (content instanceof LogRecord.GroupState state) {
      if (state.isDeleted()) {
        configurations.remove(state.group());
      } else {
        configurations.merge(
            state.group(),
            state.baseConfiguration(),
            (known, base) -> base.index() >= known.index() ? base : known);
      }
    } else if (content instanceof LogRecord.GroupEntry stored
        && stored.entry().kind() == Entry.Kind.CONFIGURATION) {
      configurations.put(stored.group(), stored.entry().decodeConfiguration());
    }
  }

  private static int findBatch(ByteBuffer file, int segment, int startOffset) {
    for (int offset = startOffset; offset < file.limit(); offset++) {
      if (SegmentFormat.readBatchEnd(file, segment, offset) >= 0) {
        return offset;
      }
    }
    return -1;
  }

  private ByteBuffer readFile(int segment) throws IOException {
    Disk.File file = files.open(segment);
    int size = Math.toIntExact(file.getSize());
    if (size > fileBuffer.length) {
      fileBuffer = new byte[size + size / 8];
    }
    file.readInto(0, fileBuffer, size);
    return ByteBuffer.wrap(fileBuffer, 0, size);
  }
}
