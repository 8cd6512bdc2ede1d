package io.epochsync.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.rocksdb.Env;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

/** Loads RocksDB. Its default loader would leave 15 MB in the temporary directory per crash. */
final class NativeLibrary {
  private static boolean loaded;

  private NativeLibrary() {}

  static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      Path directory = Files.createTempDirectory("epochsync-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
      try (var files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot extract the RocksDB library to java.io.tmpdir", e);
    }
    startFlushThread();
    loaded = true;
  }

  /**
   * A native thread inherits the niceness of its creator, so this gives flushes the priority of the
   * checkpoints that wait for them. {@link Env#lowerThreadPoolCPUPriority} would set niceness 19,
   * at which a flush starves on a busy machine.
   */
  private static void startFlushThread() {
    CompletableFuture.runAsync(
            () -> Env.getDefault().setBackgroundThreads(1, Priority.HIGH),
            task -> Thread.ofPlatform().priority(Thread.MIN_PRIORITY).start(task))
        .join();
  }
}
