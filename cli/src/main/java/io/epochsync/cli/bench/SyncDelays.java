package io.epochsync.cli.bench;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.run.TargetCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Delays the syncs of a local cluster's nodes, through a preloaded library. Thread-safe. */
final class SyncDelays {
  private static final String SOURCE_FILE = "sync-delay.c";

  private final Path directory;
  private final Path library;
  private final int[] delaysMillis;

  /** Compiles the library into {@code directory}. */
  SyncDelays(Path directory, int nodeCount) throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    library = this.directory.resolve("sync-delay.so");
    delaysMillis = new int[nodeCount];
    Path source = this.directory.resolve(SOURCE_FILE);
    try (InputStream input = requireNonNull(SyncDelays.class.getResourceAsStream(SOURCE_FILE))) {
      Files.copy(input, source, StandardCopyOption.REPLACE_EXISTING);
    }
    // The loader splits LD_PRELOAD at these characters, and only warns about a missing library.
    if (library.toString().matches(".*[ :].*")) {
      throw new IOException(
          "a slow disk needs a data directory without spaces and colons, not " + directory);
    }
    if (!Processes.runCommand(
        "env", "cc", "-shared", "-fPIC", "-o", library.toString(), source.toString())) {
      throw new IOException("a slow disk needs Linux and a C compiler, but cc fails on " + source);
    }
  }

  /** Returns the words that start {@code node} with the library. */
  List<String> getCommandPrefix(int node) {
    return List.of("env", "LD_PRELOAD=" + library, "SYNC_DELAY_PATH=" + getDelayFile(node));
  }

  TargetCluster.ActiveFault delaySyncs(int node, int delayMillis) throws IOException {
    addDelay(node, delayMillis);
    return () -> addDelay(node, -delayMillis);
  }

  private synchronized void addDelay(int node, int delayMillis) throws IOException {
    delaysMillis[node] += delayMillis;
    Files.writeString(getDelayFile(node), Integer.toString(delaysMillis[node]));
  }

  private Path getDelayFile(int node) {
    return directory.resolve("sync-delay-" + node);
  }
}
