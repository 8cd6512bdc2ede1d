package io.epochsync.core.directory;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.MessageSender;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.LegacyImage;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.RevokedDevices;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts access operations: updates the directory entry and sends the first messages. */
final class AccessRules {
  private static final byte[] EMPTY_IMAGE = LegacyImage.encodeEmptyPatient();

  private final TeamRef unassignedTeam;
  private final int partitionCount;
  private final MessageSender sender;
  private final RevokedDevices revokedSharedDevices;
  private final Predicate<String> isPurgeRecorded;
  private final IntSupplier featureLevel;

  AccessRules(
      int partition,
      int partitionCount,
      MessageSender sender,
      Predicate<String> isPurgeRecorded,
      RevokedDevices revokedSharedDevices,
      IntSupplier featureLevel) {
    this.unassignedTeam = TeamRef.getUnassigned(partition);
    this.partitionCount = partitionCount;
    this.sender = sender;
    this.revokedSharedDevices = revokedSharedDevices;
    this.isPurgeRecorded = isPurgeRecorded;
    this.featureLevel = featureLevel;
  }

  /** Starts {@code request}. If {@code isRepeat}, it has run before and must not run again. */
  Progress start(DirectoryEntry entry, AccessRequest request, boolean isRepeat, long timeMillis) {
    PatientEntry patient = entry.patient;
    return switch (request.operation()) {
      case AccessOperation.CreatePatient create -> {
        if (patient == null) {
          yield createPatient(entry, 1, create.teams(), create.image(), null);
        }
        yield patient.isAwaitingAdmission()
            ? admitPatient(entry, patient, create.teams())
            : leaveUnchanged(patient);
      }
      case AccessOperation.RequestAdmission admission -> requestAdmission(entry, admission.team());
      case AccessOperation.ReservePatient _ -> {
        entry.isCreatedWhileClosed |= patient == null;
        yield patient == null ? createUnadmittedPatient(entry) : leaveUnchanged(patient);
      }
      case AccessOperation.AssignPatient assign -> startAssignment(entry, assign, isRepeat, null);
      case AccessOperation.RepeatAssignment repeat -> {
        entry.isCreatedWhileClosed |= patient == null;
        if (!Objects.equals(entry.versionedHistoryId, repeat.historyId())) {
          entry.versionedTeams = null;
          entry.expectedRepeats = null;
          entry.versionedHistoryId = repeat.historyId();
        }
        yield startAssignment(entry, repeat.original(), isRepeat, request.actor());
      }
      case AccessOperation.AwaitCopies(AccessResult result) ->
          resumeHandoff(entry, result.outcome());
      case AccessOperation.AwaitHome _ ->
          Progress.finish(AccessOutcome.of(AccessOutcome.Status.UNCHANGED, 0));
      case AccessOperation.PurgePatient purge ->
          patient == null
              ? Progress.finish(AccessOutcome.of(AccessOutcome.Status.PATIENT_UNKNOWN, 0))
              : purgePatient(entry, patient, purge, request.actor(), timeMillis);
      case AccessOperation.SetMembership membership ->
          isRepeat ? leaveUserUnchanged() : setMembership(entry, membership);
      case AccessOperation.RevokeDevice revocation -> revokeDevice(entry, revocation.device());
      case AccessOperation.RevokeSharedDevice _ -> revokeSharedDevice(entry.target.id());
      case AccessOperation.SetSuspension(boolean isSuspended) ->
          isRepeat ? leaveUserUnchanged() : setSuspension(entry, isSuspended);
      case AccessOperation.ResendSuspension _ ->
          entry.suspendedTeams == null ? leaveUserUnchanged() : setSuspension(entry, true);
      case AccessOperation.AddReviewPartition(int partition) -> {
        entry.reviewPartitions = Lists.union(entry.reviewPartitions, List.of(partition));
        yield leaveUserUnchanged();
      }
      case AccessOperation.RecordStatus(AccessOutcome.Status status) ->
          Progress.finish(AccessOutcome.of(status, 0));
      case AccessOperation.ReleaseLegalHold(long placedAtMillis) ->
          entry.legalHold != null && entry.legalHold.placedAtMillis() != placedAtMillis
              ? Progress.finish(AccessOutcome.of(AccessOutcome.Status.OUTDATED, 0))
              : setLegalHold(entry, null, isRepeat);
      case AccessOperation.SetLegalHold hold ->
          setLegalHold(
              entry,
              hold.isActive() ? new LegalHold(request.actor(), timeMillis, hold.reference()) : null,
              isRepeat);
    };
  }

