package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.directory.CallLedger;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.TeamRef;
import java.util.List;

/** Applies the settings of administrators to a partition. */
record SettingApplier(Partition partition) {
  CommandResult applyOnce(Command.RunOnce once, long timeMillis) {
    CallLedger calls = partition.getDirectory().getCallLedger();
    CallLedger.Call call =
        calls.recordCall(once.id(), once.fingerprint(), null, once.retentionMillis());
    if (call.value() == null && call.fingerprint() == once.fingerprint()) {
      long value = applySetting(once.setting(), timeMillis) ? 1 : 0;
      call = calls.recordCall(once.id(), once.fingerprint(), value, once.retentionMillis());
    }
    return new CommandResult.CallRecorded(call.fingerprint(), call.value());
  }

  /** Returns false if {@code setting} is known to have changed nothing. */
  boolean applySetting(Command.Setting setting, long timeMillis) {
    switch (setting) {
      case Command.SetExport export -> {
        partition.getExportLog().setEnabled(export.isEnabled());
        partition.changes.markDirty(
            partition.getOrCreateTeam(TeamRef.getUnassigned(partition.config.partition()).name()));
      }
      case Command.ReportBackups backup -> {
        for (BackupCatalog.Report report :
            partition.getFeatureLevel() < FeatureLevel.ATOMIC_CALLS
                ? List.of(backup.report())
                : partition.getBackups().resolveTargets(backup.report(), timeMillis)) {
          if (partition.getBackups().putReport(report)) {
            partition.getExportLog().append(new ExportEvent.BackupReport(report));
          }
        }
      }
      case Command.SetLateNotes(String team, boolean isEnabled, String actor) -> {
        if (!partition.getOrCreateTeam(team).setAcceptsLateNotes(isEnabled)) {
          return false;
        }
        partition
            .getAuditLog()
            .append(AuditEvent.ofLateNoteSetting(actor, team, isEnabled, timeMillis));
      }
    }
    return true;
  }
}
