package io.epochsync.core.partition;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PackedKey;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Operations;
import java.util.List;
import java.util.Objects;

/** Stores the steps of one review in a home. Only a large release reads its content. */
public record ReviewApplier(
    Partition partition, Team team, PatientCopy copy, String actor, long timeMillis) {
  /** Applies {@code steps}, after which the home has the totals {@code held}. */
  public void applySteps(List<ReviewStep> steps, HeldTotals held) {
    long previousVersion = copy.getVersion();
    applyPart(steps);
    finishReview(previousVersion, held);
  }

  void applyPart(List<ReviewStep> steps) {
    StoredReleases.expandSteps(copy, steps, actor, this::applyStep);
  }

  /** Call it after the last step. {@code previousVersion} is the version before the first. */
  void finishReview(long previousVersion, HeldTotals held) {
    copy.setHeldTotals(held);
    partition.getHeldListing().updateCopy(copy);
    partition.listener.onTeamChanged(team);
    if (copy.getVersion() > previousVersion && copy.getAssignment().home().isUnassigned()) {
      startAdmission();
    }
  }

  private void applyStep(ReviewStep step) {
    switch (step) {
      case ReviewStep.Release release -> applyRelease(release);
      case ReviewStep.ReleaseStored stored ->
          throw new IllegalStateException("the release of " + stored.key() + " was not expanded");
      case ReviewStep.Discard(String key) -> discardWrite(key);
      case ReviewStep.Refuse(String key, long callId) ->
          copy.appendEntry(JournalEntry.ofRefusal(key, copy.getVersion(), callId));
    }
  }

  private void discardWrite(String key) {
    if (partition.getFeatureLevel() < FeatureLevel.DEPENDENT_WRITES) {
      dropWrite(key);
    } else {
      markDiscarded(key);
    }
    auditDecision(key, false);
  }

  private void markDiscarded(String key) {
    copy.appendEntry(
        JournalEntry.ofAction(
            JournalEntry.Kind.DISCARDED, key, copy.getVersion(), actor, timeMillis));
  }

  private void applyRelease(ReviewStep.Release release) {
    HomeWriter writer =
        new HomeWriter(partition, team, release.author(), partition.getFeatureLevel(), timeMillis);
    writer.commitChange(
        copy,
        writer.createChange(
            copy.getVersion() + 1,
            release.isCopy() ? JournalEntry.Kind.APPLIED : JournalEntry.Kind.RELEASED,
            PackedKey.of(
                release.isCopy() ? ReviewDecider.createCopyKey(release.key()) : release.key()),
            release.operations(),
            JournalEntry.NO_CONFLICTS),
        timeMillis);
    if (release.isCopy() && partition.getFeatureLevel() < FeatureLevel.ATOMIC_CALLS) {
      dropWrite(release.key());
    } else if (release.isCopy()) {
      markDiscarded(release.key());
    }
    auditDecision(release.key(), true);
  }

  /** Discards the write {@code key} without keeping its operations. */
  private void dropWrite(String key) {
    copy.appendEntry(
        JournalEntry.of(JournalEntry.Kind.DISCARDED, key, copy.getVersion(), Operations.EMPTY));
  }

  private void auditDecision(String key, boolean isRelease) {
    partition
        .getAuditLog()
        .append(AuditEvent.ofDecision(actor, copy.getPatient(), key, isRelease, timeMillis));
  }

  /** The home of a patient without a team is in the partition of its directory entry. */
  private void startAdmission() {
    PatientEntry entry = partition.getDirectory().findPatient(copy.getPatient());
    TeamRef admissionTeam = Objects.requireNonNull(entry).findAdmissionTeam();
    if (admissionTeam != null) {
      Hashes hashes = partition.config.hashes();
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
}
