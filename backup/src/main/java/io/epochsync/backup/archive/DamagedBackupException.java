package io.epochsync.backup.archive;

import java.io.IOException;

/** A file of a backup is missing or cannot be decoded, so repeating the read cannot succeed. */
public final class DamagedBackupException extends IOException {
  private static final long serialVersionUID = 1L;

  DamagedBackupException(String file, String problem) {
    super("the backup file " + file + " " + problem);
  }
}
