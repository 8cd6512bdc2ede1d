package io.epochsync.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.epochsync.bench.report.Metrics;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.run.UncheckedRun;
import io.epochsync.bench.workload.WorkloadLoader;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.bench.SecretTokenIssuer;
import io.epochsync.server.auth.SharedSecret;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The main class of a {@link GeneratorProcess}. Its argument is the {@link ScratchDirectory}, which
 * it deletes when its input ends, because the node has then exited. Each line of input has the
 * index of a round and the URLs of its cluster, and gets one line of output after the round.
 */
final class GeneratorMain {
  static final String SUCCESS_PREFIX = "tablets: ";
  static final String FAILURE_PREFIX = "failure: ";

  private GeneratorMain() {}

  static void main(String[] arguments) throws IOException {
    Locale.setDefault(Locale.ROOT);
    try (ScratchDirectory scratch = new ScratchDirectory(Path.of(arguments[0]))) {
      // If memory runs out, the kernel kills this process instead of the node.
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .map(line -> List.of(line.split(" ", -1)))
          .forEach(words -> Thread.ofPlatform().start(() -> reportRound(scratch, words)));
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void reportRound(ScratchDirectory scratch, List<String> words) {
    try {
      Tally tally =
          runRound(
              scratch.path().resolve(words.getFirst()),
              Integer.parseInt(words.getFirst()),
              words.subList(1, words.size()));
      System.out.println(SUCCESS_PREFIX + tally.getCount(Metrics.CATCH_UPS));
    } catch (IOException | InterruptedException | RuntimeException error) {
      System.out.println(FAILURE_PREFIX + error.toString().replace('\n', ' '));
    }
  }

  private static Tally runRound(Path directory, int roundIndex, List<String> urls)
      throws IOException, InterruptedException {
    try (InputStream file =
        requireNonNull(GeneratorMain.class.getResourceAsStream("warm-up.yaml"))) {
      // Conflicts that are held take other paths than those that overwrite. A priority pull
      // takes the removals out of the catch-up, so the first and the last round have none.
      Map<String, String> overrides =
          Map.of(
              "seed",
              "" + roundIndex,
              "on_conflict",
              roundIndex == 1 ? "hold" : "overwrite",
              "priority_patients_per_tablet",
              roundIndex == 1 || roundIndex == 2 ? "8" : "0");
      return UncheckedRun.runWorkload(
          WorkloadLoader.parse(new String(file.readAllBytes(), UTF_8), overrides),
          urls,
          PrivateCluster.getAuthorityFile(directory),
          new SecretTokenIssuer(SharedSecret.read(directory.resolve(LocalCluster.SECRET_FILE))));
    }
  }
}
