package io.epochsync.core.partition;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The patients of a partition whose homes have held writes. Lookups can miss; see {@link PagedMap}.
 */
public final class HeldListing {
  private static final RecordCodec<Row> CODEC = RecordCodec.of(Row.class);

  private final Partition partition;
  private final PagedMap<Row, RowValue<Row>> rows;

  private record Row(String patient, String team) {
    RowValue<Row> toValue() {
      return new RowValue<>(patient, this);
    }
  }

  HeldListing(Partition partition) {
    this.partition = partition;
    rows = new PagedMap<>(partition.store, Table.HELD_PATIENT, "", CODEC, Row::toValue, _ -> {});
  }

  /** Returns the homes from that of {@code firstPatient} on, in order of patient ID. */
  public Stream<PatientCopy> streamHomesFrom(String firstPatient) {
    return Stream.concat(
            Stream.ofNullable(rows.find(firstPatient)), rows.streamValuesAfter(firstPatient))
        .map(
            value ->
                Objects.requireNonNull(partition.findCopy(value.getRow().team, value.getKey())));
  }

  void prefetchPatient(String patient, Prefetch prefetch) {
    partition.store.attempt(prefetch, () -> containsPatient(patient));
  }

  private boolean containsPatient(String patient) {
    return rows.find(patient) != null;
  }

  void load(Store store) {
    PagedMap.loadBoundaries(store, Table.HELD_PATIENT, _ -> rows);
  }

  /** Lists {@code copy} exactly if it has held writes. */
  void updateCopy(PatientCopy copy) {
    if (copy.getHeldTotals().isEmpty()) {
      removeCopy(copy);
    } else if (!containsPatient(copy.getPatient())) {
      rows.add(new Row(copy.getPatient(), copy.getAdmission().team()).toValue());
    }
  }

  void removeCopy(PatientCopy copy) {
    RowValue<Row> listed = rows.find(copy.getPatient());
    if (listed != null && listed.getRow().team.equals(copy.getAdmission().team())) {
      rows.remove(copy.getPatient());
    }
  }
}
