package io.epochsync.core.directory;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fenced purges of one patient directory, and their stages. An erased purge is only a stored
 * row, which workers read. The rules use paged indexes, whose lookups can miss; see {@link
 * PagedMap}. Owned by the state thread.
 */
public final class PurgeLedger {
  private static final RecordCodec<Purge> CODEC = RecordCodec.of(Purge.class);
  private static final RecordCodec<Key> KEY_CODEC = RecordCodec.of(Key.class);
  private static final RecordCodec<Head> HEAD_CODEC = RecordCodec.of(Head.class);
  private static final RecordCodec<OldDisks> OLD_DISKS_CODEC = RecordCodec.of(OldDisks.class);

  /** The memory of a record ID until a checkpoint has stored its purge. */
  private static final int BUFFERED_BYTES_PER_RECORD = 100;

  /** The ID itself, its two lists in the purge's row, and its audit event. */
  private static final int COPIES_PER_RECORD = 4;

  public final AttachmentDeletions attachments;

  private final CachedStore store;
  private final Map<String, PagedMap<Key, RowValue<Key>>> indexesByName = new HashMap<>();
  private final PagedMap<Key, RowValue<Key>> idIndex;
  private final PagedMap<Key, RowValue<Key>> timeIndex;
  private final PagedMap<Key, RowValue<Key>> missingRecordIndex;

  /**
   * The restored purges of this directory's patients whose IDs name other partitions, by request
   * hash.
   */
  private final PagedMap<Key, RowValue<Key>> aliasIndex;

  private final NavigableMap<Long, Purge> unerasedBySequence = new TreeMap<>();

  /** For each purge whose row is missing or outdated, work that returns its current state. */
  private final Map<String, Function<Store, Purge>> unstoredById = new HashMap<>();

  /** Those of them whose rows are in the atomic batch, which follows the early steps. */
  private final Set<String> atomicIds = new HashSet<>();

  private long purgeCount;
  private List<Integer> oldDiskNodes = List.of();
  private List<Exemption> exemptions = List.of();

  private record Key(String text) {
    RowValue<Key> toValue() {
      return new RowValue<>(text, this);
    }
  }

  private record Head(long purgeCount) {}

  private record OldDisks(List<Integer> nodes, @Nullable List<Exemption> exemptions) {}

  /**
   * A node that has not recorded the sweeps after {@code purgeCounts}, none of which concerned it.
   */
  public record Exemption(int node, List<Long> purgeCounts) {}

  PurgeLedger(CachedStore store) {
    this.store = store;
    idIndex = createIndex("id");
    timeIndex = createIndex("time");
    missingRecordIndex = createIndex("missing");
    aliasIndex = createIndex("alias");
    attachments = new AttachmentDeletions(store);
  }

  public long getPurgeCount() {
    return purgeCount;
  }

  /** Returns the nodes whose old disks have brought erased data back. Partition 0 stores them. */
  public List<Integer> getOldDiskNodes() {
    return oldDiskNodes;
  }

  public void setOldDiskNodes(List<Integer> nodes) {
    oldDiskNodes = List.copyOf(nodes);
    saveOldDisks();
  }

  /** Partition 0 stores them. */
  public List<Exemption> getExemptions() {
    return exemptions;
  }

  public void setExemptions(List<Exemption> newExemptions) {
    exemptions = List.copyOf(newExemptions);
    saveOldDisks();
  }

  private void saveOldDisks() {
    store
        .changes
        .getNextCheckpoint()
        .putRow(
            Table.OLD_DISKS.getPrefix(),
            OLD_DISKS_CODEC,
            new OldDisks(oldDiskNodes, exemptions.isEmpty() ? null : exemptions));
  }

  /** Returns the purges that are not erased yet, oldest first, without their record IDs. */
  public Collection<Purge> getUnerasedPurges() {
    return Collections.unmodifiableCollection(unerasedBySequence.values());
  }

  /** Returns the IDs that follow a position, in descending order of time and then ID. */
  public Stream<String> streamIdsAfter(long fencedAtMillis, String id) {
    int timeLength = formatTimeKey(0, "").length();
    return timeIndex
        .streamValuesAfter(formatTimeKey(fencedAtMillis, id))
        .map(value -> invertOrder(value.getKey().substring(timeLength)));
  }

  /** Returns work for any thread that reads those of {@code ids} that exist, as it advances. */
  public Function<Store, Stream<Purge>> createReader(List<String> ids) {
    Map<String, Function<Store, Purge>> unstored = new HashMap<>();
    ids.stream()
        .filter(unstoredById::containsKey)
        .forEach(id -> unstored.put(id, unstoredById.get(id)));
    return source ->
        ids.stream()
            .map(
                id ->
                    unstored.containsKey(id)
                        ? unstored.get(id).apply(source)
                        : readPurge(source, id))
            .filter(Objects::nonNull);
  }

