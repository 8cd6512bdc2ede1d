package io.epochsync.core.partition;

import io.epochsync.core.access.Target;
import io.epochsync.core.command.PurgeDecision;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HeldTotals;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientContent;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.ReceivedPatient;
import io.epochsync.core.team.Team;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies the messages that a partition's teams and directories receive. */
final class MessageApplier {
  private final Partition partition;

  MessageApplier(Partition partition) {
    this.partition = partition;
  }

  /**
   * Returns false, and does not apply {@code message}, if it depends on lost state or lacks a
   * decision that holds.
   */
  boolean apply(Message message, List<PurgeDecision> decisions, long timeMillis) {
    if (dependsOnLostState(message)) {
      return false;
    }
    switch (message) {
      case Message.Mirror mirror -> {
        Team team = partition.getOrCreateTeam(mirror.team());
        team.appendChange(
            getCopy(team, mirror.patient()),
            JournalEntry.ofMirrored(mirror.version(), mirror.operations()),
            mirror.user(),
            mirror.committedAtMillis());
        partition.listener.onTeamChanged(team);
      }
      case Message.Report report ->
          partition.getDirectory().receiveReport(report.target(), timeMillis);
      case Message.ReportFindings report ->
          partition.getDirectory().receiveFindings(report.patient(), report.findings());
      case Message.Admit admit -> admitTransfer(admit);
      case Message.Announce announcement ->
          partition.incomingHandoffs.addAnnouncement(announcement, null);
      case Message.AnnounceHeld announced ->
          partition.incomingHandoffs.addAnnouncement(announced.announcement(), announced.held());
      case Message.Withdraw(HandoffKey key) -> withdrawAnnouncement(key);
      case Message.ReportAbsence report ->
          partition.getDirectory().receiveAbsence(report.patient(), report.teams());
      case Message.Reassign reassign -> reassignPatient(reassign, false, List.of());
      case Message.Move move -> reassignPatient(move.reassign(), true, List.of());
      case Message.Resume resume -> reassignPatient(resume.reassign(), false, resume.absentTeams());
      case Message.Barrier barrier ->
          updateCopy(
              barrier.team(),
              barrier.patient(),
              (team, copy) -> copy.setAssignment(PatientCopy.Role.MIRROR, barrier.assignment()));
      case Message.Activate activate ->
          updateCopy(
              activate.team(),
              activate.patient(),
              (team, copy) -> copy.setAssignment(PatientCopy.Role.HOME, copy.getAssignment()));
      // A purge also reaches the teams that a canceled handoff has left without a copy.
      case Message.Evict evict when evict.isPurge() && lacksCopy(evict.team(), evict.patient()) ->
          reportPatient(evict.patient());
      case Message.PurgeRecords purge when lacksCopy(purge.team(), purge.patient()) ->
          reportPatient(purge.patient());
      case Message.Evict evict ->
          updateCopy(
              evict.team(),
              evict.patient(),
              (team, copy) -> {
                sendToMirrors(
                    copy, mirror -> new Message.Evict(mirror, evict.patient(), evict.isPurge()));
                partition.getHeldListing().removeCopy(copy);
                evictPatient(team, copy, evict.isPurge());
                copy.deleteContent();
              });
      case Message.PurgeRecords purge -> {
        if (!tryPurgeRecords(purge, decisions)) {
          return false;
        }
      }
      case Message.PurgeExport purge -> purgeExport(purge);
      case Message.RevokeSharedDevice(String device) -> revokeSharedDevice(device);
      case Message.SetSuspension suspension -> setSuspension(suspension);
      case Message.FenceReviews(String user) -> fenceAdministrator(user);
      case Message.Grant grant ->
          updateTeam(
              grant.team(),
              Target.ofUser(grant.user()),
              team -> team.grantMembership(grant.user(), grant.revokedDevices()));
      case Message.Revoke revoke ->
          updateTeam(
              revoke.team(),
              Target.ofUser(revoke.user()),
              team -> {
                team.revokeMembership(revoke.user());
                partition.listener.onUserSuspended(revoke.user());
                partition.listener.onAccessRevoked(team);
              });
      case Message.RevokeDevices revoke ->
          updateTeam(
              revoke.team(),
              Target.ofUser(revoke.user()),
              team -> {
                team.setRevokedDevices(revoke.user(), revoke.revokedDevices());
                partition.listener.onAccessRevoked(team);
              });
    }
    announceRemoval(message);
    return true;
  }

