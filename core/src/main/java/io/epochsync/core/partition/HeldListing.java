package io.epochsync.core.partition;

import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.JournalFold;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The patients of a partition whose homes have held or discarded writes, by patient and by the
 * teams that review them. A home that moves away stays listed until its handoff ends. Lookups can
 * miss; see {@link PagedMap}.
 */
public final class HeldListing {
  private static final RecordCodec<Row> CODEC = RecordCodec.of(Row.class);
  private static final RecordCodec<TeamRow> TEAM_CODEC = RecordCodec.of(TeamRow.class);
  private static final String TEAM_MAP = "teams";

  private static final long MAX_UNMIGRATED_BYTES = 1 << 20;

  private final Partition partition;
  private final PagedMap<Row, RowValue<Row>> rows;
  private final PagedMap<TeamRow, RowValue<TeamRow>> teamRows;

  /**
   * A patient whose held writes {@code teams} review.
   *
   * @param handoffId the handoff that has evicted the copy from the team {@code home}, or null
   */
  public record Entry(
      String patient,
      String home,
      List<String> teams,
      @Nullable Long handoffId,
      HeldTotals totals) {}

  /** An entry in the queue of {@code team}. */
  private record TeamRow(String team, Entry entry) {
    RowValue<TeamRow> toValue() {
      return new RowValue<>(createTeamKey(team, entry.patient), this);
    }
  }

  /** Release 0.2.0 stored no {@code entry}. */
  private record Row(String patient, String home, @Nullable Entry entry) {
    List<String> listTeams() {
      return entry == null ? List.of() : entry.teams;
    }

    RowValue<Row> toValue() {
      return new RowValue<>(patient, this);
    }
  }

  HeldListing(Partition partition) {
    this.partition = partition;
    rows = new PagedMap<>(partition.store, Table.HELD_PATIENT, "", CODEC, Row::toValue, _ -> {});
    teamRows =
        new PagedMap<>(
            partition.store, Table.HELD_PATIENT, TEAM_MAP, TEAM_CODEC, TeamRow::toValue, _ -> {});
  }

  /** Returns the entries of {@code team}, or else of all teams, from {@code firstPatient} on. */
  public Stream<Entry> streamEntriesFrom(@Nullable String team, String firstPatient) {
    if (team == null) {
      return streamFrom(rows, firstPatient).map(row -> Objects.requireNonNull(row.entry));
    }
    return streamFrom(teamRows, createTeamKey(team, firstPatient))
        .takeWhile(row -> row.team.equals(team))
        .map(TeamRow::entry);
  }

  /** Returns whether the team {@code home} has the copy with the held writes of {@code patient}. */
  public boolean hasHomeCopy(String home, String patient) {
    PatientCopy copy = partition.findCopy(home, patient);
    return copy != null && copy.getRole() != PatientCopy.Role.MIRROR;
  }

  public PatientCopy getCopy(Entry entry) {
    return Objects.requireNonNull(
        entry.handoffId == null
            ? partition.findCopy(entry.home, entry.patient)
            : partition.getOutgoingHandoffs().findSourceCopy(entry.handoffId));
  }

  /**
   * Returns the teams that review {@code patient}, whose home or directory entry is in this
   * partition.
   */
  public List<String> listReviewTeams(String patient, Assignment assignment) {
    // The home of a patient without a team is in the partition of its directory entry.
    return assignment.home().isUnassigned()
        ? partition.getDirectory().listLastTeams(patient)
        : assignment.getTeamNames();
  }

  /**
   * Looks up the rows that {@code patient} has, and those that it needs under {@code assignment}.
   */
  void prefetchPatient(String patient, Assignment assignment, Prefetch prefetch) {
    // Once a load is awaited, the pages must be pinned even if all are in memory.
    if (!rows.hasUnloadedPages()
        && !teamRows.hasUnloadedPages()
        && !assignment.home().isUnassigned()
        && prefetch.getRequestedBytes() == 0) {
      return;
    }
    prefetchRows(patient, prefetch);
    prefetchTeamRows(
        patient,
        partition.store.attempt(prefetch, () -> listReviewTeams(patient, assignment)),
        prefetch);
  }

