package io.epochsync.core.directory;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.access.Target;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.PagedValue;
import io.epochsync.core.store.Table;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One target in a directory: its value, its queue, and the progress of the queue's head. */
final class DirectoryEntry extends PagedValue<DirectoryEntry.Row> {
  static final RecordCodec<Row> ROW_CODEC = RecordCodec.of(Row.class);

  final Target target;
  @Nullable PatientEntry patient;
  UserEntry user = UserEntry.EMPTY;
  List<AccessRequest> queue = List.of();
  @Nullable Progress progress;
  List<Long> recentRequestIds = List.of();

  /** What the home has reported for the running purge of records. */
  @Nullable PurgeFindings findings;

  /** The recent operations of administrators, which {@link CallLedger} maintains. */
  List<CallLedger.Operation> operations = List.of();

  /** See {@link Directory#listLastTeams}. Only feature level 3 sets it. */
  @Nullable List<String> lastTeams;

  /** The teams that the user gets when the suspension ends, or null if there is no suspension. */
  @Nullable List<TeamRef> suspendedTeams;

  @Nullable LegalHold legalHold;

  /**
   * While calls are repeated after a restore: the patient's teams before the calls without a source
   * version that have returned it to former teams. The stored source version may add these again.
   */
  @Nullable List<TeamRef> versionedTeams;

  /** The history of {@link #versionedTeams} and {@link #expectedRepeats}. */
  @Nullable Long versionedHistoryId;

  /**
   * The actor of the last call that has set {@link #versionedTeams}. From feature level 5 on, it is
   * null unless that call was one of {@link #expectedRepeats}.
   */
  @Nullable String repeatingActor;

  /**
   * The sorted teams of the assignments that a restored backup has and that the operator has yet to
   * repeat, in order, or null.
   */
  @Nullable List<List<String>> expectedRepeats;

  /** Whether a call created the patient while the cluster was closed after a restore. */
  boolean isCreatedWhileClosed;

  /**
   * The partitions that may send a review to the user. No transmission outlives a restore, so a
   * backup omits them.
   */
  List<Integer> reviewPartitions = List.of();

  /**
   * The patient's teams that a canceled handoff has left without a copy, or null. Unless it is
   * null, the home is pending, and the queue has a request that will resume the handoff.
   */
  @Nullable List<String> absentTeams;

  record Row(
      Target target,
      @Nullable PatientEntry patient,
      UserEntry user,
      List<AccessRequest> queue,
      @Nullable Progress progress,
      List<Long> recentRequestIds,
      @Nullable PurgeFindings findings,
      @Nullable List<CallLedger.Operation> operations,
      @Nullable List<String> lastTeams,
      @Nullable List<TeamRef> suspendedTeams,
      @Nullable LegalHold legalHold,
      @Nullable List<TeamRef> versionedTeams,
      @Nullable Long versionedHistoryId,
      @Nullable Boolean isCreatedWhileClosed,
      @Nullable List<Integer> reviewPartitions,
      @Nullable List<String> absentTeams,
      @Nullable String repeatingActor,
      @Nullable List<List<String>> expectedRepeats) {}

  DirectoryEntry(Target target) {
    this.target = target;
  }

  DirectoryEntry(Row row) {
    this(row.target);
    patient = row.patient;
    user = target.kind() == Target.Kind.USER ? row.user : UserEntry.EMPTY;
    queue = List.copyOf(row.queue);
    progress = row.progress;
    findings = row.findings;
    lastTeams = row.lastTeams;
    suspendedTeams = row.suspendedTeams;
    legalHold = row.legalHold;
    absentTeams = row.absentTeams;
    repeatingActor = row.repeatingActor;
    expectedRepeats = row.expectedRepeats;
    versionedTeams = row.versionedTeams;
    versionedHistoryId = row.versionedHistoryId;
    isCreatedWhileClosed = Objects.requireNonNullElse(row.isCreatedWhileClosed, false);
    reviewPartitions = Objects.requireNonNullElse(row.reviewPartitions, List.of());
    operations = row.operations == null ? List.of() : List.copyOf(row.operations);
    recentRequestIds = List.copyOf(row.recentRequestIds);
  }

  /** Returns the {@link AccessResult#teams} of {@code operation}, which has finished. */
  List<TeamRef> listTeams(AccessOperation operation) {
    if (operation instanceof AccessOperation.SetMembership membership) {
      return user.teams().contains(membership.team()) ? List.of(membership.team()) : List.of();
    }
    if (operation instanceof AccessOperation.SetSuspension) {
      return Objects.requireNonNullElse(suspendedTeams, user.teams());
    }
    return patient == null ? List.of() : patient.assignment().teams();
  }