  private Progress setLegalHold(DirectoryEntry entry, @Nullable LegalHold hold, boolean isRepeat) {
    PatientEntry patient = entry.patient;
    if (patient == null) {
      return Progress.finish(AccessOutcome.of(AccessOutcome.Status.PATIENT_UNKNOWN, 0));
    }
    if (isRepeat || patient.isPurged() || (hold == null) == (entry.legalHold == null)) {
      return leaveUnchanged(patient);
    }
    entry.legalHold = hold;
    return Progress.finish(
        AccessOutcome.of(AccessOutcome.Status.CHANGED, patient.assignment().epoch()));
  }

  /** {@code repeatingActor} is the caller if the cluster is closed, and otherwise null. */
  private Progress startAssignment(
      DirectoryEntry entry,
      AccessOperation.AssignPatient assign,
      boolean isRepeat,
      @Nullable String repeatingActor) {
    boolean followsRestore = repeatingActor != null;
    PatientEntry patient = entry.patient;
    if (patient == null) {
      return createPatient(entry, 1, assign.teams(), EMPTY_IMAGE, assign.sourceVersion());
    }
    if (isRepeat || patient.isPurged()) {
      return leaveUnchanged(patient);
    }
    // Only the backup can tell a repeated move from a new one, which no duplicate may undo.
    boolean mayBeUndone =
        followsRestore
            && (entry.takeExpectedRepeat(assign.teams())
                || featureLevel.getAsInt() < FeatureLevel.ROLLING_UPGRADES);
    List<TeamRef> teams = patient.assignment().teams();
    List<TeamRef> versionedTeams =
        followsRestore ? Objects.requireNonNullElse(entry.versionedTeams, teams) : teams;
    // A call that only removes teams must outlast a duplicate of the versioned one.
    boolean revertsRepeat =
        versionedTeams.containsAll(assign.teams())
            && teams.stream()
                .anyMatch(team -> !team.isUnassigned() && !versionedTeams.contains(team));
    boolean addsAccess = !teams.containsAll(assign.teams()) && !revertsRepeat;
    if (isOutdated(assign.sourceVersion(), patient.sourceVersion(), addsAccess)) {
      return Progress.finish(
          AccessOutcome.of(AccessOutcome.Status.OUTDATED, patient.assignment().epoch()));
    }
    // One caller repeats the calls. That of another can be a duplicate from before a new move.
    if (!Objects.equals(repeatingActor, entry.repeatingActor)
        && isOutdated(
            assign.sourceVersion(), patient.sourceVersion(), !teams.containsAll(assign.teams()))) {
      return Progress.finish(
          AccessOutcome.of(AccessOutcome.Status.AMBIGUOUS, patient.assignment().epoch()));
    }
    boolean mayBeRepeat =
        followsRestore
            && assign.sourceVersion() == null
            && assign.teams().stream().allMatch(patient::hasEverHadTeam);
    entry.versionedTeams = mayBeRepeat ? versionedTeams : null;
    entry.repeatingActor = mayBeRepeat && mayBeUndone ? repeatingActor : null;
    return assignPatient(entry, patient, assign);
  }