  /**
   * Returns work for any thread that adds the missing records to the retained {@code result} of a
   * purge. The work returns empty if the store lacks the purge.
   */
  public Function<Store, Optional<AccessResult>> createResultReader(AccessResult result) {
    return createReader(List.of(requireNonNull(result.outcome().purge())))
        .andThen(
            purges ->
                purges
                    .findFirst()
                    .map(purge -> result.withMissingRecords(purge.listMissingRecords())));
  }

  /** Moves those of the first {@code count} purges that are not erased to {@code stage}. */
  public void advancePurges(long count, Purge.Stage stage, long timeMillis) {
    for (Purge purge : List.copyOf(unerasedBySequence.headMap(count).values())) {
      Function<Store, Purge> previous =
          unstoredById.getOrDefault(
              purge.id(), source -> requireNonNull(readPurge(source, purge.id())));
      savePurge(
          purge.advanceTo(stage, timeMillis),
          previous.andThen(whole -> whole.advanceTo(stage, timeMillis)));
    }
  }

  /** Adds a purge of a backup, unless it is known. This cluster has never had its data. */
  public void restorePurge(Purge purge, long timeMillis) {
    if (!containsPurge(purge.id())) {
      indexPurge(purge.restoreAt(purgeCount, timeMillis));
    }
  }

  /** Looks up what {@link #restorePurge} will read. */
  public void prefetchRestore(Prefetch prefetch, Purge purge) {
    store.attempt(prefetch, () -> containsPurge(purge.id()));
    store.attempt(
        prefetch, () -> timeIndex.find(formatTimeKey(purge.fencedAtMillis(), purge.id())));
    for (String record : purge.listMissingRecords()) {
      store.attempt(prefetch, () -> wasMissing(purge.patient(), record));
    }
  }

  /** Makes {@link #findOriginalId} return {@code id}. */
  public void restoreAlias(String id, String patient, List<String> missingRecords) {
    aliasIndex.put(new Key(formatAliasPrefix(id) + id).toValue());
    for (String record : missingRecords) {
      missingRecordIndex.put(new Key(formatRecordKey(patient, record)).toValue());
    }
  }

  /** Looks up what {@link #restoreAlias} will read. */
  public void prefetchAlias(
      Prefetch prefetch, String id, String patient, List<String> missingRecords) {
    store.attempt(prefetch, () -> aliasIndex.find(formatAliasPrefix(id) + id));
    missingRecords.forEach(record -> store.attempt(prefetch, () -> wasMissing(patient, record)));
  }

  /**
   * Returns the ID that the request of {@code id} had before a restore into other partitions, or
   * null.
   */
  public @Nullable String findOriginalId(String id) {
    String prefix = formatAliasPrefix(id);
    Iterator<RowValue<Key>> aliases = aliasIndex.streamValuesAfter(prefix).iterator();
    String key = aliases.hasNext() ? aliases.next().getKey() : "";
    return key.startsWith(prefix) && !containsPurge(id) ? key.substring(prefix.length()) : null;
  }

  void load(Store source) {
    PagedMap.loadBoundaries(
        source,
        Table.PURGE,
        name ->
            name.equals(AttachmentDeletions.INDEX_NAME)
                ? attachments.steps
                : requireNonNull(indexesByName.get(name)));
    Table.PURGE_HEAD.loadRows(source, HEAD_CODEC, head -> purgeCount = head.purgeCount);
    Table.OLD_DISKS.loadRows(
        source,
        OLD_DISKS_CODEC,
        disks -> {
          oldDiskNodes = disks.nodes;
          exemptions = Objects.requireNonNullElse(disks.exemptions, List.of());
        });
    Table.UNERASED_PURGE.loadRows(
        source,
        KEY_CODEC,
        id -> {
          Purge purge = requireNonNull(readPurge(source, id.text));
          unerasedBySequence.put(purge.sequence(), purge.withoutRecords());
        });
    if (purgeCount == 0) {
      // Store format 1 has the purges without indexes.
      Table.PURGE.loadRows(source, CODEC, this::indexPurge);
    }
  }

  boolean containsPurge(String id) {
    return idIndex.find(id) != null;
  }

