package io.epochsync.client.sqlite;

import java.nio.file.Path;
import java.time.Duration;

/** Opens databases with the driver under test. */
public final class TestDatabases {
  /** The tag of the tests that each platform runs with its SQLite driver and its zstd decoder. */
  public static final String PLATFORM_TAG = "platform";

  private static SqliteDriver.Factory driverFactory =
      file -> new JdbcDriver(file, Duration.ofMillis(50));

  private TestDatabases() {}

  public static void setDriverFactory(SqliteDriver.Factory factory) {
    driverFactory = factory;
  }

  public static SqliteStorage openStorage(Path file) {
    return SqliteStorage.open(file, driverFactory);
  }

  public static SqliteStorage openEncryptedStorage(Path file, byte[] encryptionKey) {
    return SqliteStorage.openEncrypted(file, encryptionKey, driverFactory);
  }

  public static void executeSql(Path file, String sql) {
    try (SqlConnection connection = openConnection(file)) {
      connection.execute(sql);
    }
  }

  static SqliteDriver.Factory getDriverFactory() {
    return driverFactory;
  }

  static SqlConnection openConnection(Path file) {
    return new SqlConnection(file, driverFactory);
  }
}
