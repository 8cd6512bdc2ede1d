package io.epochsync.cli.bench;

import io.epochsync.bench.fault.Availability;
import io.epochsync.bench.fault.Findings;
import io.epochsync.bench.fault.History;
import io.epochsync.bench.fault.HistoryRecorder;
import io.epochsync.bench.fault.PromiseChecker;
import io.epochsync.bench.run.RemoteCluster;
import io.epochsync.cli.TextFiles;
import io.epochsync.server.auth.SharedSecret;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Records and checks the histories of fault tests. */
@Command(
    name = "history",
    description =
        "Record what clients see while you inject faults, and check it against each promise.")
public final class HistoryCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "record",
      description = "Run a contended load on an empty cluster and write its history.")
  void recordHistory(
      @Parameters(
              paramLabel = "FILE",
              description = "The history to write, as gzip-compressed JSON Lines.")
          Path historyFile,
      @Mixin TargetOptions target,
      @Option(
              names = "--seconds",
              defaultValue = "60",
              paramLabel = "N",
              description = "The duration of the load.")
          int seconds,
      @Option(
              names = "--tablets",
              defaultValue = "48",
              paramLabel = "N",
              description = "The number of tablets.")
          int tabletCount,
      @Option(
              names = "--recovery-timeout-seconds",
              defaultValue = "120",
              paramLabel = "N",
              description = "The additional time within which every call must be answered.")
          int recoverySeconds,
      @Option(
              names = "--sweep-interval-seconds",
              defaultValue = "30",
              paramLabel = "N",
              description = "The mean time between erasure sweeps, which also force checkpoints.")
          int sweepSeconds,
      @Option(
              names = "--client-command",
              paramLabel = "COMMAND",
              description =
                  "A shell command that runs another client library; see docs/internals/testing.md.")
          @Nullable String clientCommand)
      throws IOException, InterruptedException {
    HistoryRecorder.Options options =
        new HistoryRecorder.Options(
            target.urls,
            target.authorityFile,
            tabletCount,
            Duration.ofSeconds(seconds),
            Duration.ofSeconds(recoverySeconds),
            Duration.ofSeconds(sweepSeconds),
            clientCommand);
    // Fails unless each URL is valid and its node answers.
    new RemoteCluster(target.urls, target.authorityFile).close();
    HistoryRecorder.recordHistory(
        options,
        new SecretTokenIssuer(SharedSecret.read(target.secretFile)),
        historyFile,
        () -> {
          spec.commandLine().getErr().println("The load is running for " + seconds + " s.");
          Thread.sleep(options.duration());
        });
  }

  @Command(name = "check", description = "Check a history. Exits with 1 on any violation.")
  int checkHistory(
      @Parameters(paramLabel = "FILE", description = "The history to read.") Path historyFile,
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description =
                  "Lines of 'MILLISECONDS KIND' with each fault's Unix time, to measure its outage.")
          @Nullable Path faultFile)
      throws IOException {
    List<Availability.Fault> faults =
        faultFile == null
            ? List.of()
            : TextFiles.readText(faultFile)
                .lines()
                .filter(line -> !line.isBlank())
                .map(Availability.Fault::parseLine)
                .toList();
    History history = History.readFile(historyFile);
    Findings findings = PromiseChecker.checkHistory(history);
    PrintWriter output = spec.commandLine().getOut();
    history.countObservations().forEach((name, count) -> output.printf("%-40s %d%n", name, count));
    new Availability(history)
        .measureImpacts(faults)
        .forEach(impact -> output.println(impact.formatLine()));
    output.append(findings.formatSummary()).flush();
    return findings.getViolatedPromises().isEmpty() ? 0 : 1;
  }
}
