package io.epochsync.core.team;

import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The epoch of the last removal of each patient and record of one team. The state thread, which
 * owns it, only writes its rows; workers read them.
 */
public final class RemovalIndex {
  private static final String WHOLE_PATIENT = "";

  /** The memory of a removal and of its checkpoint steps. */
  private static final int BUFFERED_BYTES_PER_REMOVAL = 400;

  /** The rows that have the record ID of a removal. */
  private static final int ROWS_PER_REMOVAL = 3;

  private final String team;
  private final ChangeTracker changes;
  private final Store rows;
  private final Deque<Removal> unstoredRemovals = new ArrayDeque<>(0);

  RemovalIndex(String team, CachedStore store) {
    this.team = team;
    changes = store.changes;
    rows = store.getRows();
  }

  /**
   * Returns work for any thread that finds the epoch by which the team had removed all of {@code
   * records}, or the whole patient if the list is empty. The result is 0 if there is no removal.
   */
  public Function<Store, Long> createEpochSearch(String patient, List<String> records) {
    List<Removal> unstored = List.copyOf(unstoredRemovals);
    return store -> {
      Map<String, Long> unstoredEpochs = new HashMap<>();
      unstored.stream()
          .filter(removal -> removal.patient().equals(patient))
          .forEach(removal -> unstoredEpochs.put(getRecordKey(removal), removal.epoch()));
      ToLongFunction<String> findEpoch =
          record ->
              Objects.requireNonNullElseGet(
                  unstoredEpochs.get(record), () -> readEpoch(store, patient, record));
      long evictionEpoch = findEpoch.applyAsLong(WHOLE_PATIENT);
      // A purged record never returns, so later evictions lack it.
      return records.stream()
          .mapToLong(findEpoch)
          .map(epoch -> epoch == 0 ? evictionEpoch : epoch)
          .max()
          .orElse(evictionEpoch);
    };
  }

  /** Returns work for any thread that reads a patient's purged records, and maybe later ones. */
  Function<String, Set<String>> capturePurgedRecords() {
    List<Removal> unstored = List.copyOf(unstoredRemovals);
    return patient -> {
      Set<String> records = new HashSet<>();
      unstored.stream()
          .filter(removal -> removal.patient().equals(patient))
          .forEach(removal -> records.add(getRecordKey(removal)));
      byte[] prefix = startKey(patient).toByteArray();
      rows.scanPrefix(
          prefix,
          (key, _) ->
              records.add(
                  new ByteReader(key, prefix.length, key.length - prefix.length).readString()));
      records.remove(WHOLE_PATIENT);
      return records;
    };
  }

  void addRemoval(Removal removal) {
    unstoredRemovals.add(removal);
    changes.addBufferedBytes(
        BUFFERED_BYTES_PER_REMOVAL + ROWS_PER_REMOVAL * getRecordKey(removal).length());
    Checkpoint checkpoint = changes.getNextCheckpoint();
    checkpoint.addStep(
        (_, batch) ->
            batch.put(
                createKey(removal.patient(), getRecordKey(removal)),
                new ByteWriter(8).writeVarint(removal.epoch()).toByteArray()));
    checkpoint.addCompletion(unstoredRemovals::removeFirst);
  }

  private long readEpoch(Store store, String patient, String record) {
    byte[] value = store.get(createKey(patient, record));
    return value == null ? 0 : new ByteReader(value).readVarint();
  }

  private byte[] createKey(String patient, String record) {
    return startKey(patient).writeString(record).toByteArray();
  }

  private ByteWriter startKey(String patient) {
    return Table.REMOVAL_INDEX.startKey().writeString(team).writeString(patient);
  }

  private static String getRecordKey(Removal removal) {
    return Objects.requireNonNullElse(removal.record(), WHOLE_PATIENT);
  }
}
