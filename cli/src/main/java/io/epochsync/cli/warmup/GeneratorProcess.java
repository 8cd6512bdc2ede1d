package io.epochsync.cli.warmup;

import static io.epochsync.cli.warmup.GeneratorMain.FAILURE_PREFIX;
import static io.epochsync.cli.warmup.GeneratorMain.SUCCESS_PREFIX;

import io.epochsync.consensus.runtime.WarmUpThreads;
import io.epochsync.server.process.HelperJvm;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The process that sends a warm-up's requests. In the node's JVM, its code would take heap and the
 * compilers' time, and would change the profiles of the libraries that both use.
 */
final class GeneratorProcess implements AutoCloseable {
  private static final List<String> JVM_OPTIONS =
      List.of(
          "--sun-misc-unsafe-memory-access=allow",
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:ActiveProcessorCount=1",
          "-Xmx256m",
          "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
          "-Dio.netty.leakDetection.level=disabled");

  private final Process process;

  GeneratorProcess(ScratchDirectory scratch) throws IOException {
    process =
        HelperJvm.createProcessBuilder(JVM_OPTIONS, GeneratorMain.class, scratch.path().toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  /** Loads the cluster at {@code urls}, runs a storm, and returns how many tablets caught up. */
  CompletableFuture<Integer> runRound(int roundIndex, List<String> urls) throws IOException {
    process.outputWriter().append(roundIndex + " " + String.join(" ", urls) + "\n").flush();
    return CompletableFuture.supplyAsync(this::readResult, WarmUpThreads::startThread);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  /** Skips the JVM's own messages. */
  private int readResult() {
    String line =
        process
            .inputReader()
            .lines()
            .filter(text -> text.startsWith(SUCCESS_PREFIX) || text.startsWith(FAILURE_PREFIX))
            .findFirst()
            .orElse(FAILURE_PREFIX + "its process has exited");
    if (line.startsWith(FAILURE_PREFIX)) {
      throw new UncheckedIOException(new IOException("the load generator reports a " + line));
    }
    return Integer.parseInt(line.substring(SUCCESS_PREFIX.length()));
  }
}
