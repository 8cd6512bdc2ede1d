package io.epochsync.client.sqlite;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;

/** Makes transactions write their pages to the files early, and lets a test fail their commits. */
public final class FaultyDriver {
  private FaultyDriver() {}

  /** Opens a storage that calls {@code shouldFailCommit} before each commit. */
  public static SqliteStorage openStorage(Path file, BooleanSupplier shouldFailCommit) {
    return SqliteStorage.open(
        file,
        path -> wrapDriver(TestDatabases.getDriverFactory().openDatabase(path), shouldFailCommit));
  }

  private static SqliteDriver wrapDriver(SqliteDriver driver, BooleanSupplier shouldFailCommit) {
    return (SqliteDriver)
        Proxy.newProxyInstance(
            SqliteDriver.class.getClassLoader(),
            new Class<?>[] {SqliteDriver.class},
            (proxy, method, arguments) -> {
              String sql = method.getName().equals("executeStatement") ? (String) arguments[0] : "";
              if (sql.equals("COMMIT") && shouldFailCommit.getAsBoolean()) {
                throw new SQLException("disk is full");
              } else if (sql.startsWith("PRAGMA cache_size")) {
                arguments[0] = "PRAGMA cache_size = 10";
              } else if (sql.startsWith("PRAGMA synchronous")) {
                arguments[0] = "PRAGMA synchronous = OFF";
              }
              try {
                return method.invoke(driver, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