  /**
   * Removes an assignment to {@code teams} from {@link #expectedRepeats}, with those before it.
   * Returns whether it was there, and a later one remains.
   */
  boolean takeExpectedRepeat(List<TeamRef> teams) {
    List<List<String>> repeats = Objects.requireNonNullElse(expectedRepeats, List.of());
    int index = repeats.indexOf(teams.stream().map(TeamRef::name).distinct().sorted().toList());
    if (index < 0) {
      return false;
    }
    boolean hasLaterRepeat = index + 1 < repeats.size();
    expectedRepeats =
        hasLaterRepeat ? List.copyOf(repeats.subList(index + 1, repeats.size())) : null;
    return hasLaterRepeat;
  }

  /** Returns whether a removal or a legal hold waits behind the running request of a patient. */
  boolean hasUrgentRequest() {
    List<TeamRef> teams = patient == null ? List.of() : patient.assignment().teams();
    // After a move from one single team to another, no team has access to lose.
    boolean isMove = teams.size() == 1 && progress != null && progress.pendingHome() == null;
    return queue.stream()
        .skip(1)
        .anyMatch(
            request ->
                switch (request.operation().getOriginal()) {
                  case AccessOperation.AssignPatient assign ->
                      !isMove && !assign.teams().containsAll(teams);
                  case AccessOperation.PurgePatient _,
                      AccessOperation.AwaitHome _,
                      AccessOperation.SetLegalHold _,
                      AccessOperation.ReleaseLegalHold _ ->
                      true;
                  default -> false;
                });
  }

  Directory.PatientListing toPatientListing() {
    return new Directory.PatientListing(
        target.id(),
        Objects.requireNonNull(patient),
        Objects.requireNonNullElse(lastTeams, List.of()),
        legalHold);
  }

  Directory.UserListing toUserListing() {
    return new Directory.UserListing(target.id(), user, suspendedTeams);
  }

  @Override
  public String getKey() {
    return target.id();
  }

  @Override
  protected Row captureRow(Checkpoint checkpoint) {
    return new Row(
        target,
        patient,
        user,
        queue,
        progress,
        recentRequestIds,
        findings,
        operations,
        lastTeams,
        suspendedTeams,
        legalHold,
        versionedTeams,
        versionedHistoryId,
        isCreatedWhileClosed ? Boolean.TRUE : null,
        reviewPartitions.isEmpty() ? null : reviewPartitions,
        absentTeams,
        repeatingActor,
        expectedRepeats);
  }

  @Override
  protected long estimateBytes() {
    int teamCount =
        user.teams().size()
            + user.formerTeams().size()
            + (suspendedTeams == null ? 0 : suspendedTeams.size())
            + (versionedTeams == null ? 0 : versionedTeams.size())
            + (expectedRepeats == null ? 0 : expectedRepeats.stream().mapToInt(List::size).sum())
            + (patient == null ? 0 : patient.formerTeams().size());
    return 180
        + target.id().length()
        + 24L * (recentRequestIds.size() + reviewPartitions.size())
        + 100L * teamCount
        + (legalHold == null ? 0 : 400)
        + 120L * operations.size()
        + estimateListBytes();
  }

  /** Queued requests have record IDs or an image, and the results of 0.3.0 have record IDs. */
  private long estimateListBytes() {
    long byteCount = 0;
    for (AccessRequest request : queue) {
      if (request.operation() instanceof AccessOperation.PurgePatient purge) {
        byteCount += estimateIdBytes(purge.records());
      } else if (request.operation() instanceof AccessOperation.CreatePatient creation) {
        byteCount += creation.image().length;
      }
    }
    for (CallLedger.Operation operation : operations) {
      AccessResult result = operation.result();
      byteCount += result == null ? 0 : estimateIdBytes(result.missingRecords());
    }
    return byteCount;
  }

  private static long estimateIdBytes(List<String> ids) {
    return ids.isEmpty() ? 0 : ids.size() * (48L + ids.getFirst().length());
  }

  static Table getTable(Target.Kind kind) {
    return switch (kind) {
      case PATIENT -> Table.PATIENT_DIRECTORY;
      case USER -> Table.USER_DIRECTORY;
      case DEVICE -> Table.DEVICE_DIRECTORY;
    };
  }
}