  /**
   * After a loss of committed entries, such a message can arrive before the comparison with another
   * partition closes the cluster. It must not stop the replicas, which the export needs.
   */
  private boolean dependsOnLostState(Message message) {
    return switch (message) {
      case Message.Report report -> !partition.getDirectory().hasStartedOperation(report.target());
      case Message.ReportFindings report -> lacksEntry(report.patient());
      case Message.ReportAbsence report -> lacksEntry(report.patient());
      case Message.Mirror mirror -> {
        PatientCopy copy = partition.findCopy(mirror.team(), mirror.patient());
        yield copy == null || copy.getVersion() + 1 != mirror.version();
      }
      case Message.Reassign reassign -> lacksCopy(reassign.team(), reassign.patient());
      case Message.Move move -> dependsOnLostState(move.reassign());
      case Message.Resume resume -> dependsOnLostState(resume.reassign());
      case Message.Barrier barrier -> lacksCopy(barrier.team(), barrier.patient());
      case Message.Activate activate -> lacksCopy(activate.team(), activate.patient());
      case Message.Evict evict -> !evict.isPurge() && lacksCopy(evict.team(), evict.patient());
      default -> false;
    };
  }

  private boolean lacksEntry(String patient) {
    return partition.getDirectory().findPatient(patient) == null;
  }

  private void admitTransfer(Message.Admit admit) {
    PatientCopy.Transfer transfer = admit.transfer();
    ReceivedPatient received =
        ReceivedPatient.unpackTransfer(transfer, partition.allocateContentId());
    partition.changes.addBufferedBytes(transfer.image().length);
    admitPatient(admit.team(), admit.patient(), received, null);
    partition
        .getExportLog()
        .append(
            new ExportEvent.Creation(
                admit.patient(), transfer.assignment(), transfer.image(), List.of()));
  }

  private void announceRemoval(Message message) {
    String target =
        switch (message) {
          case Message.Evict evict -> evict.patient();
          case Message.PurgeRecords purge -> purge.patient();
          case Message.PurgeExport purge -> purge.patient();
          case Message.Revoke revoke -> revoke.user();
          case Message.RevokeDevices revoke -> revoke.user();
          case Message.RevokeSharedDevice revoke -> revoke.device();
          case Message.SetSuspension suspension when suspension.isSuspended() -> suspension.user();
          case Message.FenceReviews fence -> fence.user();
          default -> null;
        };
    if (target != null) {
      partition.listener.onRemovalReported(partition.getOutbox(getDirectoryPartition(target)));
    }
  }

  /** Admits the {@code announced} patient, whose last chunk has arrived. */
  void adoptContent(IncomingHandoffs.Announced announced, PatientContent content) {
    Message.Announce announcement = announced.announcement();
    admitPatient(
        announcement.key().team(),
        announcement.patient(),
        new ReceivedPatient(announcement.summary(), content),
        announced.held());
  }

  /**
   * A home that keeps the patient reports only now, so that no later operation can overtake this.
   */
  void endHandoff(long id, boolean isCanceled) {
    Handoff.Plan plan = partition.getOutgoingHandoffs().removeHandoff(id);
    if (plan == null) {
      return;
    }
    partition.getHeldListing().finishHandoff(plan.patient(), id);
    if (isCanceled) {
      withdrawMirrors(plan);
    }
    if (plan.finalRole() == null) {
      // No purge would stop the reads of the evicted copy from now on.
      Team team = partition.getOrCreateTeam(plan.home());
      partition.listener.onRemoval(team, team.createReadRemoval(plan.patient()));
    } else {
      PatientCopy.Role role = isCanceled ? PatientCopy.Role.PENDING_HOME : plan.finalRole();
      updateCopy(
          plan.home(), plan.patient(), (_, home) -> home.setAssignment(role, home.getAssignment()));
    }
  }

  private void withdrawMirrors(Handoff.Plan plan) {
    for (Handoff.Recipient recipient : plan.recipients()) {
      if (recipient.role() == PatientCopy.Role.MIRROR) {
        TeamRef team = recipient.team();
        HandoffKey key = new HandoffKey(partition.config.partition(), plan.id(), team.name());
        partition.sendMessage(team.partition(), new Message.Withdraw(key));
      }
    }
    if (plan.finalRole() != null) {
      // The home stays pending even if each mirror turns out to have all chunks.
      sendToDirectory(plan.patient(), new Message.ReportAbsence(plan.patient(), List.of()));
    }
  }

