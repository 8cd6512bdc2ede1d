package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.Command.ReleaseHeld.OnConflict;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.AccessOperation;
import io.epochsync.core.directory.AccessRequest;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.Target;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.HomeLedger.HeldMutation;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.KeyOutcome;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.MutationResult.Conflict;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Carries out one decision of an administrator on the held writes of a home copy. */
final class HeldDecision {
  /** Precedes the key of a held write in the key of its copy. No pushed key contains it. */
  private static final String COPY_PREFIX = "~";

  private final Partition partition;
  private final Team team;
  private final PatientCopy copy;
  private final PatientImage image;
  private final Hashes hashes;
  private final String actor;
  private final long timeMillis;

  /** A held write, and the operations that its release applies. */
  private record Release(HeldWrite write, List<Operation> operations) {}

  HeldDecision(Partition partition, Team team, PatientCopy copy, String actor, long timeMillis) {
    this.partition = partition;
    this.team = team;
    this.copy = copy;
    this.actor = actor;
    this.timeMillis = timeMillis;
    copy.cancelDecisions();
    image = copy.getImage();
    hashes = partition.config.hashes();
  }

  /** Loads the pages of {@code image} that a decision on {@code keys} reads. */
  static void loadPages(PatientImage image, List<String> keys) {
    Set<String> records = new LinkedHashSet<>();
    List<String> decidedKeys = new ArrayList<>();
    for (String key : keys) {
      HeldMutation held = image.getLedger().findHeldMutation(key);
      if (held == null) {
        decidedKeys.addAll(List.of(key, COPY_PREFIX + key));
      } else {
        records.addAll(held.operations().listRecords());
      }
    }
    image.loadRecords(records);
    image.loadKeys(decidedKeys);
  }

  WriteOutcome discardWrite(String key) {
    HeldMutation held = image.getLedger().findHeldMutation(key);
    if (held != null) {
      appendDiscard(held.write());
      finishDecision(held.write(), false);
    }
    return findEarlierDecision(key, false);
  }

  List<WriteOutcome> releaseWrites(Command.ReleaseHeld command) {
    Map<String, WriteOutcome> outcomes = new HashMap<>();
    List<HeldMutation> releasable = new ArrayList<>();
    boolean isRefused =
        command.reviewedVersion() != null && command.reviewedVersion() > copy.getVersion();
    for (String key : new LinkedHashSet<>(command.keys())) {
      HeldMutation held = image.getLedger().findHeldMutation(key);
      if (held == null) {
        WriteOutcome earlier = findEarlierDecision(key, command.isCopy());
        outcomes.put(key, earlier);
        isRefused |=
            !(earlier instanceof WriteOutcome.Decided decided && decided.result().reason() == null);
      } else if ((held.write().reason() == Reason.KEY_EXPIRED) != command.isCopy()) {
        outcomes.put(key, new WriteOutcome.Decided(MutationResult.refused(held.write().reason())));
        isRefused = true;
      } else {
        List<Conflict> conflicts = findUnreviewedConflicts(held, command);
        outcomes.put(key, new WriteOutcome.Conflicting(copy.getVersion(), conflicts));
        isRefused |= !conflicts.isEmpty();
        releasable.add(held);
      }
    }
    // A conflict can disappear before a delayed attempt of a refused call arrives.
    Long callId = command.callId();
    if (callId != null
        && (isRefused
            || releasable.stream().anyMatch(held -> held.refusedCallIds().contains(callId)))) {
      releasable.stream()
          .filter(held -> !held.refusedCallIds().contains(callId))
          .forEach(
              held ->
                  copy.appendEntry(
                      JournalEntry.ofRefusal(held.write().key(), copy.getVersion(), callId)));
    } else if (!isRefused) {
      applyReleases(planReleases(releasable, command.onConflict()), command.isCopy(), outcomes);
    }
    return command.keys().stream().map(key -> Objects.requireNonNull(outcomes.get(key))).toList();
  }

  private WriteOutcome findEarlierDecision(String key, boolean isCopy) {
    KeyOutcome outcome = image.findOutcome(key, copy.getKeyHorizonMillis());
    if (outcome == null || !outcome.wasHeld()) {
      return new WriteOutcome.NotHeld();
    }
    KeyOutcome ofCopy = isCopy ? image.findOutcome(COPY_PREFIX + key, 0) : null;
    return new WriteOutcome.Decided(
        Objects.requireNonNullElse(ofCopy, outcome).toResult(Operations.EMPTY));
  }

