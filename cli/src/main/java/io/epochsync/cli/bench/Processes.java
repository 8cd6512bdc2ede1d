package io.epochsync.cli.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the JDK cannot do with a process: signals, and on Linux affinity, memory and sockets. */
final class Processes {
  private static final int MAX_PIN_ATTEMPT_COUNT = 10;

  private Processes() {}

  /** Returns this process's affinity mask. */
  static List<Integer> readAllowedCores() throws IOException {
    String ranges =
        readStatus(ProcessHandle.current().pid(), "Cpus_allowed_list")
            .orElseThrow(() -> new IOException("--server-cores needs Linux"));
    return Arrays.stream(ranges.split(","))
        .map(range -> range.split("-"))
        .flatMap(
            bounds ->
                IntStream.rangeClosed(
                        Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]))
                    .boxed())
        .toList();
  }

  /** Returns the most memory that the process has had resident, or 0 if that is unknown. */
  static long readPeakResidentBytes(long pid) {
    return readStatus(pid, "VmHWM")
        .map(value -> Long.parseLong(value.split(" ")[0]) << 10)
        .orElse(0L);
  }

  /** Pins every thread. A second pass covers the threads that started during the first. */
  static void pinThreads(long pid, String cores) throws IOException, InterruptedException {
    int passCount = 0;
    for (int attempt = 0; passCount < 2; attempt++) {
      // taskset fails if a thread exits while it runs.
      if (runCommand("taskset", "-a", "-p", "-c", cores, Long.toString(pid))) {
        passCount++;
      } else if (attempt >= MAX_PIN_ATTEMPT_COUNT) {
        throw new IOException("taskset cannot pin process " + pid + " to the cores " + cores);
      }
    }
  }

  static void sendSignal(Process process, String signal) throws IOException, InterruptedException {
    if (process.isAlive()
        && !runCommand("sh", "-c", "kill -s \"$0\" \"$1\"", signal, Long.toString(process.pid()))
        && process.isAlive()) {
      throw new IOException("cannot send SIG" + signal + " to process " + process.pid());
    }
  }

  /**
   * Stops {@code process} for {@code stoppedMillis} of every {@code periodMillis}, until it exits
   * or the returned process is destroyed. The pauses of this JVM do not affect the timing.
   */
  static Process throttleProcess(Process process, int stoppedMillis, int periodMillis)
      throws IOException {
    return new ProcessBuilder(
            "sh",
            "-c",
            """
            trap 'kill -s CONT "$0"; exit' INT TERM
            while kill -s STOP "$0"; do sleep "$1"; kill -s CONT "$0"; sleep "$2"; done
            """,
            Long.toString(process.pid()),
            Double.toString(stoppedMillis / 1e3),
            Double.toString((periodMillis - stoppedMillis) / 1e3))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  /** Returns the names of the TCP sockets from {@code localPort} to {@code remotePort}. */
  static Set<String> findSockets(int localPort, int remotePort) throws IOException {
    String localSuffix = ":%04X".formatted(localPort);
    String remoteSuffix = ":%04X".formatted(remotePort);
    Set<String> sockets = new HashSet<>();
    for (Path table :
        Stream.of("tcp", "tcp6")
            .map(name -> Path.of("/proc/net", name))
            .filter(Files::exists)
            .toList()) {
      try (Stream<String> lines = Files.lines(table)) {
        lines
            .filter(line -> line.contains(localSuffix))
            .map(line -> line.strip().split(" +"))
            .filter(
                columns -> columns[1].endsWith(localSuffix) && columns[2].endsWith(remoteSuffix))
            .forEach(columns -> sockets.add("socket:[" + columns[9] + "]"));
      }
    }
    return sockets;
  }

  /** Returns whether the process holds one of {@code sockets}; see {@link #findSockets}. */
  static boolean ownsAnySocket(long pid, Set<String> sockets) throws IOException {
    try (DirectoryStream<Path> descriptors =
        Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
      for (Path descriptor : descriptors) {
        if (sockets.contains(readLinkTarget(descriptor))) {
          return true;
        }
      }
    } catch (NoSuchFileException _) {
      // The process has exited.
    }
    return false;
  }

  static boolean runCommand(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }

  private static String readLinkTarget(Path descriptor) throws IOException {
    try {
      return Files.readSymbolicLink(descriptor).toString();
    } catch (NoSuchFileException _) {
      return "";
    }
  }

  private static Optional<String> readStatus(long pid, String key) {
    try {
      return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
          .filter(line -> line.startsWith(key + ":"))
          .map(line -> line.substring(key.length() + 1).strip())
          .findAny();
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