  /** A team that has all chunks has reported already. */
  private void withdrawAnnouncement(HandoffKey key) {
    Message.Announce announcement = partition.incomingHandoffs.withdrawAnnouncement(key);
    if (announcement != null) {
      String patient = announcement.patient();
      sendToDirectory(patient, new Message.ReportAbsence(patient, List.of(key.team())));
      reportPatient(patient);
    }
  }

  private boolean lacksCopy(String team, String patient) {
    return partition.findCopy(team, patient) == null;
  }

  private void reportPatient(String patient) {
    sendToDirectory(patient, new Message.Report(Target.ofPatient(patient)));
  }

  /** Applies {@code update} to a team, which then reports to the directory of {@code target}. */
  private void updateTeam(String name, Target target, Consumer<Team> update) {
    Team team = partition.getOrCreateTeam(name);
    update.accept(team);
    partition.listener.onTeamChanged(team);
    sendToDirectory(target.id(), new Message.Report(target));
  }

  private void sendToDirectory(String id, Message message) {
    partition.sendMessage(getDirectoryPartition(id), message);
  }

  private int getDirectoryPartition(String id) {
    return partition.config.hashes().getDirectoryPartition(id, partition.config.partitionCount());
  }

  private void updateCopy(String teamName, String patient, BiConsumer<Team, PatientCopy> update) {
    updateTeam(
        teamName, Target.ofPatient(patient), team -> update.accept(team, getCopy(team, patient)));
  }

  private void admitPatient(
      String teamName, String patient, ReceivedPatient received, @Nullable HeldTotals held) {
    updateTeam(
        teamName,
        Target.ofPatient(patient),
        team -> {
          PatientCopy copy = team.findCopy(patient);
          if (copy == null) {
            copy = team.admitPatient(patient, partition.storage, received);
          } else {
            copy.takeOver(received);
          }
          if (held != null) {
            copy.setHeldTotals(held);
          }
          partition.getHeldListing().updateCopy(copy);
        });
  }

  private void reassignPatient(
      Message.Reassign reassign, boolean isMove, List<String> absentTeams) {
    String patient = reassign.patient();
    Team team = partition.getOrCreateTeam(reassign.team());
    PatientCopy home = getCopy(team, patient);
    Handoff.Plan plan =
        new Reassignment(partition, home, reassign.assignment())
            .notifyTeams(
                isMove ? PatientCopy.Role.HOME : PatientCopy.Role.PENDING_HOME, absentTeams);
    boolean hasHandoff = !plan.recipients().isEmpty();
    if (plan.finalRole() == PatientCopy.Role.PENDING_HOME) {
      // The reviewers of a team that loses the patient read from this copy too. A review can
      // outlast the last held write.
      partition.listener.onRemoval(team, team.invalidateReads(patient));
    }
    if (plan.finalRole() == null) {
      evictPatient(team, home, false);
    } else {
      home.setAssignment(
          hasHandoff ? PatientCopy.Role.PENDING_HOME : plan.finalRole(), reassign.assignment());
    }
    partition.getHeldListing().reassignCopy(home, reassign.assignment(), plan);
    if (hasHandoff) {
      partition.getOutgoingHandoffs().addHandoff(plan, home);
    } else if (plan.finalRole() == null) {
      home.deleteContent();
    }
    partition.listener.onTeamChanged(team);
    if (!isMove && (!hasHandoff || plan.finalRole() == null)) {
      reportPatient(patient);
      if (plan.finalRole() != PatientCopy.Role.HOME) {
        partition.listener.onRemovalReported(partition.getOutbox(getDirectoryPartition(patient)));
      }
    }
  }

  private void evictPatient(Team team, PatientCopy copy, boolean isPurge) {
    partition.listener.onRemoval(team, team.evictPatient(copy, isPurge));
  }

