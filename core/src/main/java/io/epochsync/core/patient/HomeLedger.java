package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The key outcomes and held writes, which only a patient's home keeps. Not thread-safe. */
public final class HomeLedger {
  private static final RecordCodec<HeldMutation> HELD_CODEC = RecordCodec.of(HeldMutation.class);

  private final KeyTable keys = new KeyTable();
  private final Map<String, HeldMutation> heldMutations = new TreeMap<>();

  /** The patient version before the first write above feature level 1. */
  long lastInitialVersion = Integer.MAX_VALUE;

  /** Purged records that keys and held writes still name. One pass erases all before a read. */
  private final Set<String> unerasedRecords = new HashSet<>();

  private final Set<Long> unerasedRecordHashes = new HashSet<>();

  /**
   * A held write and its operations.
   *
   * @param baseVersion the version after which changes conflict with its release. Feature level 1
   *     did not store it, so it is 0 for a write that was held then.
   * @param refusedCallIds the latest calls whose release of it was refused
   */
  public record HeldMutation(
      HeldWrite write, Operations operations, long baseVersion, List<Long> refusedCallIds) {
    private static final int MAX_REFUSED_CALLS = 64;

    HeldMutation addRefusal(long callId) {
      List<Long> kept =
          refusedCallIds.subList(
              refusedCallIds.size() < MAX_REFUSED_CALLS ? 0 : 1, refusedCallIds.size());
      return new HeldMutation(write, operations, baseVersion, Lists.append(kept, callId));
    }
  }

  public @Nullable HeldMutation findHeldMutation(String key) {
    erasePurgedRecords();
    return heldMutations.get(key);
  }

  public List<HeldWrite> listHeldWrites() {
    return getHeldMutations().stream().map(HeldMutation::write).toList();
  }

  /** Returns the hashes of the records that current and former held writes name. */
  public Set<Long> collectHeldRecordHashes(Hashes hashes) {
    Set<Long> recordHashes = new HashSet<>();
    for (KeyOutcome outcome : getKeyTable().getHeldOutcomes()) {
      Arrays.stream(outcome.recordHashes()).forEach(recordHashes::add);
    }
    // The purge of one record erases all record hashes of an outcome.
    for (HeldMutation held : getHeldMutations()) {
      for (OperationScanner scanner = held.operations.scan(); scanner.nextOperation(); ) {
        recordHashes.add(HashedOperations.hashRecord(hashes, held.operations, scanner));
      }
    }
    return recordHashes;
  }

  KeyTable getKeyTable() {
    erasePurgedRecords();
    return keys;
  }

  /** Returns the held mutations in key order. */
  Collection<HeldMutation> getHeldMutations() {
    erasePurgedRecords();
    return heldMutations.values();
  }

  void addHeldMutation(HeldMutation held) {
    heldMutations.put(held.write.key(), held);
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

  void read(ByteReader reader, boolean includesHeldMutations) {
    lastInitialVersion = reader.readVarint();
    keys.read(new CompactReader(reader));
    if (includesHeldMutations) {
      reader.readList(HELD_CODEC::read).forEach(this::addHeldMutation);
    }
  }

  void write(ByteWriter writer) {
    getKeyTable().write(new CompactWriter(writer.writeVarint(lastInitialVersion)));
    writer.writeList(getHeldMutations(), HELD_CODEC::write);
  }

  /** Records the key and the held write of {@code entry}. */
  void recordEntry(JournalEntry entry, long previousVersion, Hashes hashes) {
    if (entry.timeMillis() != 0) {
      lastInitialVersion = Math.min(lastInitialVersion, previousVersion);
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
                List.of()));
      }
      case RELEASED -> resolveHeldWrite(entry, null);
      case DISCARDED -> resolveHeldWrite(entry, MutationResult.Reason.DISCARDED);
      case RECORD_PURGED -> {
        unerasedRecords.add(entry.key());
        unerasedRecordHashes.add(hashes.hashText(entry.key()));
      }
      case RELEASE_REFUSED ->
          heldMutations.computeIfPresent(
              entry.key(), (_, held) -> held.addRefusal(entry.authorHash()));
      case MIRRORED -> {}
    }
  }

  private void resolveHeldWrite(JournalEntry entry, MutationResult.@Nullable Reason refusal) {
    heldMutations.remove(entry.key());
    keys.resolveKey(entry.key(), refusal, entry.version());
  }

  private void erasePurgedRecords() {
    if (!unerasedRecordHashes.isEmpty()) {
      keys.eraseHashes(unerasedRecordHashes);
      heldMutations.replaceAll(
          (_, held) ->
              new HeldMutation(
                  held.write,
                  held.operations.excludeRecords(unerasedRecords),
                  held.baseVersion,
                  held.refusedCallIds));
      heldMutations.values().removeIf(held -> held.operations.isEmpty());
      unerasedRecords.clear();
      unerasedRecordHashes.clear();
    }
  }
}
