package io.epochsync.server.policy;

import io.epochsync.server.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest valid policy of a file. One thread calls {@link #pollFile}, and any the getters.
 *
 * <p>The start of a policy can be a valid policy with fewer rules. So a change takes effect only
 * once two polls have read it, and only if it raises the version or continues the loaded file.
 */
public final class PolicyFile {
  public static final int POLL_INTERVAL_MILLIS = 1000;

  private static final Logger LOGGER = LoggerFactory.getLogger(PolicyFile.class);
  private static final int MAX_FILE_BYTES = 256 << 10;

  private final Path file;
  private byte[] loadedBytes;
  private byte @Nullable [] polledBytes;

  /** The content that has been loaded or refused, so that it is not parsed again. */
  private byte @Nullable [] examinedBytes;

  private volatile WritePolicy policy;
  private volatile @Nullable String error;

  /** Loads {@code file}, or throws {@link ConfigException} with one line for each error. */
  public PolicyFile(Path file) {
    this.file = file;
    loadedBytes = readFile();
    examinedBytes = loadedBytes;
    policy = PolicyParser.parse(file.toString(), loadedBytes);
  }

  public WritePolicy getPolicy() {
    return policy;
  }

  /** Returns why the file is not the policy that applies, or null. */
  public @Nullable String findError() {
    return error;
  }

  /** Reads the file, and applies it if it has changed and is valid. */
  public void pollFile() {
    byte[] previousBytes = polledBytes;
    polledBytes = null;
    try {
      polledBytes = readFile();
      if (Arrays.equals(polledBytes, previousBytes) && !Arrays.equals(polledBytes, examinedBytes)) {
        examinedBytes = polledBytes;
        applyContent(polledBytes);
      }
    } catch (RuntimeException failure) {
      examinedBytes = polledBytes;
      String message =
          failure instanceof ConfigException
              ? String.valueOf(failure.getMessage())
              : failure.toString();
      if (!message.equals(error)) {
        LOGGER.error(
            "version {} of the write policy stays in effect: {}", policy.getVersion(), message);
      }
      error = message;
    }
  }

  private void applyContent(byte[] bytes) {
    WritePolicy candidate = PolicyParser.parse(file.toString(), bytes);
    boolean isContinuation = Arrays.mismatch(loadedBytes, bytes) == loadedBytes.length;
    if (candidate.getVersion() <= policy.getVersion()
        && !isContinuation
        && !candidate.hasSameContent(policy)) {
      throw new ConfigException(
          "%s has changed, but version is %d, expected more than %d"
              .formatted(file, candidate.getVersion(), policy.getVersion()));
    }
    loadedBytes = bytes;
    policy = candidate;
    error = null;
    LOGGER.info("the write policy is now {}", candidate);
  }

  private byte[] readFile() {
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    } catch (IOException failure) {
      throw new ConfigException(
          "cannot read the policy file "
              + file
              + ": "
              + (failure instanceof FileSystemException
                  ? failure.getClass().getSimpleName()
                  : failure.getMessage()),
          failure);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw new ConfigException(file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
    }
    return bytes;
  }
}
