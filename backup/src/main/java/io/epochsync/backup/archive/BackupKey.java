package io.epochsync.backup.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.streamingaead.AesGcmHkdfStreamingKey;
import com.google.crypto.tink.streamingaead.PredefinedStreamingAeadParameters;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.util.SecretBytes;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.Compression;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * Compresses and encrypts files with the operator's key. Thread-safe.
 *
 * <p>A file is a format version, a zstd section in Tink's streaming AES-256-GCM, and a CRC-32C. The
 * file's name is authenticated too, so a file cannot stand for another. The checksum tells a
 * damaged file from a wrong key.
 */
public final class BackupKey {
  private static final int KEY_BYTES = 32;
  private static final int FORMAT_VERSION = 1;

  private final StreamingAead cipher;

  @AccessesPartialKey // The key file has the raw key, so that any tool can generate it.
  private BackupKey(byte[] secret) {
    try {
      cipher =
          AesGcmHkdfStreaming.create(
              AesGcmHkdfStreamingKey.create(
                  PredefinedStreamingAeadParameters.AES256_GCM_HKDF_4KB,
                  SecretBytes.copyFrom(secret, InsecureSecretKeyAccess.get())));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM lacks AES-256-GCM", e);
    }
  }

  /** Returns the text of a new random key. */
  public static String generateText() {
    byte[] secret = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(secret);
    return Base64.getEncoder().encodeToString(secret);
  }

  /** Parses 32 bytes in base64. {@code source} names the text in an error. */
  public static BackupKey parse(String text, String source) {
    if (!text.strip().matches("[A-Za-z0-9+/]{43}=")) {
      throw new IllegalArgumentException(
          source + " is not a backup key, which is " + KEY_BYTES + " random bytes in base64");
    }
    return new BackupKey(Base64.getDecoder().decode(text.strip()));
  }

  public byte[] encryptFile(String name, ByteWriter content) throws IOException {
    ByteWriter section = new ByteWriter(content.size() / 2);
    Compression.writeSection(content, section);
    ByteArrayOutputStream file =
        new ByteArrayOutputStream(section.size() + section.size() / 128 + 128);
    file.write(FORMAT_VERSION);
    try (OutputStream output = cipher.newEncryptingStream(file, name.getBytes(UTF_8))) {
      output.write(section.getArray(), 0, section.size());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt " + name, e);
    }
    byte[] bytes = Arrays.copyOf(file.toByteArray(), file.size() + Integer.BYTES);
    return ByteBuffer.wrap(bytes).putInt(file.size(), computeChecksum(bytes, file.size())).array();
  }

  /** Returns the content of a result of {@link #encryptFile}, or throws what is wrong with it. */
  public byte[] decryptFile(String name, byte[] file) throws IOException {
    int length = file.length - Integer.BYTES;
    if (length < 1 || ByteBuffer.wrap(file).getInt(length) != computeChecksum(file, length)) {
      throw new DamagedBackupException(name, "is truncated or altered: its checksum is wrong");
    }
    if (file[0] != FORMAT_VERSION) {
      throw new DamagedBackupException(
          name, "has format " + file[0] + ", expected " + FORMAT_VERSION);
    }
    byte[] section;
    try (InputStream input =
        cipher.newDecryptingStream(
            new ByteArrayInputStream(file, 1, length - 1), name.getBytes(UTF_8))) {
      section = input.readAllBytes();
    } catch (GeneralSecurityException | IOException _) {
      throw new DamagedBackupException(
          name, "cannot be decrypted: the key is wrong, or the file was renamed or altered");
    }
    return Compression.readSection(new ByteReader(section), Integer.MAX_VALUE);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
