package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.patient.CopySummary;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.ReceivedPatient;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fills a partition of an empty cluster from a backup. The cluster serves nothing meanwhile, so
 * each item is written directly, without messages or fences. Owned by the state thread.
 */
final class RestoreApplier {
  private final Partition partition;
  private boolean hasEnded;

  RestoreApplier(Partition partition) {
    this.partition = partition;
  }

  void load(Store store) {
    hasEnded = store.get(Table.RESTORE_END.getPrefix()) != null;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  void applyItems(List<RestoreItem> items, long timeMillis) {
    for (RestoreItem item : items) {
      if (!hasEnded) {
        applyItem(item, timeMillis);
      }
    }
  }

  private void applyItem(RestoreItem item, long timeMillis) {
    Directory directory = partition.getDirectory();
    switch (item) {
      case RestoreItem.CopyChunk copy -> stageChunk(copy);
      case RestoreItem.PurgedRecords part ->
          announceCopy(part.team(), part.patient(), part.summary());
      case RestoreItem.DirectoryPatient patient -> directory.restorePatient(patient.listing());
      case RestoreItem.RepeatedAssignments repeats ->
          directory.expectRepeats(repeats.patient(), repeats.historyId(), repeats.teamLists());
      case RestoreItem.DirectoryUser user -> directory.restoreUser(user.listing());
      case RestoreItem.RevokedDevice(String device) ->
          directory.getRevokedDevices().addDevice(device);
      case RestoreItem.TeamMember member -> {
        Team team = partition.getOrCreateTeam(member.team());
        if (team.findMember(member.user()) == null) {
          team.grantMembership(member.user(), member.revokedDevices());
        }
      }
      case RestoreItem.LateNoteSetting(String team, boolean isEnabled) ->
          partition.getOrCreateTeam(team).setAcceptsLateNotes(isEnabled);
      case RestoreItem.DeviceStore(DeviceSync sync) ->
          partition.getOrCreateTeam(sync.team()).getDeviceRegistry().restoreRow(sync);
      case RestoreItem.BackupReport backups -> partition.getBackups().putReport(backups.report());
      case RestoreItem.ErasedPurge(Purge purge) ->
          directory
              .getPurgeLedger()
              .restorePurge(
                  purge, partition.getFeatureLevel() < FeatureLevel.ATOMIC_CALLS ? 0 : timeMillis);
      case RestoreItem.PurgeAlias alias ->
          directory
              .getPurgeLedger()
              .restoreAlias(alias.id(), alias.patient(), alias.missingRecords());
      case RestoreItem.AuditEntry(long sequence, AuditEvent event) -> {
        if (sequence == partition.getAuditLog().getEntryCount()) {
          partition.getAuditLog().append(event);
        }
      }
      case RestoreItem.End _ -> {
        hasEnded = true;
        partition.getTeams().forEach(Team::finishRestore);
        partition
            .changes
            .getNextCheckpoint()
            .addStep((_, batch) -> batch.put(Table.RESTORE_END.getPrefix(), new byte[0]));
      }
    }
  }

  /**
   * Adds the purged records of {@code summary} to those of the earlier items of the copy. Returns
   * null if the copy is complete already.
   */
  private @Nullable HandoffKey announceCopy(String team, String patient, CopySummary summary) {
    if (partition.getOrCreateTeam(team).findCopy(patient) != null) {
      return null;
    }
    HandoffKey key =
        new HandoffKey(
            partition.config.partition(), partition.config.hashes().hashText(patient) >>> 1, team);
    Set<String> purgedRecords = new TreeSet<>(summary.purgedRecords());
    Message.Announce earlier = partition.incomingHandoffs.findAnnouncement(key);
    if (earlier != null) {
      purgedRecords.addAll(earlier.summary().purgedRecords());
    }
    partition.incomingHandoffs.addAnnouncement(
        new Message.Announce(key, patient, summary.withPurgedRecords(List.copyOf(purgedRecords))),
        null);
    return key;
  }

  private void stageChunk(RestoreItem.CopyChunk item) {
    HandoffKey key = announceCopy(item.team(), item.patient(), item.summary());
    if (key == null) {
      return;
    }
    Team team = partition.getOrCreateTeam(item.team());
    partition.incomingHandoffs.stageChunk(
        new Command.StageChunk(key, item.chunk()),
        (announced, content) -> {
          CopySummary summary = announced.announcement().summary();
          PatientCopy copy =
              team.admitPatient(
                  item.patient(), partition.storage, new ReceivedPatient(summary, content));
          copy.setHeldTotals(item.held());
          partition.getHeldListing().updateCopy(copy);
        });
  }
}