  void prefetchRows(String patient, Prefetch prefetch) {
    Row row = partition.store.attempt(prefetch, () -> findRow(patient));
    prefetchTeamRows(patient, row == null ? null : row.listTeams(), prefetch);
  }

  void load(Store store) {
    PagedMap.loadBoundaries(
        store, Table.HELD_PATIENT, owner -> owner.equals(TEAM_MAP) ? teamRows : rows);
  }

  /** Completes the rows of release 0.2.0. The rest of the partition must be loaded. */
  void migrateRows() {
    if (!teamRows.hasPages()) {
      for (Row row : streamFrom(rows, "").filter(row -> row.entry == null).toList()) {
        updateCopy(Objects.requireNonNull(partition.findCopy(row.home, row.patient)));
      }
    }
  }

  /**
   * Moves the operations of large held writes into pages. Before feature level 4 they stayed in the
   * journal or the image row, which can be too large to load. The rest of the partition must be
   * loaded.
   */
  void migrateContent() {
    streamEntriesFrom(null, "")
        .filter(entry -> entry.totals.byteCount() > MAX_UNMIGRATED_BYTES)
        .toList()
        .forEach(entry -> JournalFold.foldInSteps(partition.store.getRows(), getCopy(entry)));
  }

  /** Lists {@code copy} exactly if it has held or discarded writes. */
  void updateCopy(PatientCopy copy) {
    if (copy.getHeldTotals().isEmpty()) {
      removeCopy(copy);
    } else {
      putCopy(copy, listReviewTeams(copy.getPatient(), copy.getAssignment()), null);
    }
  }

  /** Lists {@code home}, which {@code plan} moves to {@code assignment}, under its new teams. */
  void reassignCopy(PatientCopy home, Assignment assignment, Handoff.Plan plan) {
    Row row = home.getHeldTotals().isEmpty() ? null : findRow(home.getPatient());
    boolean isEvicted = plan.finalRole() == null;
    if (row == null || (isEvicted && plan.recipients().isEmpty())) {
      removeCopy(home);
    } else {
      putCopy(
          home,
          assignment.home().isUnassigned() ? row.listTeams() : assignment.getTeamNames(),
          isEvicted ? plan.id() : null);
    }
  }

  void finishHandoff(String patient, long handoffId) {
    Row row = findRow(patient);
    if (row != null && Objects.equals(Objects.requireNonNull(row.entry).handoffId, handoffId)) {
      removeRow(row);
      partition.listener.onDeparture(row.entry);
    }
  }

  void removeCopy(PatientCopy copy) {
    Row row = findRow(copy.getPatient());
    if (row != null && row.home.equals(copy.getAdmission().team())) {
      removeRow(row);
    }
  }

  private void putCopy(PatientCopy copy, List<String> teams, @Nullable Long handoffId) {
    Entry entry =
        new Entry(
            copy.getPatient(), copy.getAdmission().team(), teams, handoffId, copy.getHeldTotals());
    Row previous = findRow(entry.patient);
    if (previous != null) {
      removeTeamRows(entry.patient, Lists.subtract(previous.listTeams(), teams));
    }
    rows.put(new Row(entry.patient, entry.home, entry).toValue());
    teams.forEach(team -> teamRows.put(new TeamRow(team, entry).toValue()));
  }

  private void removeRow(Row row) {
    removeTeamRows(row.patient, row.listTeams());
    rows.remove(row.patient);
  }

  private void removeTeamRows(String patient, List<String> teams) {
    teams.forEach(team -> teamRows.remove(createTeamKey(team, patient)));
  }

  private void prefetchTeamRows(String patient, @Nullable List<String> teams, Prefetch prefetch) {
    if (teams != null) {
      teams.forEach(
          team ->
              partition.store.attempt(prefetch, () -> teamRows.find(createTeamKey(team, patient))));
    }
  }

  private @Nullable Row findRow(String patient) {
    RowValue<Row> value = rows.find(patient);
    return value == null ? null : value.getRow();
  }

  private static <R> Stream<R> streamFrom(PagedMap<R, RowValue<R>> map, String firstKey) {
    return Stream.concat(Stream.ofNullable(map.find(firstKey)), map.streamValuesAfter(firstKey))
        .map(RowValue::getRow);
  }

  /** A space sorts before every character of an ID. */
  private static String createTeamKey(String team, String patient) {
    return team + " " + patient;
  }
}
