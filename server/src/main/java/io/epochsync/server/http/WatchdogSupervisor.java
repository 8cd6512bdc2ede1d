package io.epochsync.server.http;

import io.epochsync.server.process.HelperJvm;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link LeaseWatchdog} of this process, and starts it again if it exits. Descriptors
 * belong to the process, so all its servers share one instance. Thread-safe.
 */
final class WatchdogSupervisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatchdogSupervisor.class);
  private static final int MFD_CLOEXEC = 1;
  private static final long ACCEPT_TIMEOUT_MILLIS = 100;
  private static final long SEND_TIMEOUT_MILLIS = 1000;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final List<String> JVM_OPTIONS = List.of("-Xmx256m", "-Xmn2m", "-Xrs");

  private static @Nullable WatchdogSupervisor instance;

  final DeadlineTable deadlines;

  private final Path deadlineFile;
  private final AtomicLong socketCount = new AtomicLong();
  private volatile @Nullable Watchdog watchdog;

  /** One process of the watchdog. */
  record Watchdog(Process process, DescriptorChannel channel) {
    /** After this call, the watchdog gets the socket also if this process stops. */
    void registerSocket(int descriptor, long id) throws IOException {
      if (!channel.trySend(new DescriptorChannel.Message(descriptor, id))) {
        process.destroyForcibly();
        channel.close();
        throw new IOException("the lease watchdog does not respond");
      }
    }
  }

  private WatchdogSupervisor() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int file =
          Libc.call("memfd_create", arena.allocateFrom("lease-deadlines").address(), MFD_CLOEXEC);
      deadlineFile = Path.of("/proc/self/fd/" + file);
    }
    deadlines = new DeadlineTable(deadlineFile);
  }

  /** The first call starts the watchdog, and waits until it runs. */
  static synchronized WatchdogSupervisor getInstance() throws IOException {
    if (instance == null) {
      try {
        WatchdogSupervisor supervisor = new WatchdogSupervisor();
        CompletableFuture<Watchdog> firstStart = new CompletableFuture<>();
        // The kernel kills the watchdog when the thread that started it ends.
        Thread.ofPlatform()
            .name("watchdog-supervisor")
            .daemon()
            .priority(Thread.NORM_PRIORITY)
            .start(() -> supervisor.superviseWatchdog(firstStart));
        firstStart.join();
        instance = supervisor;
      } catch (IOException | CompletionException error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        throw new IOException(
            "cannot start the lease watchdog, which stops record data after a revoke: " + cause,
            cause);
      }
    }
    return instance;
  }

  /** Throws while the watchdog restarts, because record data must not be sent without it. */
  Watchdog getWatchdog() throws IOException {
    Watchdog current = watchdog;
    if (current == null) {
      throw new IOException("the lease watchdog is not running");
    }
    return current;
  }

  /** Returns the ID of the socket {@code descriptor} in {@link #deadlines}. */
  long assignSlot(int descriptor) throws IOException {
    return deadlines.assignSlot(descriptor, socketCount.incrementAndGet());
  }

  private void superviseWatchdog(CompletableFuture<Watchdog> firstStart) {
    while (true) {
      try {
        Watchdog started = startWatchdog();
        watchdog = started;
        firstStart.complete(started);
        int status = started.process.onExit().join().exitValue();
        watchdog = null;
        started.channel.close();
        LOGGER.error("the lease watchdog exited with status {}, and starts again", status);
      } catch (IOException | RuntimeException error) {
        if (firstStart.completeExceptionally(error)) {
          return;
        }
        LOGGER.error("cannot start the lease watchdog, so record data is not sent", error);
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  private Watchdog startWatchdog() throws IOException {
    String name = "epochsync-watchdog-" + UUID.randomUUID();
    try (DescriptorChannel listener = DescriptorChannel.listen(name)) {
      listener.setTimeout(ACCEPT_TIMEOUT_MILLIS);
      Process process = createProcessBuilder(name).start();
      try {
        return new Watchdog(process, acceptWatchdog(listener, process));
      } catch (IOException error) {
        process.destroyForcibly();
        throw error;
      }
    }
  }

  private static DescriptorChannel acceptWatchdog(DescriptorChannel listener, Process process)
      throws IOException {
    long endNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (System.nanoTime() < endNanos) {
      DescriptorChannel channel = listener.acceptProcess(process.pid());
      if (channel != null) {
        channel.setTimeout(SEND_TIMEOUT_MILLIS);
        return channel;
      }
      if (!process.isAlive()) {
        throw new IOException("its process exited with status " + process.exitValue());
      }
    }
    throw new IOException("its process did not connect in " + START_TIMEOUT.toSeconds() + " s");
  }

  private ProcessBuilder createProcessBuilder(String channelName) {
    return HelperJvm.createProcessBuilder(JVM_OPTIONS, LeaseWatchdog.class, channelName)
        .redirectInput(deadlineFile.toFile())
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }
}