  private Progress requestAdmission(DirectoryEntry entry, TeamRef team) {
    PatientEntry patient = entry.patient;
    if (patient != null && patient.hasEverHadTeam(team)) {
      return leaveUnchanged(patient);
    }
    Progress progress =
        patient == null
            ? createUnadmittedPatient(entry)
            : Progress.finish(
                AccessOutcome.of(AccessOutcome.Status.CHANGED, patient.assignment().epoch()));
    entry.patient = Objects.requireNonNull(entry.patient).withFormerTeam(team);
    return progress;
  }

  private Progress createUnadmittedPatient(DirectoryEntry entry) {
    return createPatient(
        entry, PatientEntry.AWAITING_ADMISSION_EPOCH, List.of(), EMPTY_IMAGE, null);
  }

  private Progress admitPatient(DirectoryEntry entry, PatientEntry patient, List<TeamRef> teams) {
    Progress progress =
        assignPatient(entry, patient, new AccessOperation.AssignPatient(teams, null));
    return new Progress(
        AccessOutcome.of(AccessOutcome.Status.ADMITTED, progress.outcome().assignmentEpoch()),
        progress.awaitedReports(),
        progress.pendingHome(),
        progress.fencePartitions());
  }

  private Progress createPatient(
      DirectoryEntry entry,
      long epoch,
      List<TeamRef> requestedTeams,
      byte[] image,
      @Nullable Long sourceVersion) {
    List<TeamRef> teams = normalizeTeams(requestedTeams);
    TeamRef home = teams.getFirst();
    Assignment assignment = new Assignment(epoch, home, teams);
    entry.patient = new PatientEntry(assignment, List.of(), sourceVersion, null);
    // The home starts alone, and then admits the other teams as in any reassignment.
    // From feature level 3 on, it omits them itself, because its export log needs all teams.
    Assignment announced =
        featureLevel.getAsInt() < FeatureLevel.DEPENDENT_WRITES
            ? assignment.withOnlyHome()
            : assignment;
    sender.sendMessage(
        home.partition(),
        new Message.Admit(
            home.name(),
            entry.target.id(),
            new PatientCopy.Transfer(PatientCopy.Role.HOME, announced, 0, image)));
    if (teams.size() > 1) {
      sender.sendMessage(
          home.partition(), new Message.Reassign(home.name(), entry.target.id(), assignment));
    }
    return Progress.await(
        AccessOutcome.of(AccessOutcome.Status.CHANGED, epoch),
        teams.size() > 1 ? teams.size() + 1 : 1,
        null,
        List.of());
  }

  private Progress assignPatient(
      DirectoryEntry entry, PatientEntry patient, AccessOperation.AssignPatient assign) {
    Assignment old = patient.assignment();
    List<TeamRef> teams = normalizeTeams(assign.teams());
    List<TeamRef> lost = Lists.subtract(old.teams(), teams);
    List<TeamRef> kept = Lists.subtract(old.teams(), lost);
    Long sourceVersion =
        assign.sourceVersion() == null ? patient.sourceVersion() : assign.sourceVersion();
    if (lost.isEmpty() && kept.size() == teams.size() && !patient.isAwaitingAdmission()) {
      entry.patient = new PatientEntry(old, patient.formerTeams(), sourceVersion, null);
      return leaveUnchanged(patient);
    }
    TeamRef home = kept.contains(old.home()) ? old.home() : teams.getFirst();
    Assignment assignment = new Assignment(old.epoch() + 1, home, teams);
    if (featureLevel.getAsInt() >= FeatureLevel.DEPENDENT_WRITES) {
      TeamRef admissionTeam = patient.findAdmissionTeam();
      if (admissionTeam != null) {
        entry.lastTeams = List.of(admissionTeam.name());
      } else if (home.isUnassigned()) {
        entry.lastTeams = old.getTeamNames();
      }
    }
    entry.patient =
        new PatientEntry(
            assignment,
            Lists.subtract(Lists.union(patient.formerTeams(), lost), teams),
            sourceVersion,
            null);
    AccessOutcome outcome = AccessOutcome.of(AccessOutcome.Status.CHANGED, assignment.epoch());
    Message.Reassign reassign =
        new Message.Reassign(old.home().name(), entry.target.id(), assignment);
    if (old.teams().size() == 1
        && teams.size() == 1
        && kept.isEmpty()
        && featureLevel.getAsInt() >= FeatureLevel.DEPENDENT_WRITES) {
      sender.sendMessage(old.home().partition(), new Message.Move(reassign));
      return Progress.await(outcome, 1, null, List.of());
    }
    List<String> absentTeams = Objects.requireNonNullElse(entry.absentTeams, List.of());
    long evictionCount = lost.stream().filter(team -> !absentTeams.contains(team.name())).count();
    sendReassignment(entry, old.home(), reassign);
    // The reviewers of a lost team read from the home, also if that stays.
    List<TeamRef> fenced =
        lost.isEmpty() || featureLevel.getAsInt() < FeatureLevel.DEPENDENT_WRITES
            ? lost
            : Lists.union(lost, List.of(old.home()));
    return Progress.await(
        outcome, teams.size() + (int) evictionCount, lost.isEmpty() ? null : home, fenced);
  }

