package io.epochsync.cli;

import io.epochsync.cli.admin.AdminCommand;
import io.epochsync.cli.bench.BenchCommand;
import io.epochsync.cli.bench.HistoryCommand;
import io.epochsync.cli.demo.DemoCommand;
import io.epochsync.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code epochsync} command. Exit codes: 0 for success, 1 for a failure, 2 for wrong usage. */
@Command(
    name = "epochsync",
    description = "A sync server for offline devices whose access changes.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    version = "epochsync 0.1.0",
    subcommands = {
      DevCommand.class,
      DemoCommand.class,
      ServerCommand.class,
      TokenCommand.class,
      AdminCommand.class,
      BenchCommand.class,
      HistoryCommand.class,
      CertificatesCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the command with every subcommand, for running it inside this process. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new Main()).setExecutionExceptionHandler(Main::reportFailure);
  }

  /** Prints one message for a failure that the user can correct, and a stack trace otherwise. */
  private static int reportFailure(
      Exception error, CommandLine command, CommandLine.ParseResult arguments) throws Exception {
    if (!(error instanceof ConfigException
        || error instanceof IOException
        || error instanceof IllegalArgumentException)) {
      throw error;
    }
    boolean needsType = error instanceof FileSystemException || error.getMessage() == null;
    command.getErr().println("epochsync: " + (needsType ? error.toString() : error.getMessage()));
    command.getErr().flush();
    return 1;
  }
}
