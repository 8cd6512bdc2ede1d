package io.epochsync.cli.admin;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The batches that an unfinished import has completed, as one SHA-256 digest a line. The next run
 * does not report their patients as skipped. Losing the file only adds such notices, so it is not
 * fsynced.
 */
final class ImportCheckpoint {
  private static final String HEADER = "epochsync import checkpoint 1";

  private final @Nullable Path file;
  private final Set<String> digests = new HashSet<>();

  /** Records nothing if {@code file} is null. */
  ImportCheckpoint(@Nullable Path file) throws IOException {
    this.file = file;
    if (file == null || !Files.exists(file) || Files.size(file) == 0) {
      clear();
      return;
    }
    try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
      if (!HEADER.equals(reader.readLine())) {
        throw new IOException(file + " exists and is not an import checkpoint");
      }
      reader.lines().forEach(digests::add);
    }
  }

  static String computeDigest(byte[] batch) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(batch));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM lacks SHA-256", e);
    }
  }

  boolean contains(String digest) {
    return digests.contains(digest);
  }

  void add(String digest) throws IOException {
    if (file != null) {
      Files.writeString(file, "\n" + digest, StandardOpenOption.APPEND);
    }
  }

  void clear() throws IOException {
    digests.clear();
    try {
      if (file != null) {
        Files.writeString(file, HEADER);
      }
    } catch (IOException e) {
      throw new IOException("cannot write " + file + "; choose another --checkpoint-file", e);
    }
  }

  void delete() throws IOException {
    if (file != null) {
      Files.delete(file);
    }
  }
}