  private boolean tryPurgeRecords(Message.PurgeRecords purge, List<PurgeDecision> decisions) {
    PatientCopy copy = getCopy(partition.getOrCreateTeam(purge.team()), purge.patient());
    boolean isMirror = copy.getRole() == PatientCopy.Role.MIRROR;
    PurgeDecision decision = isMirror ? null : findDecision(copy, purge, decisions);
    if (!isMirror && decision == null) {
      return false;
    }
    updateTeam(
        purge.team(),
        Target.ofPatient(purge.patient()),
        team -> purgeRecords(team, copy, purge, decision));
    return true;
  }

  private @Nullable PurgeDecision findDecision(
      PatientCopy home, Message.PurgeRecords purge, List<PurgeDecision> decisions) {
    if (partition.getFeatureLevel() < FeatureLevel.DEPENDENT_WRITES) {
      return PurgeDecider.decidePurge(partition, home, purge.records());
    }
    for (PurgeDecision decision : decisions) {
      if (decision.patient().equals(purge.patient())) {
        return decision.precondition().confirmState(home) ? decision : null;
      }
    }
    return null;
  }

  /** Only a home has a {@code decision}. */
  private void purgeRecords(
      Team team, PatientCopy copy, Message.PurgeRecords purge, @Nullable PurgeDecision decision) {
    List<String> records =
        copy.getRole() == PatientCopy.Role.MIRROR
            ? purge.records()
            : purge.records().stream()
                .filter(record -> !copy.getPurgedRecords().contains(record))
                .toList();
    List<String> writeIds =
        records.stream().filter(id -> HeldWrite.findPurgedKey(id) != null).toList();
    List<String> recordIds = Lists.subtract(records, writeIds);
    if (decision != null && partition.getFeatureLevel() != FeatureLevel.INITIAL) {
      sendToDirectory(
          purge.patient(), new Message.ReportFindings(purge.patient(), decision.findings()));
    }
    writeIds.forEach(copy::purgeDiscardedWrite);
    if (!writeIds.isEmpty()) {
      partition.listener.onRemoval(team, team.invalidateReads(purge.patient()));
    }
    for (String record : recordIds) {
      partition.listener.onRemoval(
          team, team.purgeRecord(copy, record, purge.actor(), purge.timeMillis()));
    }
    if (decision != null) {
      copy.setHeldTotals(decision.held());
      partition.getHeldListing().updateCopy(copy);
    }
    sendToMirrors(
        copy,
        mirror ->
            new Message.PurgeRecords(
                mirror, purge.patient(), recordIds, purge.actor(), purge.timeMillis()));
  }

  private void revokeSharedDevice(String device) {
    partition.getDirectory().getRevokedDevices().addDevice(device);
    for (Team team : partition.getTeams()) {
      team.recordMemberChange();
      partition.listener.onAccessRevoked(team);
    }
    sendToDirectory(device, new Message.Report(Target.ofDevice(device)));
  }

  private void setSuspension(Message.SetSuspension suspension) {
    String user = suspension.user();
    partition.getDirectory().getSuspendedUsers().setSuspended(user, suspension.isSuspended());
    if (suspension.isSuspended()) {
      fenceAdministrator(user);
    }
  }

  private void fenceAdministrator(String user) {
    partition.listener.onUserSuspended(user);
    sendToDirectory(user, new Message.Report(Target.ofUser(user)));
  }

  private void purgeExport(Message.PurgeExport purge) {
    partition.getExportLog().addPurge(purge.patient(), purge.records());
    Team team = partition.findExportTeam();
    if (team != null) {
      partition.listener.onRemoval(team, team.invalidateReads(purge.patient()));
    }
    for (String name : partition.getOutgoingHandoffs().listFormerHomes(purge.patient())) {
      Team formerHome = partition.getOrCreateTeam(name);
      partition.listener.onRemoval(formerHome, formerHome.invalidateReads(purge.patient()));
    }
    reportPatient(purge.patient());
  }

  /** Does nothing unless {@code copy} is the home. */
  private void sendToMirrors(PatientCopy copy, Function<String, Message> messageFactory) {
    if (copy.getRole() != PatientCopy.Role.MIRROR) {
      for (TeamRef mirror : copy.getMirrors()) {
        partition.sendMessage(mirror.partition(), messageFactory.apply(mirror.name()));
      }
    }
  }

  private static PatientCopy getCopy(Team team, String patient) {
    return Objects.requireNonNull(
        team.findCopy(patient),
        () -> "team " + team.getName() + " has no copy of patient " + patient);
  }
}