  /**
   * Does nothing if a later assignment or a purge has made the missing copies unnecessary. Nor does
   * it delay an urgent request, behind which the directory then queues it again.
   */
  private Progress resumeHandoff(DirectoryEntry entry, AccessOutcome outcome) {
    if (entry.absentTeams == null || entry.hasUrgentRequest()) {
      return Progress.finish(outcome);
    }
    Assignment assignment = Objects.requireNonNull(entry.patient).assignment();
    TeamRef home = assignment.home();
    sendReassignment(entry, home, new Message.Reassign(home.name(), entry.target.id(), assignment));
    return Progress.await(outcome, assignment.teams().size(), null, List.of());
  }

  private void sendReassignment(DirectoryEntry entry, TeamRef home, Message.Reassign reassign) {
    List<String> absentTeams = entry.absentTeams;
    entry.absentTeams = null;
    sender.sendMessage(
        home.partition(),
        absentTeams == null ? reassign : new Message.Resume(reassign, absentTeams));
  }

  /** Returns the outcome of {@code purge} if it does not run, or null. */
  @Nullable AccessOutcome findSkippedPurge(
      DirectoryEntry entry, PatientEntry patient, AccessOperation.PurgePatient purge) {
    long epoch = patient.assignment().epoch();
    if (patient.isPurged() || isPurgeRecorded.test(purge.purge())) {
      boolean keepsId = isPurgeRecorded.test(purge.purge()) || !usesInitialRules();
      return new AccessOutcome(
          AccessOutcome.Status.UNCHANGED, epoch, keepsId ? purge.purge() : patient.purge());
    }
    return entry.legalHold == null
        ? null
        : AccessOutcome.of(AccessOutcome.Status.LEGAL_HOLD, epoch);
  }

  private Progress purgePatient(
      DirectoryEntry entry,
      PatientEntry patient,
      AccessOperation.PurgePatient purge,
      String actor,
      long timeMillis) {
    Assignment assignment = patient.assignment();
    AccessOutcome skipped = findSkippedPurge(entry, patient, purge);
    if (skipped != null) {
      return Progress.finish(skipped);
    }
    TeamRef home = assignment.home();
    if (purge.records().isEmpty()) {
      sender.sendMessage(home.partition(), new Message.Evict(home.name(), entry.target.id(), true));
    } else {
      sender.sendMessage(
          home.partition(),
          new Message.PurgeRecords(
              home.name(), entry.target.id(), purge.records(), actor, timeMillis));
    }
    // Any former team can have been the home, whose export log keeps the changes.
    List<TeamRef> exporters =
        featureLevel.getAsInt() < FeatureLevel.DEPENDENT_WRITES
            ? List.of()
            : patient.getCurrentAndFormerTeams();
    List<Integer> partitions = exporters.stream().map(TeamRef::partition).distinct().toList();
    for (int partition : partitions) {
      sender.sendMessage(partition, new Message.PurgeExport(entry.target.id(), purge.records()));
    }
    return Progress.await(
        new AccessOutcome(AccessOutcome.Status.CHANGED, assignment.epoch(), purge.purge()),
        assignment.teams().size() + partitions.size(),
        null,
        Lists.union(assignment.teams(), exporters));
  }

