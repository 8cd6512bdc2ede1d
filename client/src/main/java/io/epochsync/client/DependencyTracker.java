package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Dependency.RecordField;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.OperationScanner;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@code after} of an edit: the writes that its form showed when it was opened, and
 * those that were saved since. It remembers saves and acknowledgements in memory, because the store
 * deletes a write once a page includes it or the application dismisses it.
 */
final class DependencyTracker {
  /** The number of records, and of acknowledgements, that are remembered. */
  static final int CAPACITY = 20_000;

  private record RecordId(String patient, String record) {}

  private record Acknowledgement(String patient, long version) {}

  private final Map<RecordId, RecordWrites> savesByRecord =
      new LruMap<>(CAPACITY, this::forgetSaves);
  private final Map<String, Acknowledgement> acknowledgementsByKey = new LruMap<>(CAPACITY);

  /** Every save with a later key timestamp is in {@link #savesByRecord}. */
  private long completeSinceKeyMillis;

  private long lastReplayKeyMillis;

  private final ConflictRules rules;

  DependencyTracker(long lastKeyMillis, ConflictRules rules) {
    this.rules = rules;
    completeSinceKeyMillis = lastKeyMillis;
  }

  /** Returns whether every save since the form of {@code base} was opened is remembered. */
  boolean knowsSavesSince(ViewVersion base) {
    return base.lastKeyMillis >= completeSinceKeyMillis;
  }

  void recordSave(Mutation mutation) {
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      RecordWrites saves =
          savesByRecord.computeIfAbsent(
              new RecordId(mutation.patient(), scanner.getRecord()), unused -> new RecordWrites());
      saves.addHead(mutation);
      // A write that the base includes is applied, so a dependency on it would add nothing.
      saves.heads.removeIf(
          key -> {
            long version = getVersion(key);
            return version != Dependency.UNACKNOWLEDGED && version <= mutation.baseVersion();
          });
      saves.addSources(mutation.key(), scanner);
    }
  }

  /** Remembers the version of {@code write} if it is applied. */
  void recordResult(LocalWrite write) {
    MutationResult result = write.result();
    if (result != null && result.status() == MutationResult.Status.APPLIED) {
      acknowledgementsByKey.put(
          write.mutation().key(),
          new Acknowledgement(write.mutation().patient(), result.version()));
    }
  }

  /** Forgets the versions of writes to {@code patients}, which a restore may have lost. */
  void recordReplay(Set<String> patients, long keyMillis) {
    lastReplayKeyMillis = keyMillis;
    acknowledgementsByKey.values().removeIf(entry -> patients.contains(entry.patient()));
  }

  /** Returns whether the form of {@code base} was opened before the last replay. */
  boolean precedesReplay(ViewVersion base) {
    return base.lastKeyMillis < lastReplayKeyMillis;
  }

  /** Returns the entries in the order of their keys. */
  List<Dependency> computeAfter(ViewVersion base, List<Operation> operations) {
    Map<String, List<Operation>> operationsByRecord = new LinkedHashMap<>();
    for (Operation operation : operations) {
      operationsByRecord
          .computeIfAbsent(operation.record(), unused -> new ArrayList<>())
          .add(operation);
    }
    Map<String, Dependency> entries = new TreeMap<>();
    operationsByRecord.forEach(
        (record, recordOperations) -> addEntries(base, record, recordOperations, entries));
    return new ArrayList<>(entries.values());
  }

  private void addEntries(
      ViewVersion base,
      String record,
      List<Operation> operations,
      Map<String, Dependency> entries) {
    RecordWrites shown = base.shownWritesByRecord.getOrDefault(record, new RecordWrites());
    RecordWrites saved =
        savesByRecord.getOrDefault(new RecordId(base.patient, record), new RecordWrites());
    Set<String> heads = new HashSet<>(shown.heads);
    saved.heads.stream().filter(key -> isSavedSince(base, key)).forEach(heads::add);
    heads.forEach(key -> getOrAddEntry(key, entries));

    boolean isDeletedSince = isSavedSince(base, saved.deletionSource);
    String deletionSource = isDeletedSince ? saved.deletionSource : shown.deletionSource;
    if (deletionSource != null) {
      getOrAddEntry(deletionSource, entries).deletions().add(record);
    }

    Set<String> fields = new TreeSet<>();
    for (Operation operation : operations) {
      operation.set().forEach(field -> fields.add(field.name()));
      fields.addAll(operation.unset());
      if (operation.kind() == Operation.Kind.DELETE || rules.isWholeRecord(record)) {
        fields.addAll(shown.fieldSources.keySet());
        fields.addAll(saved.fieldSources.keySet());
      }
    }
    for (String field : fields) {
      String source = saved.fieldSources.get(field);
      if (!isSavedSince(base, source)) {
        source = isDeletedSince ? null : shown.fieldSources.get(field);
      }
      if (source != null) {
        getOrAddEntry(source, entries).fields().add(new RecordField(record, field));
      }
    }
  }

  private Dependency getOrAddEntry(String key, Map<String, Dependency> entries) {
    return entries.computeIfAbsent(
        key, unused -> new Dependency(key, getVersion(key), new ArrayList<>(), new ArrayList<>()));
  }

  /** Returns the version of the write with {@code key}, or {@link Dependency#UNACKNOWLEDGED}. */
  long getVersion(String key) {
    Acknowledgement acknowledgement = acknowledgementsByKey.get(key);
    return acknowledgement == null ? Dependency.UNACKNOWLEDGED : acknowledgement.version();
  }

  /** The newest save of a record is one of its heads. */
  private void forgetSaves(RecordWrites saves) {
    for (String key : saves.heads) {
      completeSinceKeyMillis = Math.max(completeSinceKeyMillis, MutationFactory.getKeyMillis(key));
    }
  }

  private static boolean isSavedSince(ViewVersion base, @Nullable String key) {
    return key != null && MutationFactory.getKeyMillis(key) > base.lastKeyMillis;
  }
}