  private List<Conflict> findUnreviewedConflicts(HeldMutation held, Command.ReleaseHeld command) {
    Long seenVersion =
        command.onConflict() == OnConflict.REFUSE
            ? null
            : Objects.requireNonNullElse(command.reviewedVersion(), copy.getVersion());
    return HeldReview.findConflicts(image, held, seenVersion, hashes);
  }

  /**
   * Orders the writes, drops what must be kept, and turns updates of absent records into creates.
   */
  private List<Release> planReleases(List<HeldMutation> writes, OnConflict onConflict) {
    writes.sort(Comparator.comparing(HeldMutation::write, HeldWrite.ARRIVAL_ORDER));
    Map<String, Boolean> isLive = new HashMap<>();
    List<Release> releases = new ArrayList<>();
    for (HeldMutation held : writes) {
      Set<Conflict> kept =
          new HashSet<>(
              onConflict == OnConflict.KEEP
                  ? HeldReview.findConflicts(image, held, null, hashes)
                  : List.of());
      List<Operation> operations = new ArrayList<>();
      for (Operation operation : held.operations().decode()) {
        String record = operation.record();
        if (!kept.contains(new Conflict(record, null))) {
          boolean recreates =
              operation.kind() == Operation.Kind.UPDATE
                  && !isLive.getOrDefault(record, image.getStatus(record) == RecordStatus.LIVE);
          operations.add(
              new Operation(
                  recreates ? Operation.Kind.CREATE : operation.kind(),
                  record,
                  operation.set().stream()
                      .filter(field -> !kept.contains(new Conflict(record, field.name())))
                      .toList(),
                  operation.unset().stream()
                      .filter(name -> !kept.contains(new Conflict(record, name)))
                      .toList()));
          isLive.put(record, operation.kind() != Operation.Kind.DELETE);
        }
      }
      releases.add(new Release(held.write(), operations));
    }
    return releases;
  }

  private void applyReleases(
      List<Release> releases, boolean isCopy, Map<String, WriteOutcome> outcomes) {
    String exceededLimit =
        image.findExceededLimit(
            Operations.encode(
                releases.stream().flatMap(release -> release.operations.stream()).toList()));
    for (Release release : releases) {
      outcomes.put(
          release.write.key(),
          new WriteOutcome.Decided(
              exceededLimit == null
                  ? applyRelease(release, isCopy)
                  : MutationResult.refused(Reason.TOO_LARGE, exceededLimit)));
    }
    if (exceededLimit == null && copy.getAssignment().home().isUnassigned()) {
      startAdmission();
    }
  }

  /** The home of a patient without a team is in the partition of its directory entry. */
  private void startAdmission() {
    PatientEntry entry = partition.getDirectory().findPatient(copy.getPatient());
    TeamRef admissionTeam = Objects.requireNonNull(entry).findAdmissionTeam();
    if (admissionTeam != null) {
      long requestId = hashes.hashPair(hashes.hashText(copy.getPatient()), copy.getVersion());
      AccessOperation admission = AccessOperation.CreatePatient.createEmpty(admissionTeam);
      partition
          .getDirectory()
          .submit(
              Target.ofPatient(copy.getPatient()),
              new AccessRequest(requestId, actor, admission),
              timeMillis);
    }
  }

  private MutationResult applyRelease(Release release, boolean isCopy) {
    HeldWrite write = release.write;
    String key = isCopy ? COPY_PREFIX + write.key() : write.key();
    Operations operations = Operations.encode(release.operations);
    HomeWriter writer =
        new HomeWriter(
            partition,
            team,
            isCopy ? new Author(actor, "") : write.author(),
            partition.getFeatureLevel(),
            timeMillis);
    writer.commitChange(
        copy,
        writer.createChange(
            copy.getVersion() + 1,
            isCopy ? JournalEntry.Kind.APPLIED : JournalEntry.Kind.RELEASED,
            key,
            operations,
            JournalEntry.NO_CONFLICTS),
        timeMillis);
    if (isCopy) {
      appendDiscard(write);
    }
    finishDecision(write, true);
    return MutationResult.applied(copy.getVersion(), false, List.of());
  }

  private void appendDiscard(HeldWrite write) {
    copy.appendEntry(
        JournalEntry.of(
            JournalEntry.Kind.DISCARDED, write.key(), copy.getVersion(), Operations.EMPTY));
  }

  private void finishDecision(HeldWrite write, boolean isRelease) {
    copy.removeHeldWrite(write);
    partition
        .getAuditLog()
        .append(
            AuditEvent.ofDecision(actor, copy.getPatient(), write.key(), isRelease, timeMillis));
    partition.getHeldListing().updateCopy(copy);
    partition.listener.onTeamChanged(team);
  }
}
