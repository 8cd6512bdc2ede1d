package io.epochsync.consensus.log;

import io.epochsync.consensus.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** Reads a write-ahead log that is not open, and changes no file. Methods block. */
public final class LogInspection {
  private LogInspection() {}

  public static boolean hasSegments(Disk disk) throws IOException {
    return !SegmentFiles.listSegments(disk).isEmpty();
  }

  /** Returns a node other than {@code localNode} of which the log has a replica. */
  public static OptionalInt findOtherOwner(Disk disk, int localNode) throws IOException {
    // Each segment repeats the state of every group.
    for (int segment : SegmentFiles.listSegments(disk).reversed()) {
      Map<Integer, LogRecord.GroupState> states = readStates(disk, segment);
      if (!states.isEmpty()) {
        return states.values().stream()
            .filter(state -> !state.isDeleted())
            .mapToInt(state -> state.member().node())
            .filter(node -> node != localNode)
            .findFirst();
      }
    }
    return OptionalInt.empty();
  }

  private static Map<Integer, LogRecord.GroupState> readStates(Disk disk, int segment)
      throws IOException {
    ByteBuffer content;
    try (Disk.File file = disk.openFile(SegmentFiles.getName(segment))) {
      content = ByteBuffer.wrap(file.read(0, Math.toIntExact(file.getSize())));
    }
    Map<Integer, LogRecord.GroupState> states = new TreeMap<>();
    List<SegmentFormat.StoredRecord> batch = SegmentFormat.readBatch(content, segment, 0);
    while (!batch.isEmpty()) {
      for (SegmentFormat.StoredRecord stored : batch) {
        if (stored.content() instanceof LogRecord.GroupState state) {
          states.put(state.group(), state);
        }
      }
      batch =
          SegmentFormat.readBatch(
              content, segment, batch.getLast().offset() + batch.getLast().length());
    }
    return states;
  }
}
