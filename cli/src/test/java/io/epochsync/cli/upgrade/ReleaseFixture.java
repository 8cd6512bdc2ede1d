package io.epochsync.cli.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * What a release responded before its nodes were killed. An archive holds it together with the
 * cluster's directory.
 *
 * @param reads the responses to reads after the last acknowledged change
 * @param writes each stored mutation with its latest result
 * @param movingPatients the patients whose reassignment the kill interrupted
 */
record ReleaseFixture(List<Exchange> reads, List<Exchange> writes, List<String> movingPatients) {
  static final int NODE_COUNT = 3;

  /** These files are in the archives from release 0.3.0 on. The export has its checkpoint. */
  static final String EXPORT_FILE = "changes.jsonl";

  static final String BACKUP_DIRECTORY = "backups";
  static final String BACKUP_KEY_FILE = "backup.key";

  /** This team, whose states are stored as bundles, is in the archives from feature level 5 on. */
  static final String BUNDLED_TEAM = "bundled";

  static final int BUNDLED_PATIENT_COUNT = 260;

  private static final int PARTITION_COUNT = 4;
  private static final String FILE_NAME = "expected.json";
  private static final String ARCHIVED_PATHS =
      String.join(
          "|",
          FILE_NAME,
          EXPORT_FILE + ".*",
          BACKUP_DIRECTORY + "/.*",
          BACKUP_KEY_FILE,
          "cluster-created",
          "files/.*",
          "node-./(node.yaml|data/(log|store)/(?!LOG).*)");

  record Exchange(ApiCall call, JsonNode response) {}

  /** The nodes resolve host names only through {@code hosts}, a hosts file's content. */
  static LocalClusterOptions createOptions(Path directory, String hosts) throws IOException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), hosts);
    return LocalClusterOptions.of(
            directory,
            NODE_COUNT,
            PARTITION_COUNT,
            LocalClusterOptions.findFreeBasePort(NODE_COUNT))
        .withJvmOptions(List.of("-Xmx512m", "-Djdk.net.hosts.file=" + hostsFile));
  }

  static ReleaseFixture extractArchive(String release, Path directory) throws IOException {
    try (ZipInputStream archive =
        new ZipInputStream(ReleaseFixture.class.getResourceAsStream(release + ".zip"))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
    return ApiCall.MAPPER.readValue(directory.resolve(FILE_NAME).toFile(), ReleaseFixture.class);
  }

  void writeArchive(Path directory, Path archiveFile) throws IOException {
    ApiCall.MAPPER.writeValue(directory.resolve(FILE_NAME).toFile(), this);
    try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(archiveFile));
        Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        String name = directory.relativize(file).toString();
        if (name.matches(ARCHIVED_PATHS)) {
          archive.putNextEntry(new ZipEntry(name));
          Files.copy(file, archive);
        }
      }
    }
  }
}
