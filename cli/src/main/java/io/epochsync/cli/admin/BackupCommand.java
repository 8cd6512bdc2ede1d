package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupKey;
import io.epochsync.backup.archive.BackupState;
import io.epochsync.backup.restore.Restorer;
import io.epochsync.backup.writer.BackupRunner;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.audit.AuditOrder;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.server.json.AuditDocuments;
import io.epochsync.server.json.Documents;
import io.epochsync.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The {@code backup} command. */
@Command(name = "backup", description = "Take, list and verify encrypted backups.")
public final class BackupCommand {
  @Spec private CommandSpec spec;

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      description = "Print one JSON document instead of text.")
  private boolean printsJson;

  @Command(name = "key", description = "Write a new key. Without it, no backup can be read.")
  void writeKey(@Parameters(paramLabel = "FILE", description = "A new file.") Path file)
      throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, BackupKey.generateText() + "\n", StandardOpenOption.SYNC);
    DurableFiles.syncEntry(file);
  }

  @Command(
      name = "run",
      description = "Take periodic snapshots, and archive every change between them.")
  void runBackups(
      @Mixin ArchiveOptions archiveOptions,
      @Mixin ClusterOptions cluster,
      @Option(
              names = "--interval",
              defaultValue = "24h",
              paramLabel = "DURATION",
              description = "Time between snapshots, in s, m, h or d.")
          String interval,
      @Option(
              names = "--retention",
              defaultValue = "7d",
              paramLabel = "DURATION",
              description =
                  "Age at which a backup is deleted, unless it is the newest complete one.")
          String retention,
      @Option(names = "--once", description = "Exit when one backup is complete.") boolean isOnce)
      throws IOException {
    BackupRunner.Policy policy =
        new BackupRunner.Policy(
            parseDuration("--interval", interval),
            parseDuration("--retention", retention),
            !isOnce);
    Output output = createOutput();
    try (cluster;
        Archive archive = archiveOptions.openArchive()) {
      new BackupRunner(
              archive, new ClusterExport(cluster, output, !isOnce), policy, output::printDiagnostic)
          .run();
    }
  }

  @Command(name = "list", description = "List the backups in a target, oldest first.")
  int listBackups(@Mixin ArchiveOptions archiveOptions) throws IOException {
    return printBackups(archiveOptions, false);
  }

  @Command(name = "verify", description = "Read, decrypt and decode every file of every backup.")
  int verifyBackups(@Mixin ArchiveOptions archiveOptions) throws IOException {
    return printBackups(archiveOptions, true);
  }

  @Command(
      name = "audit",
      description = "List the access changes and purges in a backup, oldest first.")
  void listAuditEvents(
      @Mixin ArchiveOptions archiveOptions,
      @Option(
              names = "--backup",
              paramLabel = "ID",
              description = "The backup to read. Default: the newest complete one.")
          @Nullable String backupId,
      @Option(
              names = "--since",
              required = true,
              paramLabel = "TIME",
              description = "Start at this RFC 3339 time.")
          OffsetDateTime since)
      throws IOException {
    AuditOrder order = new AuditOrder(since.toInstant().toEpochMilli());
    try (Archive archive = archiveOptions.openArchive()) {
      BackupState named =
          backupId != null && archive.listIds().contains(backupId)
              ? archive.readState(backupId)
              : null;
      if (named != null && !named.isComplete()) {
        createOutput()
            .printDiagnostic(
                "epochsync: backup " + backupId + " is incomplete, and can lack events");
      }
      archive.readSegments(
          named == null ? Restorer.selectBackup(archive, backupId) : named,
          segment -> {
            for (ExportRecord record : segment.records()) {
              if (record.event() instanceof ExportEvent.Audit(AuditEvent event)) {
                order.addEvent(event);
              }
            }
          });
    }

    Output.Listing listing = createOutput().beginListing("events");
    listing.printRows(
        Json.MAPPER.readTree(
            Documents.encode(
                order.listEvents().stream().map(AuditDocuments::describeEvent).toList())));
    listing.finish();
  }

  /** Returns 1 if a backup is damaged, or if {@code mustVerify} and none is complete. */
  private int printBackups(ArchiveOptions archiveOptions, boolean mustVerify) throws IOException {
    Output output = createOutput();
    ArrayNode rows = Json.MAPPER.createArrayNode();
    List<String> problems = new ArrayList<>();
    try (Archive archive = archiveOptions.openArchive()) {
      List<BackupState> states = archive.readStates(mustVerify, problems::add);
      states.forEach(state -> describeBackup(state, rows.addObject()));
      boolean hasCompleteBackup = states.stream().anyMatch(BackupState::isComplete);
      if (mustVerify && !hasCompleteBackup && problems.isEmpty()) {
        problems.add(archive.store().getLocation() + " has no complete backup");
      }
    }
    Output.Listing listing = output.beginListing("backups");
    listing.printRows(rows);
    listing.finish();
    problems.forEach(problem -> output.printDiagnostic("epochsync: " + problem));
    return problems.isEmpty() ? 0 : 1;
  }

  private static void describeBackup(BackupState state, ObjectNode row) {
    row.put("backup", state.id())
        .put("dataId", ClusterManifest.formatDataId(state.dataId()))
        .put("status", state.isComplete() ? "complete" : "incomplete")
        .put(
            "archivedThrough",
            state.isComplete() ? Documents.formatTime(state.getArchivedMillis()) : null)
        .put("expiresAt", Documents.formatTime(state.expiresMillis()))
        .put("files", state.segmentCount())
        .put("rawBytes", state.rawBytes());
  }

  private Output createOutput() {
    return new Output(spec.commandLine().getOut(), spec.commandLine().getErr(), printsJson);
  }

  private static Duration parseDuration(String option, String text) {
    if (!text.matches("[1-9][0-9]{0,5}[smhd]")) {
      throw new IllegalArgumentException(
          option + " is " + text + ", expected a positive number and s, m, h or d, such as 24h");
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}
