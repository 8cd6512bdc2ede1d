package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Moves the own writes at the top of a base into {@code after}. The server can then check the write
 * after a restore that has lost only those, because they are replayed before it.
 */
final class BaseLowering {
  /** Keeps the replay of a patient linear in the number of its writes. */
  private static final int MAX_MOVED_WRITES = 256;

  private final DependencyTracker tracker;
  private final Map<Long, LocalWrite> ownWritesByVersion = new HashMap<>();

  BaseLowering(DependencyTracker tracker) {
    this.tracker = tracker;
  }

  /** Returns {@code write} with its lowest base. Pass it one patient's writes in queue order. */
  LocalWrite lowerBase(LocalWrite write) {
    LocalWrite lowered = moveOwnWrites(write);
    MutationResult result = write.result();
    if (result != null
        && write.replay().ownsVersion()
        && !write.mutation().operations().isEmpty()) {
      ownWritesByVersion.put(result.version(), lowered);
    }
    return lowered;
  }

  private LocalWrite moveOwnWrites(LocalWrite write) {
    Mutation mutation = write.mutation();
    List<Dependency> after = mutation.after();
    long base = mutation.baseVersion();
    while (ownWritesByVersion.containsKey(base)
        && mutation.baseVersion() - base < MAX_MOVED_WRITES) {
      base--;
    }
    if (after == null || write.replay().isBaseFinal() || base == mutation.baseVersion()) {
      return write;
    }
    Map<String, RecordWrites> movedByRecord = new HashMap<>();
    for (long version = base + 1; version <= mutation.baseVersion(); version++) {
      Mutation moved = Objects.requireNonNull(ownWritesByVersion.get(version)).mutation();
      for (OperationScanner scanner = moved.operations().scan(); scanner.nextOperation(); ) {
        RecordWrites writes =
            movedByRecord.computeIfAbsent(scanner.getRecord(), unused -> new RecordWrites());
        writes.addHead(moved);
        writes.addSources(moved.key(), scanner);
      }
    }
    ViewVersion form =
        new ViewVersion(mutation.patient(), base, null, null, Long.MAX_VALUE, movedByRecord);
    LocalWrite lowered =
        write.withBase(
            base, mergeEntries(tracker.computeAfter(form, mutation.operations().decode()), after));
    return lowered.mutation().estimateBytes() > Limits.MAX_MUTATION_BYTES ? write : lowered;
  }

  /** What {@code later} supplied, or deleted, did not come from {@code earlier}. */
  private static List<Dependency> mergeEntries(List<Dependency> earlier, List<Dependency> later) {
    Set<Dependency.RecordField> fields = new HashSet<>();
    Set<String> deletions = new HashSet<>();
    for (Dependency entry : later) {
      fields.addAll(entry.fields());
      deletions.addAll(entry.deletions());
    }
    Map<String, Dependency> entries = new TreeMap<>();
    later.forEach(entry -> entries.put(entry.key(), entry));
    for (Dependency entry : earlier) {
      entry
          .fields()
          .removeIf(field -> fields.contains(field) || deletions.contains(field.record()));
      entry.deletions().removeAll(deletions);
      entries.putIfAbsent(entry.key(), entry);
    }
    return new ArrayList<>(entries.values());
  }
}