  private Progress setMembership(DirectoryEntry entry, AccessOperation.SetMembership membership) {
    UserEntry user = entry.user;
    TeamRef team = membership.team();
    List<TeamRef> teams = Objects.requireNonNullElse(entry.suspendedTeams, user.teams());
    List<UserEntry.SourceVersion> versions = user.sourceVersions();
    if (membership.sourceVersion() != null) {
      List<UserEntry.SourceVersion> stored =
          versions.stream().filter(version -> version.team().equals(team.name())).toList();
      boolean addsAccess = membership.isMember() && !teams.contains(team);
      if (!stored.isEmpty()
          && isOutdated(membership.sourceVersion(), stored.getFirst().value(), addsAccess)) {
        return Progress.finish(AccessOutcome.of(AccessOutcome.Status.OUTDATED, 0));
      }
      versions =
          Lists.append(
              Lists.subtract(versions, stored),
              new UserEntry.SourceVersion(team.name(), membership.sourceVersion()));
    }
    entry.user = user.withSourceVersions(versions);
    if (teams.contains(team) == membership.isMember()) {
      // A revoke can overtake its grant, which is then outdated.
      return endsReviewScope(membership, user, entry.user)
          ? fenceReviews(
              entry,
              Lists.union(entry.reviewPartitions, List.of(team.partition())),
              leaveUserUnchanged())
          : leaveUserUnchanged();
    }
    List<TeamRef> newTeams =
        membership.isMember() ? Lists.append(teams, team) : Lists.subtract(teams, List.of(team));
    if (entry.suspendedTeams == null) {
      Progress progress = setUserTeams(entry, newTeams);
      return membership.isMember()
          ? progress
          : fenceReviews(entry, entry.reviewPartitions, progress);
    }
    entry.suspendedTeams = newTeams;
    if (featureLevel.getAsInt() >= FeatureLevel.ATOMIC_CALLS && !membership.isMember()) {
      entry.user = entry.user.withFormerTeam(team);
    }
    return Progress.finish(AccessOutcome.of(AccessOutcome.Status.CHANGED, 0));
  }

  /** Returns whether {@code membership} has ended a review scope that {@code previous} permits. */
  boolean endsReviewScope(
      AccessOperation.SetMembership membership, UserEntry previous, UserEntry current) {
    return featureLevel.getAsInt() >= FeatureLevel.ATOMIC_CALLS
        && !membership.isMember()
        && !previous.listRevokedTeams().containsAll(current.listRevokedTeams());
  }

  /**
   * Returns the progress of {@code revoke} that also ends the user's reviews from {@code
   * partitions}.
   */
  private Progress fenceReviews(DirectoryEntry entry, List<Integer> partitions, Progress revoke) {
    for (int partition : partitions) {
      sender.sendMessage(partition, new Message.FenceReviews(entry.target.id()));
    }
    return new Progress(
        revoke.outcome(),
        revoke.awaitedReports() + partitions.size(),
        null,
        Lists.union(revoke.fencePartitions(), partitions));
  }

  /** Also a suspension that changes nothing is sent, because a restore does not send them. */
  private Progress setSuspension(DirectoryEntry entry, boolean isSuspended) {
    Progress progress = setSuspendedTeams(entry, isSuspended);
    if (featureLevel.getAsInt() < FeatureLevel.ATOMIC_CALLS
        || (!isSuspended && progress.outcome().status() == AccessOutcome.Status.UNCHANGED)) {
      return progress;
    }
    List<Integer> partitions =
        sendToAllPartitions(new Message.SetSuspension(entry.target.id(), isSuspended));
    return isSuspended
        ? new Progress(
            progress.outcome(), progress.awaitedReports() + partitionCount, null, partitions)
        : progress;
  }

