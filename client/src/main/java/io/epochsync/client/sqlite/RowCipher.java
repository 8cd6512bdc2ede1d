package io.epochsync.client.sqlite;

import io.epochsync.client.store.StorageException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Converts the blobs that have record data to their stored form, and back. */
interface RowCipher {
  /** The cipher of a store without a key. */
  RowCipher NONE =
      new RowCipher() {
        @Override
        public int getOverheadBytes() {
          return 0;
        }

        @Override
        public byte[] encrypt(String table, long rowId, byte[] plaintext) {
          return plaintext;
        }

        @Override
        public byte[] decrypt(String table, long rowId, byte[] stored) {
          return stored;
        }
      };

  /** Returns by how much the stored form is longer. */
  int getOverheadBytes();

  byte[] encrypt(String table, long rowId, byte[] plaintext);

  /**
   * Throws {@link StorageException} unless {@code stored} was encrypted with this key for that row.
   */
  byte[] decrypt(String table, long rowId, byte[] stored);

  /**
   * AES-256-GCM. A stored blob is a random nonce, the ciphertext and the tag. Its table and row ID
   * are the associated data. Not thread-safe.
   */
  final class AesGcm implements RowCipher {
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;

    /**
     * HotSpot uses the CPU's AES instructions only after many calls, so the first bytes are
     * encrypted in very short ones. See journal/client-encryption.md.
     */
    private static final int WARM_UP_BYTES = 1 << 20;

    private static final int WARM_UP_STEP_BYTES = 64;
    private static final int STEP_BYTES = 1024;

    private final SecureRandom random = new SecureRandom();
    private final SecretKeySpec key;
    private final Cipher cipher;
    private long encryptedBytes;

    AesGcm(byte[] encryptionKey) {
      if (encryptionKey.length != KEY_BYTES) {
        throw new IllegalArgumentException(
            "encryptionKey has " + encryptionKey.length + " bytes, expected " + KEY_BYTES);
      }
      key = new SecretKeySpec(encryptionKey, "AES");
      try {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      } catch (GeneralSecurityException e) {
        throw new StorageException("the platform lacks AES-GCM", e);
      }
    }

    @Override
    public int getOverheadBytes() {
      return NONCE_BYTES + TAG_BYTES;
    }

    @Override
    public byte[] encrypt(String table, long rowId, byte[] plaintext) {
      byte[] nonce = new byte[NONCE_BYTES];
      random.nextBytes(nonce);
      byte[] stored = Arrays.copyOf(nonce, plaintext.length + getOverheadBytes());
      try {
        initialize(Cipher.ENCRYPT_MODE, table, rowId, stored);
        int position = NONCE_BYTES;
        for (int start = 0; start < plaintext.length; ) {
          int stepBytes = encryptedBytes < WARM_UP_BYTES ? WARM_UP_STEP_BYTES : STEP_BYTES;
          int length = Math.min(stepBytes, plaintext.length - start);
          position += cipher.update(plaintext, start, length, stored, position);
          start += length;
          encryptedBytes += length;
        }
        cipher.doFinal(stored, position);
        return stored;
      } catch (GeneralSecurityException e) {
        throw new StorageException("cannot encrypt row " + rowId + " of table " + table, e);
      }
    }

    @Override
    public byte[] decrypt(String table, long rowId, byte[] stored) {
      try {
        initialize(Cipher.DECRYPT_MODE, table, rowId, stored);
        return cipher.doFinal(stored, NONCE_BYTES, stored.length - NONCE_BYTES);
      } catch (GeneralSecurityException | IllegalArgumentException e) {
        throw new StorageException(
            "the encrypted row " + rowId + " of table " + table + " is corrupt", e);
      }
    }

    private void initialize(int mode, String table, long rowId, byte[] stored)
        throws GeneralSecurityException {
      cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTES, stored, 0, NONCE_BYTES));
      cipher.updateAAD((table + "/" + rowId).getBytes(StandardCharsets.UTF_8));
    }
  }
}
