package io.epochsync.cli.admin;

import io.epochsync.backup.archive.Archive;
import io.epochsync.backup.archive.BackupKey;
import io.epochsync.cli.TextFiles;
import io.epochsync.filestore.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options that name the files of backups, and their key. */
final class ArchiveOptions {
  @Parameters(
      index = "0",
      paramLabel = "TARGET",
      description = "A directory, or s3://BUCKET/PREFIX with the usual AWS variables.")
  private String target;

  @Option(
      names = "--key-file",
      required = true,
      paramLabel = "FILE",
      description = "File with the key from 'epochsync backup key'.")
  private Path keyFile;

  Archive openArchive() throws IOException {
    BackupKey key = BackupKey.parse(TextFiles.readText(keyFile), keyFile.toString());
    return new Archive(FileStore.open(target), key);
  }
}
