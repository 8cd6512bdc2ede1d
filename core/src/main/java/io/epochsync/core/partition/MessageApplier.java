package io.epochsync.core.partition;

import io.epochsync.core.directory.PurgeFindings;
import io.epochsync.core.directory.Target;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.JournalEntry;
import io.epochsync.core.patient.PatientCopy;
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
            JournalEntry.of(JournalEntry.Kind.MIRRORED, "", mirror.version(), mirror.operations()),
            mirror.user(),
            mirror.committedAtMillis());
        partition.listener.onTeamChanged(team);
      }
      case Message.Report report ->
          partition.getDirectory().receiveReport(report.target(), timeMillis);
      case Message.ReportFindings report ->
          partition.getDirectory().receiveFindings(report.patient(), report.findings());
      case Message.Admit admit ->
          updateTeam(
              admit.team(), Target.ofPatient(admit.patient()), team -> admitPatient(team, admit));
      case Message.Reassign reassign ->
          updateCopy(
              reassign.team(),
              reassign.patient(),
              (team, copy) -> reassignPatient(team, copy, reassign.assignment()));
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
              });
      case Message.PurgeRecords purge ->
          updateCopy(
              purge.team(), purge.patient(), (team, copy) -> purgeRecords(team, copy, purge));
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

  private void admitPatient(Team team, Message.Admit admit) {
    PatientCopy copy = team.findCopy(admit.patient());
    if (copy == null) {
      copy =
          team.admitPatient(
              admit.patient(), partition.storage, partition.allocateContentId(), admit.transfer());
    } else {
      copy.takeOver(partition.allocateContentId(), admit.transfer());
    }
    partition.getHeldListing().updateCopy(copy);
  }

  /** Sends one message to each other old or new team. It follows all earlier changes. */
  private void reassignPatient(Team team, PatientCopy home, Assignment assignment) {
    Assignment old = home.getAssignment();
    String patient = home.getPatient();
    for (TeamRef other :
        Lists.subtract(Lists.union(old.teams(), assignment.teams()), List.of(old.home()))) {
      Message message;
      if (!assignment.teams().contains(other)) {
        message = new Message.Evict(other.name(), patient, false);
      } else if (other.equals(assignment.home())) {
        message =
            new Message.Admit(
                other.name(),
                patient,
                home.createTransfer(PatientCopy.Role.PENDING_HOME, assignment));
      } else if (old.teams().contains(other)) {
        message = new Message.Barrier(other.name(), patient, assignment);
      } else {
        message =
            new Message.Admit(
                other.name(), patient, home.createTransfer(PatientCopy.Role.MIRROR, assignment));
      }
      partition.sendMessage(other.partition(), message);
    }
    if (assignment.home().equals(old.home())) {
      // Until a lost mirror has evicted its copy, it serves that copy as current, so writes wait.
      home.setAssignment(
          assignment.teams().containsAll(old.teams())
              ? PatientCopy.Role.HOME
              : PatientCopy.Role.PENDING_HOME,
          assignment);
    } else {
      evictPatient(team, home, false);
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
    if (copy.getRole() != PatientCopy.Role.MIRROR
        && partition.getFeatureLevel() != FeatureLevel.INITIAL) {
      sendToDirectory(
          purge.patient(),
          new Message.ReportFindings(purge.patient(), inspectRecords(copy, records)));
    }
    for (String record : records) {
      partition.listener.onRemoval(
          team, team.purgeRecord(copy, record, purge.actor(), purge.timeMillis()));
    }
    copy.dropPurgedHeldWrites();
    partition.getHeldListing().updateCopy(copy);
    sendToMirrors(
        copy,
        mirror ->
            new Message.PurgeRecords(
                mirror, purge.patient(), records, purge.actor(), purge.timeMillis()));
  }

  /** A record also exists if only a held or discarded write names it. */
  private PurgeFindings inspectRecords(PatientCopy home, List<String> unpurgedRecords) {
    Hashes hashes = partition.config.hashes();
    List<String> missingRecords = new ArrayList<>(unpurgedRecords);
    missingRecords.removeIf(record -> home.getImage().getStatus(record) != RecordStatus.MISSING);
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