  /** Looks up what starting and finishing {@code operation} will read. */
  void prefetchPurge(Prefetch prefetch, String patient, AccessOperation.PurgePatient operation) {
    store.attempt(prefetch, () -> containsPurge(operation.purge()));
    store.attempt(prefetch, () -> timeIndex.find(""));
    for (String record : operation.records()) {
      store.attempt(prefetch, () -> wasMissing(patient, record));
    }
  }

  /** Returns those of {@code records} that the running purge or an earlier one found missing. */
  List<String> listMissingRecords(DirectoryEntry entry, List<String> records) {
    Set<String> current =
        entry.findings == null ? Set.of() : new HashSet<>(entry.findings.missingRecords());
    return records.stream()
        .filter(record -> current.contains(record) || wasMissing(entry.target.id(), record))
        .toList();
  }

  Purge addPurge(
      DirectoryEntry entry, String actor, AccessOperation.PurgePatient operation, long timeMillis) {
    PatientEntry patient = requireNonNull(entry.patient);
    Purge purge =
        new Purge(
            operation.purge(),
            purgeCount,
            entry.target.id(),
            operation.records(),
            actor,
            operation.reference(),
            timeMillis,
            patient.getCurrentAndFormerTeams(),
            Purge.Stage.FENCED,
            0,
            listMissingRecords(entry, operation.records()));
    indexPurge(purge);
    return purge;
  }

  private void indexPurge(Purge purge) {
    atomicIds.add(purge.id());
    savePurge(purge.withoutRecords(), _ -> purge);
    for (String record : purge.records()) {
      store.changes.addBufferedBytes(
          BUFFERED_BYTES_PER_RECORD + COPIES_PER_RECORD * record.length());
    }
    idIndex.add(new Key(purge.id()).toValue());
    timeIndex.add(new Key(formatTimeKey(purge.fencedAtMillis(), purge.id())).toValue());
    for (String record : purge.listMissingRecords()) {
      missingRecordIndex.put(new Key(formatRecordKey(purge.patient(), record)).toValue());
    }
    store
        .changes
        .getNextCheckpoint()
        .putRow(Table.PURGE_HEAD.getPrefix(), HEAD_CODEC, new Head(++purgeCount));
  }

  /**
   * {@code reader} returns {@code purge} with its record IDs. A sweep rewrites the rows of all
   * purges, so the new stage of a stored one is an early step.
   */
  private void savePurge(Purge purge, Function<Store, Purge> reader) {
    Checkpoint checkpoint = store.changes.getNextCheckpoint();
    unstoredById.put(purge.id(), reader);
    BiConsumer<Store, RowBatch> step =
        (source, batch) ->
            batch.put(Table.PURGE.createKey(purge.id()), CODEC.encode(reader.apply(source)));
    if (atomicIds.contains(purge.id())) {
      checkpoint.addStep(step);
    } else {
      checkpoint.addEarlyStep(step);
    }
    checkpoint.addCompletion(
        () -> {
          if (unstoredById.remove(purge.id(), reader)) {
            atomicIds.remove(purge.id());
          }
        });
    byte[] unerasedKey = Table.UNERASED_PURGE.createKey(purge.sequence());
    if (purge.stage() == Purge.Stage.ERASED) {
      unerasedBySequence.remove(purge.sequence());
      checkpoint.deleteRow(unerasedKey);
    } else {
      unerasedBySequence.put(purge.sequence(), purge);
      checkpoint.putRow(unerasedKey, KEY_CODEC, new Key(purge.id()));
    }
  }

  private static String formatAliasPrefix(String id) {
    return id.substring(id.indexOf('-') + 1) + " ";
  }

  private boolean wasMissing(String patient, String record) {
    return missingRecordIndex.find(formatRecordKey(patient, record)) != null;
  }

  private PagedMap<Key, RowValue<Key>> createIndex(String name) {
    return indexesByName.computeIfAbsent(
        name, _ -> new PagedMap<>(store, Table.PURGE, name, KEY_CODEC, Key::toValue, _ -> {}));
  }

  private static @Nullable Purge readPurge(Store source, String id) {
    byte[] row = source.get(Table.PURGE.createKey(id));
    return row == null ? null : CODEC.decode(row);
  }

  private static String formatRecordKey(String patient, String record) {
    return patient + " " + record;
  }

  private static String formatTimeKey(long fencedAtMillis, String id) {
    return PagedMap.formatKey(Long.MAX_VALUE - fencedAtMillis) + invertOrder(id);
  }

  /** Reverses the order of ASCII strings of equal length. It is its own inverse. */
  private static String invertOrder(String text) {
    StringBuilder inverted = new StringBuilder();
    text.chars().forEach(character -> inverted.append((char) (character ^ 0x7f)));
    return inverted.toString();
  }
}
