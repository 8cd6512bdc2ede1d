package io.epochsync.filestore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link WriterLock} for a store without locks. The holder keeps creating the next of a series of
 * numbered files. A writer takes over by creating that file first, which ends the former holder's
 * lease, so no clocks are compared. A renewal can therefore be repeated after an outage of any
 * length. Thread-safe.
 */
final class FileLease implements WriterLock {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileLease.class);
  private static final String DIRECTORY = ".lease";
  private static final int RENEWALS_PER_TIMEOUT = 5;

  /** A file has {@code PID@SCOPE} and a random ID, or nothing once the lease is released. */
  private static final Pattern HOLDER_PATTERN = Pattern.compile("([0-9]{1,18})@(\\S+) \\S+");

  /** Processes with the same scope see each other's IDs. */
  static final String PROCESS_SCOPE = readProcessScope();

  private final FileStore store;
  private final long renewalNanos;
  private final String holder =
      ProcessHandle.current().pid() + "@" + PROCESS_SCOPE + " " + UUID.randomUUID();
  private final ScheduledExecutorService renewer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("backup-lease").factory());
  private long generation;

  /** When the first attempt to create the file of {@link #generation} started. */
  private long renewedNanos;

  /** Whether that file may be missing, or may have a successor. */
  private boolean isRenewalPending;

  /** Why the lease has ended for good. */
  private @Nullable IOException failure;

  private FileLease(FileStore store, Duration timeout) {
    this.store = store;
    renewalNanos = timeout.toNanos() / RENEWALS_PER_TIMEOUT;
  }

  /** Throws if the holder renews its lease within {@code timeout}. */
  static FileLease acquire(FileStore store, Duration timeout) throws IOException {
    FileLease lease = new FileLease(store, timeout);
    lease.takeOver();
    lease.renewer.scheduleWithFixedDelay(
        lease::tryRenew, lease.renewalNanos, lease.renewalNanos / 2, TimeUnit.NANOSECONDS);
    return lease;
  }

  @Override
  public synchronized void requireHeld() throws IOException {
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    try {
      finishRenewal();
      // A repeated renewal can find its file from long ago, which no other writer takes as new.
      if (System.nanoTime() - renewedNanos >= renewalNanos) {
        createNextFile(holder);
      }
    } catch (TransientStoreException e) {
      throw e;
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    renewer.shutdown();
    if (failure == null) {
      failure = new IOException("the lease of " + store.getLocation() + " is released");
      try {
        finishRenewal();
        createNextFile("");
      } catch (TransientStoreException e) {
        LOGGER.warn("the lease is not released, and ends at its timeout: {}", e.getMessage());
      }
    }
  }

  /** Returns the boot and the PID namespace, or a unique value where Linux's files are missing. */
  private static String readProcessScope() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip()
          + Files.readSymbolicLink(Path.of("/proc/self/ns/pid"));
    } catch (IOException _) {
      return UUID.randomUUID().toString();
    }
  }

  private synchronized void takeOver() throws IOException {
    generation = findLastGeneration(store.listFiles(DIRECTORY));
    byte[] content = store.readFile(DIRECTORY + "/" + generation);
    boolean isFree = content == null ? generation == 0 : hasEnded(new String(content, UTF_8));
    for (int poll = 0; !isFree && poll < RENEWALS_PER_TIMEOUT; poll++) {
      Tasks.sleepMillis(TimeUnit.NANOSECONDS.toMillis(renewalNanos));
      requireLastGeneration(store.listFiles(DIRECTORY));
    }
    createNextFile(holder);
  }

  /** Returns whether the lease is released, or its process in this scope has exited. */
  private static boolean hasEnded(String content) {
    Matcher matcher = HOLDER_PATTERN.matcher(content);
    return content.isEmpty()
        || (matcher.matches()
            && PROCESS_SCOPE.equals(matcher.group(2))
            && ProcessHandle.of(Long.parseLong(matcher.group(1))).isEmpty());
  }

  private void tryRenew() {
    try {
      requireHeld();
    } catch (IOException e) {
      // The holder's next check repeats the renewal, or throws its lasting failure.
      LOGGER.debug("cannot renew the lease of {}", store.getLocation(), e);
    }
  }

  private void finishRenewal() throws IOException {
    if (isRenewalPending) {
      createCurrentFile(holder);
    }
  }

  private void createNextFile(String content) throws IOException {
    renewedNanos = System.nanoTime();
    generation++;
    isRenewalPending = true;
    createCurrentFile(content);
  }

  private void createCurrentFile(String content) throws IOException {
    String name = Long.toString(generation);
    try {
      store.createFile(DIRECTORY + "/" + name, content.getBytes(UTF_8));
    } catch (FileAlreadyExistsException e) {
      throw describeConflict(e);
    }
    // The creation also succeeds if a later holder has already deleted its file of that name.
    List<String> files = store.listFiles(DIRECTORY);
    requireLastGeneration(files);
    isRenewalPending = false;
    store.deleteFiles(DIRECTORY, files.stream().filter(file -> !file.equals(name)).toList());
  }

  private void requireLastGeneration(List<String> files) throws IOException {
    if (findLastGeneration(files) != generation) {
      throw describeConflict(null);
    }
  }

  private static long findLastGeneration(List<String> files) {
    return files.stream()
        .filter(file -> file.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private IOException describeConflict(@Nullable IOException cause) {
    return new IOException("another backup is writing to " + store.getLocation(), cause);
  }
}
