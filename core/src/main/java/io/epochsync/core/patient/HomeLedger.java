package io.epochsync.core.patient;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The key outcomes, the held and discarded writes and the commit log, which only a patient's home
 * keeps. Not thread-safe.
 */
public final class HomeLedger {
  private final KeyTable keys = new KeyTable();
  private final Map<String, HeldMutation> heldMutations = new TreeMap<>();
  final HeldPages pages = new HeldPages();
  private final CommitLog commits = new CommitLog();
  private final Map<Long, Long> restoredVersions = new TreeMap<>();

  /** Built when a write needs it. */
  private @Nullable HeldFrontier frontier;

  /** The patient version before the first write above feature level 1. */
  long lastInitialVersion = Integer.MAX_VALUE;

  /** Purged records that keys and held writes still name. One pass erases all before a read. */
  private final Set<String> unerasedRecords = new HashSet<>();

  private final Set<Long> unerasedRecordHashes = new HashSet<>();

  public CommitLog getCommits() {
    return commits;
  }

  /** Returns, by the ID of each logical restore, the last version that has survived it. */
  public Map<Long, Long> getRestoredVersions() {
    return Collections.unmodifiableMap(restoredVersions);
  }

  /** Records that the restore {@code restoreId} has kept the versions up to {@code version}. */
  public void recordRestore(long restoreId, long version) {
    restoredVersions.replaceAll((_, earlier) -> Math.min(earlier, version));
    restoredVersions.put(restoreId, version);
  }

  /**
   * Records that the held write {@code key} has the {@code operations} of its release, whose
   * creates may be updates in its repeat.
   */
  public void acceptUpdates(String key, Operations operations, Hashes hashes) {
    getKeyTable().setContentHash(key, KeyOutcome.hashAsCreations(operations, hashes));
  }

  /** Returns the keys on which a mutation of {@code author} without {@code after} depends. */
  public Set<String> findImplicitDependencies(Author author, Operations operations) {
    Collection<HeldMutation> writes = getHeldMutations();
    frontier = frontier == null ? new HeldFrontier(writes) : frontier;
    return frontier.findKeys(author, operations);
  }

  /** Returns the held or discarded write {@code key}, or null. */
  public @Nullable HeldMutation findHeldMutation(String key) {
    erasePurgedRecords();
    return heldMutations.get(key);
  }

  /** Returns the held and discarded writes in the order of their arrival. */
  public List<HeldWrite> listHeldWrites() {
    return getHeldMutations().stream()
        .map(HeldMutation::write)
        .sorted(HeldWrite.ARRIVAL_ORDER)
        .toList();
  }

  /** Returns the number of sources and guards of all held writes. */
  public long countDependencies() {
    return getHeldMutations().stream()
        .map(HeldMutation::basis)
        .mapToLong(basis -> basis == null ? 0 : basis.sources().size() + basis.guards().size())
        .sum();
  }

  /** Returns the hashes of the records that current and former held writes name. */
  public Set<Long> collectHeldRecordHashes(Hashes hashes) {
    Set<Long> recordHashes = new HashSet<>();
    for (KeyOutcome outcome : getKeyTable().getHeldOutcomes()) {
      Arrays.stream(outcome.recordHashes()).forEach(recordHashes::add);
    }
    // The purge of one record erases all record hashes of an outcome.
    for (HeldMutation held : getHeldMutations()) {
      for (OperationScanner scanner = held.operations().scan(); scanner.nextOperation(); ) {
        recordHashes.add(HashedOperations.hashRecord(hashes, held.operations(), scanner));
      }
    }
    return recordHashes;
  }

  KeyTable getKeyTable() {
    erasePurgedRecords();
    return keys;
  }

  /** Returns the held and discarded mutations in key order. */
  public Collection<HeldMutation> getHeldMutations() {
    erasePurgedRecords();
    return heldMutations.values();
  }

  void addHeldMutation(HeldMutation held) {
    Basis basis = held.basis();
    heldMutations.put(
        held.write().key(), basis == null ? held : held.withBasis(basis.createCompactCopy()));
    if (frontier != null) {
      frontier.addWrites(List.of(held));
    }
  }

  /** Returns the author's hash if {@code key} was ever held, also after its purge, or else null. */
  public @Nullable Long findHeldAuthorHash(String key) {
    KeyOutcome outcome = findOutcome(PackedKey.of(key), Long.MAX_VALUE);
    return outcome == null ? null : outcome.authorHash();
  }

