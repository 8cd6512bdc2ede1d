package io.epochsync.filestore;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats each call of a store after a {@link TransientStoreException}, and refuses each change
 * once its {@link WriterLock} is lost. Every attempt checks the lock, because the attempts can
 * outlast a lease.
 */
final class GuardedStore implements FileStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(GuardedStore.class);
  private static final long INITIAL_DELAY_MILLIS = 100;
  private static final long MAX_DELAY_MILLIS = 5000;

  private final FileStore store;
  private final Duration retryTimeout;
  private volatile WriterLock lock = () -> {};

  private interface Call<T> {
    T run() throws IOException;
  }

  private interface Change {
    void run() throws IOException;
  }

  GuardedStore(FileStore store, Duration retryTimeout) {
    this.store = store;
    this.retryTimeout = retryTimeout;
  }

  @Override
  public WriterLock lockForWriting() throws IOException {
    WriterLock acquired = runCall(store::lockForWriting);
    lock = acquired;
    return new WriterLock() {
      @Override
      public void requireHeld() throws IOException {
        runChange(() -> {});
      }

      @Override
      public void close() throws IOException {
        acquired.close();
      }
    };
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    runChange(() -> store.replaceFile(name, content));
  }

  @Override
  public void createFile(String name, byte[] content) throws IOException {
    runChange(() -> store.createFile(name, content));
  }

  @Override
  public void deleteFiles(String directory, List<String> files) throws IOException {
    // A repeat of all files would rarely finish if a fraction of the requests fails.
    for (String file : files) {
      runChange(() -> store.deleteFiles(directory, List.of(file)));
    }
  }

  @Override
  public void deleteOldVersions(String directory) throws IOException {
    runChange(() -> store.deleteOldVersions(directory));
  }

  @Override
  public List<String> listDirectoriesWithOldVersions() throws IOException {
    return runCall(store::listDirectoriesWithOldVersions);
  }

  @Override
  public String getLocation() {
    return store.getLocation();
  }

  @Override
  public byte @Nullable [] readFile(String name) throws IOException {
    return runCall(() -> Optional.ofNullable(store.readFile(name))).orElse(null);
  }

  @Override
  public boolean hasFile(String name) throws IOException {
    return runCall(() -> store.hasFile(name));
  }

  @Override
  public long readFileIdentity(String name) throws IOException {
    return store.readFileIdentity(name);
  }

  @Override
  public List<String> listDirectories() throws IOException {
    return runCall(store::listDirectories);
  }

  @Override
  public List<String> listFiles(String directory) throws IOException {
    return runCall(() -> store.listFiles(directory));
  }

  @Override
  public void close() {
    store.close();
  }

  private void runChange(Change change) throws IOException {
    runCall(
        () -> {
          lock.requireHeld();
          change.run();
          return true;
        });
  }

  private <T> T runCall(Call<T> call) throws IOException {
    @Nullable Long firstFailureNanos = null;
    for (long delayMillis = INITIAL_DELAY_MILLIS;
        ;
        delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS)) {
      try {
        return call.run();
      } catch (TransientStoreException e) {
        if (firstFailureNanos == null) {
          firstFailureNanos = System.nanoTime();
          LOGGER.warn("retrying for up to {} s: {}", retryTimeout.toSeconds(), e.getMessage());
        } else if (System.nanoTime() - firstFailureNanos >= retryTimeout.toNanos()) {
          throw e;
        }
      }
      Tasks.sleepMillis(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
    }
  }
}
