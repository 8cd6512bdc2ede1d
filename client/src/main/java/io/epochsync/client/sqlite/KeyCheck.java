package io.epochsync.client.sqlite;

import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.StoreKeyException;
import java.nio.charset.StandardCharsets;

/** The table that only an encrypted store has. Its one row decrypts only with the store's key. */
final class KeyCheck {
  private static final String TABLE = "key_check";

  private KeyCheck() {}

  /** Call it in the transaction that creates the store. */
  static void createTable(SqlConnection connection, RowCipher cipher) {
    if (!cipher.equals(RowCipher.NONE)) {
      connection.execute("CREATE TABLE " + TABLE + " (id INTEGER PRIMARY KEY, data BLOB NOT NULL)");
      connection.update(
          "INSERT INTO " + TABLE + " VALUES (?, ?)",
          1,
          cipher.encrypt(TABLE, 1, TABLE.getBytes(StandardCharsets.UTF_8)));
    }
  }

  /**
   * Throws {@link StoreKeyException} unless the existing store was created with the key of {@code
   * cipher}.
   */
  static void verifyKey(SqlConnection connection, RowCipher cipher) {
    boolean isEncrypted = connection.hasTable(TABLE);
    if (isEncrypted == cipher.equals(RowCipher.NONE)) {
      throw new StoreKeyException(
          isEncrypted
              ? "the store is encrypted, and was opened without encryptionKey"
              : "the store is not encrypted, and only a new one can have an encryptionKey",
          null);
    }
    if (isEncrypted) {
      byte[] stored = connection.readBlob(TABLE, "data", 1);
      try {
        cipher.decrypt(TABLE, 1, stored);
      } catch (StorageException e) {
        throw new StoreKeyException("encryptionKey is not the key of the store", e.getCause());
      }
    }
  }
}
