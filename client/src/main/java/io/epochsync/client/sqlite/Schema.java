package io.epochsync.client.sqlite;

import io.epochsync.client.runtime.BootTime;
import io.epochsync.client.store.Identity;
import io.epochsync.client.store.Storage.ClockRow;
import io.epochsync.client.store.Storage.MetadataRow;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;

/**
 * The tables of each format version, and the migration to the current one. An older version stays
 * readable, because a full disk can delay its migration.
 */
final class Schema {
  static final int VERSION = 6;

  /** Release 0.1.0 wrote this version, which has no metadata. Release 0.2.0 wrote version 3. */
  private static final int OLDEST_VERSION = 2;

  /** Release 0.3.0 wrote this version, which has no offline clock and one table of writes. */
  private static final int STORE_ID_VERSION = 4;

  /** Release 0.4.0 wrote this version, which has no {@code synced_millis} and no withdrawals. */
  private static final int OFFLINE_CLOCK_VERSION = 5;

  static final String WRITE_TABLE =
      "CREATE TABLE local_write (sequence INTEGER PRIMARY KEY, data BLOB NOT NULL)";
  private static final String METADATA_TABLE =
      "CREATE TABLE metadata (id INTEGER PRIMARY KEY, user TEXT, device TEXT, last_key_millis INTEGER NOT NULL, needs_owner_proof INTEGER NOT NULL, store_id TEXT, history TEXT, sent_key_millis INTEGER NOT NULL, clock_millis INTEGER NOT NULL, clock_offset_millis INTEGER NOT NULL, boot_id TEXT, uptime_millis INTEGER NOT NULL)";
  private static final String SYNCED_COLUMN = "synced_millis INTEGER NOT NULL DEFAULT 0";
  private static final String[] TABLES = {
    "CREATE TABLE team (team TEXT PRIMARY KEY, cursor TEXT, last_sync_millis INTEGER NOT NULL, "
        + SYNCED_COLUMN
        + ")",
    "CREATE TABLE copy (id INTEGER PRIMARY KEY, team TEXT NOT NULL, patient TEXT NOT NULL, is_partial INTEGER NOT NULL, version INTEGER NOT NULL, through_version INTEGER NOT NULL, base_bytes INTEGER NOT NULL, delta_bytes INTEGER NOT NULL)",
    PackTable.SCHEMA,
    "CREATE TABLE purge (patient TEXT, record TEXT, PRIMARY KEY (patient, record)) WITHOUT ROWID",
    WRITE_TABLE,
    "CREATE TABLE erasure_request (id INTEGER PRIMARY KEY)",
    METADATA_TABLE
  };

  private Schema() {}

  /** Returns the database's format version, which is 0 if it is new. Throws if it is unknown. */
  static int readVersion(SqlConnection connection) {
    int version = connection.readPragma("user_version");
    if (version != 0 && (version < OLDEST_VERSION || version > VERSION)) {
      throw connection.wrap(
          new SQLException(
              "format version is " + version + ", expected " + OLDEST_VERSION + " to " + VERSION));
    }
    return version;
  }

  /** Changes the tables of {@code version} to the current ones, in the caller's transaction. */
  static void migrate(SqlConnection connection, int version) {
    if (version == 0) {
      for (String statement : TABLES) {
        connection.execute(statement);
      }
    } else {
      MetadataRow metadata = readMetadata(connection, version);
      connection.execute("DROP TABLE IF EXISTS metadata");
      connection.execute(METADATA_TABLE);
      writeMetadata(connection, metadata);
      connection.execute("ALTER TABLE team ADD COLUMN " + SYNCED_COLUMN);
    }
    connection.execute("PRAGMA user_version = " + VERSION);
  }

  /** Returns the query for the columns of a {@code TeamRow}. */
  static String selectTeams(int version) {
    return "SELECT team, cursor, last_sync_millis, "
        + (version > OFFLINE_CLOCK_VERSION ? "synced_millis" : "0")
        + " FROM team";
  }

  static MetadataRow readMetadata(SqlConnection connection, int version) {
    String columns =
        "id, user, device, last_key_millis, "
            + (version >= STORE_ID_VERSION
                ? "needs_owner_proof, store_id, history, sent_key_millis, "
                : "0, NULL, NULL, 0, ")
            + (version >= OFFLINE_CLOCK_VERSION
                ? "clock_millis, clock_offset_millis, boot_id, uptime_millis"
                : "0, 0, NULL, 0");
    List<MetadataRow> rows =
        version == OLDEST_VERSION
            ? Collections.emptyList()
            : connection.query(
                "SELECT " + columns + " FROM metadata",
                row ->
                    new MetadataRow(
                        row.findString(2) == null
                            ? null
                            : new Identity(row.getString(2), row.findString(3)),
                        row.getLong(4),
                        row.getBoolean(5),
                        row.findString(6),
                        row.findString(7),
                        row.getLong(8),
                        new ClockRow(
                            row.getLong(9),
                            row.getLong(10),
                            row.findString(11) == null
                                ? null
                                : new BootTime(row.getString(11), row.getLong(12)))));
    MetadataRow metadata = rows.isEmpty() ? MetadataRow.INITIAL : rows.get(0);
    boolean hasUnownedData =
        version < STORE_ID_VERSION
            && metadata.owner() == null
            && !connection
                .query("SELECT 1 FROM team UNION SELECT 1 FROM local_write", row -> true)
                .isEmpty();
    return hasUnownedData ? metadata.withOwner(null, true) : metadata;
  }

  static void writeMetadata(SqlConnection connection, MetadataRow row) {
    Identity owner = row.owner();
    BootTime bootTime = row.clock().bootTime();
    connection.update(
        "REPLACE INTO metadata VALUES (1, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
        owner == null ? null : owner.user(),
        owner == null ? null : owner.device(),
        row.lastKeyMillis(),
        row.needsOwnerProof() ? 1 : 0,
        row.storeId(),
        row.history(),
        row.sentKeyMillis(),
        row.clock().timeMillis(),
        row.clock().offsetMillis(),
        bootTime == null ? null : bootTime.bootId(),
        bootTime == null ? 0L : bootTime.uptimeMillis());
  }
}
