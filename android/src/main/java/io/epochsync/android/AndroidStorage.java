package io.epochsync.android;

import android.content.Context;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.Storage;

/** Opens the client's storage on the platform's SQLite. */
public final class AndroidStorage {
  private AndroidStorage() {}

  /**
   * Opens or creates the database {@code name}. It is in the directory that Android excludes from
   * backups, because no purge could erase it from one.
   */
  public static Storage open(Context context, String name) {
    if (name.isEmpty() || name.contains("/")) {
      throw new IllegalArgumentException(
          "name is \"" + name + "\", expected a file name without a directory");
    }
    return SqliteStorage.open(
        context.getNoBackupFilesDir().toPath().resolve(name), AndroidDriver::new);
  }
}