  private Progress setSuspendedTeams(DirectoryEntry entry, boolean isSuspended) {
    List<TeamRef> suspendedTeams = entry.suspendedTeams;
    if (isSuspended == (suspendedTeams != null)) {
      return leaveUserUnchanged();
    }
    entry.suspendedTeams = isSuspended ? entry.user.teams() : null;
    return setUserTeams(entry, Objects.requireNonNullElse(suspendedTeams, List.of()));
  }

  private Progress setUserTeams(DirectoryEntry entry, List<TeamRef> teams) {
    UserEntry user = entry.user;
    entry.user = user.withTeams(teams);
    List<TeamRef> gained = Lists.subtract(teams, user.teams());
    List<TeamRef> lost = Lists.subtract(user.teams(), teams);
    for (TeamRef team : gained) {
      sender.sendMessage(
          team.partition(),
          new Message.Grant(team.name(), entry.target.id(), user.revokedDevices()));
    }
    for (TeamRef team : lost) {
      sender.sendMessage(team.partition(), new Message.Revoke(team.name(), entry.target.id()));
    }
    return Progress.await(
        AccessOutcome.of(AccessOutcome.Status.CHANGED, 0), gained.size() + lost.size(), null, lost);
  }

  private Progress revokeSharedDevice(String device) {
    if (revokedSharedDevices.containsDevice(device)) {
      return leaveUserUnchanged();
    }
    List<Integer> partitions = sendToAllPartitions(new Message.RevokeSharedDevice(device));
    return new Progress(
        AccessOutcome.of(AccessOutcome.Status.CHANGED, 0), partitionCount, null, partitions);
  }

  private Progress revokeDevice(DirectoryEntry entry, String device) {
    UserEntry user = entry.user;
    if (user.revokedDevices().contains(device)) {
      return leaveUserUnchanged();
    }
    entry.user = user.withRevokedDevice(device);
    for (TeamRef team : user.teams()) {
      sender.sendMessage(
          team.partition(),
          new Message.RevokeDevices(team.name(), entry.target.id(), entry.user.revokedDevices()));
    }
    return Progress.await(
        AccessOutcome.of(AccessOutcome.Status.CHANGED, 0), user.teams().size(), null, user.teams());
  }

  /** Returns the partitions. */
  private List<Integer> sendToAllPartitions(Message message) {
    List<Integer> partitions = IntStream.range(0, partitionCount).boxed().toList();
    partitions.forEach(partition -> sender.sendMessage(partition, message));
    return partitions;
  }

  private boolean usesInitialRules() {
    return featureLevel.getAsInt() == FeatureLevel.INITIAL;
  }

  private List<TeamRef> normalizeTeams(List<TeamRef> teams) {
    return teams.isEmpty() ? List.of(unassignedTeam) : teams.stream().distinct().toList();
  }

  /** At an equal version, a call that adds no access applies, so a revoke beats a grant. */
  private boolean isOutdated(
      @Nullable Long sourceVersion, @Nullable Long storedVersion, boolean addsAccess) {
    if (sourceVersion == null || storedVersion == null) {
      return false;
    }
    return (addsAccess || usesInitialRules())
        ? sourceVersion <= storedVersion
        : sourceVersion < storedVersion;
  }

  private static Progress leaveUnchanged(PatientEntry patient) {
    return Progress.finish(
        AccessOutcome.of(
            patient.isPurged()
                ? AccessOutcome.Status.PATIENT_PURGED
                : AccessOutcome.Status.UNCHANGED,
            patient.assignment().epoch()));
  }

  private static Progress leaveUserUnchanged() {
    return Progress.finish(AccessOutcome.of(AccessOutcome.Status.UNCHANGED, 0));
  }
}
