package io.epochsync.cli;

import io.epochsync.cli.admin.AdminCommand;
import io.epochsync.cli.admin.BackupCommand;
import io.epochsync.cli.admin.ExportCommand;
import io.epochsync.cli.admin.RestoreCommand;
import io.epochsync.cli.bench.BenchCommand;
import io.epochsync.cli.bench.ExtremeCommand;
import io.epochsync.cli.bench.HistoryCommand;
import io.epochsync.cli.demo.DemoCommand;
import io.epochsync.cluster.runtime.NodeRuntime;
import io.epochsync.server.config.ConfigException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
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
    version = "epochsync " + NodeRuntime.RELEASE_VERSION)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DevCommand.class,
          DemoCommand.class,
          ServerCommand.class,
          TokenCommand.class,
          PolicyCommand.class,
          AdminCommand.class,
          ExportCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          BenchCommand.class,
          HistoryCommand.class,
          ExtremeCommand.class,
          CertificatesCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    // Libraries convert case and format numbers for the default locale.
    Locale.setDefault(Locale.ROOT);
    // Building the other subcommands would delay each restart of a node.
    boolean isServer = arguments.length > 0 && arguments[0].equals("server");
    System.exit(
        createCommandLine(isServer ? List.of(ServerCommand.class) : SUBCOMMANDS)
            .setOut(createWriter(FileDescriptor.out))
            .setErr(createWriter(FileDescriptor.err))
            .execute(arguments));
  }

  /** Returns the command with every subcommand, for running it inside this process. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  private static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine commandLine = new CommandLine(new Main());
    subcommands.forEach(commandLine::addSubcommand);
    // An ID such as -Vq3 is no list of options, and text such as @ward is no file of arguments.
    return commandLine
        .setPosixClusteredShortOptionsAllowed(false)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::executeAndClose)
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** Unlike a writer to {@link System#out}, it reports failed writes and ignores the locale. */
  private static PrintWriter createWriter(FileDescriptor descriptor) {
    return new PrintWriter(new FileOutputStream(descriptor), true, StandardCharsets.UTF_8);
  }

  private static int executeAndClose(CommandLine.ParseResult arguments) {
    try {
      ArgumentCheck.requireUnambiguous(arguments);
      int exitCode = new CommandLine.RunLast().execute(arguments);
      CommandLine root = arguments.commandSpec().commandLine();
      if (root.getOut().checkError()) {
        root.getErr().println("epochsync: cannot write to standard output, so it is incomplete");
        root.getErr().flush();
        return 1;
      }
      return exitCode;
    } finally {
      for (CommandLine command : arguments.asCommandLineList()) {
        if (command.getCommand() instanceof AdminCommand admin) {
          admin.close();
        }
      }
    }
  }

  /** Prints one message for a failure that the user can correct, and a stack trace otherwise. */
  private static int reportFailure(
      Exception error, CommandLine command, CommandLine.ParseResult arguments) throws Exception {
    if (isShuttingDown()) {
      // A signal has stopped the command's nodes, and it determines the exit code.
      Thread.currentThread().join();
    }
    return printFailure(error, command);
  }

  /** Prints an expected {@code error} and returns the exit code. It throws any other. */
  public static int printFailure(Exception error, CommandLine command) throws Exception {
    if ((error instanceof CompletionException || error instanceof UncheckedIOException)
        && error.getCause() instanceof Exception cause) {
      return printFailure(cause, command);
    }
    if (!(error instanceof ConfigException
        || error instanceof IOException
        || error instanceof IllegalArgumentException)) {
      throw error;
    }
    command.getErr().println("epochsync: " + describeFailure(error));
    command.getErr().flush();
    return 1;
  }

  private static String describeFailure(Exception error) {
    return switch (error) {
      case NoSuchFileException failure -> failure.getFile() + ": no such file or directory";
      case AccessDeniedException failure -> failure.getFile() + ": permission denied";
      case FileAlreadyExistsException failure -> failure.getFile() + ": file exists";
      case FileSystemException failure when failure.getReason() == null -> failure.toString();
      default -> Objects.requireNonNullElseGet(error.getMessage(), error::toString);
    };
  }

  /** Unlike a flag that a hook sets, this is true before any shutdown hook has started. */
  private static boolean isShuttingDown() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException shutdownInProgress) {
      return true;
    }
  }
}
