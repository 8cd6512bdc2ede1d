package io.epochsync.android;

import android.content.Context;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.Storage;
import java.nio.file.Path;

/** Opens the client's storage on the platform's SQLite. */
public final class AndroidStorage {
  private AndroidStorage() {}

  /**
   * Opens or creates the database {@code name}. It is in the directory that Android excludes from
   * backups, because no purge could erase it from one.
   */
  public static Storage open(Context context, String name) {
    return SqliteStorage.open(resolveFile(context, name), AndroidDriver::new);
  }

  /** As {@link #open}, with the key of {@link SqliteStorage#openEncrypted(Path, byte[])}. */
  public static Storage openEncrypted(Context context, String name, byte[] encryptionKey) {
    return SqliteStorage.openEncrypted(
        resolveFile(context, name), encryptionKey, AndroidDriver::new);
  }

  private static Path resolveFile(Context context, String name) {
    if (name.isEmpty() || name.contains("/")) {
      throw new IllegalArgumentException(
          "name is \"" + name + "\", expected a file name without a directory");
    }
    return context.getNoBackupFilesDir().toPath().resolve(name);
  }
}
