package io.epochsync.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code admin} command, and the options that say which cluster its subcommands call. */
@Command(
    name = "admin",
    description = "Manage teams, patients, purges and nodes.",
    subcommands = {
      TeamCommands.class,
      UserCommands.class,
      DeviceCommands.class,
      PatientCommands.class,
      HeldCommands.class,
      AttachmentCommands.class,
      ReferenceCommands.class,
      PurgeCommands.class,
      LegalHoldCommands.class,
      AuditCommand.class,
      ExplainCursorCommand.class,
      ImportCommand.class,
      BatchCommand.class,
      TruncateCommand.class,
      StatusCommand.class,
      NodeCommands.class,
      RotateCursorKeyCommand.class,
      RestoreCommands.class,
      CommitFeatureLevelCommand.class
    })
public final class AdminCommand implements AutoCloseable {
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--json",
      scope = ScopeType.INHERIT,
      description = "Print one JSON document instead of text.")
  boolean printsJson;

  @Override
  public void close() {
    cluster.close();
  }
}