  /** See {@link KeyTable#findOutcome}. A held write that purges have emptied is {@code PURGED}. */
  @Nullable KeyOutcome findOutcome(PackedKey key, long initialHorizonMillis) {
    KeyOutcome outcome = getKeyTable().findOutcome(key, initialHorizonMillis);
    return outcome != null
            && outcome.refusal() != null
            && outcome.refusal().getStatus() == MutationResult.Status.HELD
            && !heldMutations.containsKey(key.toString())
        ? outcome.resolve(MutationResult.Reason.PURGED, outcome.version())
        : outcome;
  }

  /** An image of feature level 2 has {@code isLegacy}. An index needs only the keys. */
  void read(ByteReader reader, boolean isLegacy, PatientImage.Scope scope) {
    lastInitialVersion = reader.readVarint();
    keys.read(new CompactReader(reader));
    if (!scope.hasValues()) {
      return;
    }
    if (isLegacy) {
      reader.readList(HeldMutation::readLegacy).forEach(this::addHeldMutation);
    } else {
      for (int count = reader.readCount(); count > 0; count--) {
        HeldMutation held = HeldMutation.CODEC.read(reader);
        Basis basis = held.basis();
        addHeldMutation(
            basis != null && scope == PatientImage.Scope.RECORDS_AND_WRITES
                ? held.withBasis(
                    new Basis(List.of(), false, false, Basis.Policies.NONE, basis.guards()))
                : held);
      }
      commits.read(reader);
      for (int count = reader.readCount(); count > 0; count--) {
        restoredVersions.put(reader.readVarint(), reader.readVarint());
      }
    }
  }

  /** See {@link HeldPages#foldPages}. */
  void foldHeldWrites(ContentPage.RowReader rows, PageChanges changes) {
    erasePurgedRecords();
    pages.foldPages(heldMutations, rows, changes);
  }

  void write(ByteWriter writer) {
    getKeyTable().write(new CompactWriter(writer.writeVarint(lastInitialVersion)));
    commits.write(writer.writeList(getHeldMutations(), HeldMutation.CODEC::write));
    writer.writeList(
        restoredVersions.entrySet(),
        (entry, output) -> output.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
    if (!pages.isEmpty()) {
      pages.write(writer);
    }
  }

  /** Records the key and the held write of {@code entry}. */
  void recordEntry(JournalEntry entry, long previousVersion, Hashes hashes) {
    if (entry.timeMillis() != 0 && entry.kind() != JournalEntry.Kind.RECORD_PURGED) {
      lastInitialVersion = Math.min(lastInitialVersion, previousVersion);
    }
    if (entry.version() > previousVersion) {
      commits.addCommit(entry);
    }
    switch (entry.kind()) {
      case APPLIED -> getKeyTable().addOutcome(KeyOutcome.of(entry, hashes));
      case HELD -> {
        getKeyTable().addOutcome(KeyOutcome.of(entry, hashes));
        addHeldMutation(
            new HeldMutation(
                Objects.requireNonNull(entry.held()),
                entry.operations(),
                entry.baseVersion(),
                List.of(),
                entry.basis(),
                null));
      }
      case RELEASED -> resolveHeldWrite(entry, null);
      case DISCARDED -> resolveHeldWrite(entry, MutationResult.Reason.DISCARDED);
      case RECORD_PURGED -> recordPurge(entry.key(), hashes);
      case RELEASE_REFUSED ->
          heldMutations.computeIfPresent(
              entry.key(), (_, held) -> held.addRefusal(entry.authorHash()));
      case MIRRORED -> {}
    }
  }

  private void resolveHeldWrite(JournalEntry entry, MutationResult.@Nullable Reason refusal) {
    boolean staysReadable = refusal != null && entry.timeMillis() != 0;
    heldMutations.computeIfPresent(
        entry.key(),
        (_, held) -> staysReadable ? held.markDiscarded(entry.user(), entry.timeMillis()) : null);
    keys.resolveKey(entry.key(), refusal, entry.version());
    frontier = null;
  }

  private void recordPurge(String purgedId, Hashes hashes) {
    String key = HeldWrite.findPurgedKey(purgedId);
    if (key == null) {
      unerasedRecords.add(purgedId);
      unerasedRecordHashes.add(hashes.hashText(purgedId));
    } else {
      heldMutations.remove(key);
      keys.eraseContentHash(key);
    }
  }

  private void erasePurgedRecords() {
    if (!unerasedRecordHashes.isEmpty()) {
      keys.eraseHashes(unerasedRecordHashes);
      heldMutations.replaceAll(
          (key, held) -> {
            Operations remaining = held.operations().excludeRecords(unerasedRecords);
            if (remaining.getByteCount() != held.operations().getByteCount()) {
              pages.recordPurge(key);
            }
            return held.withOperations(remaining);
          });
      heldMutations.values().removeIf(held -> held.operations().isEmpty());
      frontier = null;
      unerasedRecords.clear();
      unerasedRecordHashes.clear();
    }
  }
}
