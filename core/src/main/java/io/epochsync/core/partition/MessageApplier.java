package io.epochsync.core.partition;

import io.epochsync.core.directory.PurgeFindings;
import io.epochsync.core.directory.Target;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientContent;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.ReceivedPatient;
import io.epochsync.core.patient.RecordStatus;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Applies the messages that a partition's teams and directories receive. */
final class MessageApplier {
  private final Partition partition;

  MessageApplier(Partition partition) {
    this.partition = partition;
  }

  void apply(Message message, long timeMillis) {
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
      case Message.Admit admit -> {
        ReceivedPatient received =
            ReceivedPatient.unpackTransfer(admit.transfer(), partition.allocateContentId());
        partition.changes.addBufferedBytes(admit.transfer().image().length);
        admitPatient(admit.team(), admit.patient(), received);
        partition
            .getExportLog()
            .append(
                new ExportEvent.Creation(
                    admit.patient(),
                    admit.transfer().assignment().home(),
                    admit.transfer().image(),
                    List.of()));
      }
      case Message.Announce announcement ->
          partition.incomingHandoffs.addAnnouncement(announcement);
      case Message.Reassign reassign -> reassignPatient(reassign);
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
      case Message.Evict evict ->
          updateCopy(
              evict.team(),
              evict.patient(),
              (team, copy) -> {
                sendToMirrors(
                    copy, mirror -> new Message.Evict(mirror, evict.patient(), evict.isPurge()));
                evictPatient(team, copy, evict.isPurge());
                copy.deleteContent();
              });
      case Message.PurgeRecords purge ->
          updateCopy(
              purge.team(), purge.patient(), (team, copy) -> purgeRecords(team, copy, purge));
      case Message.PurgeExport purge -> purgeExport(purge);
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
                partition.listener.onAccessRevoked(team, revoke.user());
              });
      case Message.RevokeDevices revoke ->
          updateTeam(
              revoke.team(),
              Target.ofUser(revoke.user()),
              team -> {
                team.setRevokedDevices(revoke.user(), revoke.revokedDevices());
                partition.listener.onAccessRevoked(team, revoke.user());
              });
    }
  }

  /** Admits the patient of {@code announcement}, whose last chunk has arrived. */
  void adoptContent(Message.Announce announcement, PatientContent content) {
    admitPatient(
        announcement.key().team(),
        announcement.patient(),
        new ReceivedPatient(announcement.summary(), content));
  }

  /**
   * A home that keeps the patient reports only now, so that no later operation can overtake this.
   */
  void finishHandoff(long id) {
    Handoff.Plan plan = partition.getOutgoingHandoffs().removeHandoff(id);
    if (plan != null && plan.finalRole() != null) {
      PatientCopy.Role role = plan.finalRole();
      updateCopy(
          plan.home(), plan.patient(), (_, home) -> home.setAssignment(role, home.getAssignment()));
    }
  }

  /** Applies {@code update} to a team, which then reports to the directory of {@code target}. */
  private void updateTeam(String name, Target target, Consumer<Team> update) {
    Team team = partition.getOrCreateTeam(name);
    update.accept(team);
    partition.listener.onTeamChanged(team);
    sendToDirectory(target.id(), new Message.Report(target));
  }

  private void sendToDirectory(String id, Message message) {
    partition.sendMessage(
        partition.config.hashes().getDirectoryPartition(id, partition.config.partitionCount()),
        message);
  }

  private void updateCopy(String teamName, String patient, BiConsumer<Team, PatientCopy> update) {
    updateTeam(
        teamName, Target.ofPatient(patient), team -> update.accept(team, getCopy(team, patient)));
  }

  private void admitPatient(String teamName, String patient, ReceivedPatient received) {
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
          partition.getHeldListing().updateCopy(copy);
        });
  }

  private void reassignPatient(Message.Reassign reassign) {
    String patient = reassign.patient();
    Team team = partition.getOrCreateTeam(reassign.team());
    PatientCopy home = getCopy(team, patient);
    Handoff.Plan plan = new Reassignment(partition, home, reassign.assignment()).notifyTeams();
    boolean hasHandoff = !plan.recipients().isEmpty();
    if (plan.finalRole() == null) {
      evictPatient(team, home, false);
    } else {
      home.setAssignment(
          hasHandoff ? PatientCopy.Role.PENDING_HOME : plan.finalRole(), reassign.assignment());
    }
    if (hasHandoff) {
      partition.getOutgoingHandoffs().addHandoff(plan, home);
    } else if (plan.finalRole() == null) {
      home.deleteContent();
    }
    partition.listener.onTeamChanged(team);
    if (!hasHandoff || plan.finalRole() == null) {
      sendToDirectory(patient, new Message.Report(Target.ofPatient(patient)));
    }
  }

  private void evictPatient(Team team, PatientCopy copy, boolean isPurge) {
    partition.getHeldListing().removeCopy(copy);
    partition.listener.onRemoval(team, team.evictPatient(copy, isPurge));
  }

  private void purgeRecords(Team team, PatientCopy copy, Message.PurgeRecords purge) {
    List<String> records =
        copy.getRole() == PatientCopy.Role.MIRROR
            ? purge.records()
            : purge.records().stream()
                .filter(record -> !copy.getPurgedRecords().contains(record))
                .toList();
    List<String> writeIds =
        records.stream().filter(id -> HeldWrite.findPurgedKey(id) != null).toList();
    List<String> recordIds = Lists.subtract(records, writeIds);
    if (copy.getRole() != PatientCopy.Role.MIRROR
        && partition.getFeatureLevel() != FeatureLevel.INITIAL) {
      sendToDirectory(
          purge.patient(),
          new Message.ReportFindings(purge.patient(), inspectRecords(copy, records)));
    }
    writeIds.forEach(copy::purgeDiscardedWrite);
    if (!writeIds.isEmpty()) {
      partition.listener.onRemoval(team, team.recordWritePurge(purge.patient()));
    }
    for (String record : recordIds) {
      partition.listener.onRemoval(
          team, team.purgeRecord(copy, record, purge.actor(), purge.timeMillis()));
    }
    copy.dropPurgedHeldWrites();
    partition.getHeldListing().updateCopy(copy);
    sendToMirrors(
        copy,
        mirror ->
            new Message.PurgeRecords(
                mirror, purge.patient(), recordIds, purge.actor(), purge.timeMillis()));
  }

  private void purgeExport(Message.PurgeExport purge) {
    partition.getExportLog().addPurge(purge.patient(), purge.records());
    Team team = partition.findExportTeam();
    if (team != null) {
      partition.listener.onRemoval(team, team.recordWritePurge(purge.patient()));
    }
    sendToDirectory(purge.patient(), new Message.Report(Target.ofPatient(purge.patient())));
  }

  /** A record also exists if only a held or discarded write names it. */
  private PurgeFindings inspectRecords(PatientCopy home, List<String> unpurgedRecords) {
    Hashes hashes = partition.config.hashes();
    List<String> missingRecords = new ArrayList<>(unpurgedRecords);
    missingRecords.removeIf(
        record ->
            HeldWrite.findPurgedKey(record) != null
                || home.getImage().getStatus(record) != RecordStatus.MISSING);
    if (!missingRecords.isEmpty()) {
      Set<Long> heldRecordHashes = home.getImage().getLedger().collectHeldRecordHashes(hashes);
      missingRecords.removeIf(record -> heldRecordHashes.contains(hashes.hashText(record)));
    }
    return new PurgeFindings(missingRecords.size() < unpurgedRecords.size(), missingRecords);
  }

  /** Does nothing unless {@code copy} is the home. */
  private void sendToMirrors(PatientCopy copy, Function<String, Message> messageFactory) {
    if (copy.getRole() == PatientCopy.Role.HOME) {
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
