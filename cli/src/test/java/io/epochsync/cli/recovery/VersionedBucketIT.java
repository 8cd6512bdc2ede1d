package io.epochsync.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** The expiry of backups in a bucket that keeps the old versions of its objects. */
@Timeout(300)
final class VersionedBucketIT {
  /** With their delete markers, these exceed the 1,000 entries of one page of a listing. */
  private static final int EXTRA_OBJECT_COUNT = 600;

  @TempDir private static Path directory;
  private static S3Server server;
  private static S3Client client;
  private static Shell shell;
  private static LocalCluster cluster;

  @BeforeAll
  static void startServers() throws Exception {
    server = new S3Server(directory.resolve("s3"));
    client = server.createClient();
    shell = new Shell(directory, server.getEnvironment());
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(
                    directory.resolve("cluster"), 1, 2, LocalClusterOptions.findFreeBasePort(1))
                .withJvmOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1")));
    shell.runScript("epochsync backup key key");
  }

  @AfterAll
  static void stopServers() {
    server.close();
    client.close();
    shell.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Enabled", "Suspended"})
  void expiryDeletesEveryVersion(String finalStatus) throws Exception {
    String bucket = finalStatus.toLowerCase(Locale.ROOT);
    createBucket(bucket);
    String expired = takeFirstBackup(bucket);
    IntStream.range(0, EXTRA_OBJECT_COUNT)
        .parallel()
        .forEach(
            index ->
                client.putObject(
                    put -> put.bucket(bucket).key(expired + "extra-" + index),
                    RequestBody.fromString("content")));
    setVersioning(bucket, finalStatus);

    assertThat(takeBackup(bucket, "1s")).contains("has expired and is deleted");

    assertThat(listVersions(bucket, expired)).isEmpty();
    shell.runScript("epochsync backup verify s3://" + bucket + " --key-file key");
  }

  @Test
  void versionsOfAnEarlierDeletionStayUntilTheirExpiry() throws Exception {
    String bucket = "deleted";
    createBucket(bucket);
    String deleted = takeFirstBackup(bucket);
    List<ObjectVersion> versions = listVersions(bucket, deleted);
    versions.forEach(
        version -> client.deleteObject(delete -> delete.bucket(bucket).key(version.key())));

    takeBackup(bucket, "1d");
    assertThat(listVersions(bucket, deleted)).hasSameSizeAs(versions);

    takeBackup(bucket, "1s");
    assertThat(listVersions(bucket, deleted)).isEmpty();
  }

  @Test
  void lockedVersionStopsNoBackupAndIsDeletedAfterItsRelease() throws Exception {
    String bucket = "locked";
    client.createBucket(create -> create.bucket(bucket).objectLockEnabledForBucket(true));
    String expired = takeFirstBackup(bucket);
    ObjectVersion version = listVersions(bucket, expired).getFirst();
    setLegalHold(bucket, version, "ON");

    assertThat(takeBackup(bucket, "1s"))
        .contains("is complete", "still counts for backupsExpireAt")
        .doesNotContain("is deleted");

    setLegalHold(bucket, version, "OFF");
    takeBackup(bucket, "1s");
    assertThat(listVersions(bucket, expired)).isEmpty();
  }

  private static void createBucket(String bucket) {
    client.createBucket(create -> create.bucket(bucket));
    setVersioning(bucket, "Enabled");
  }

  private static void setVersioning(String bucket, String status) {
    client.putBucketVersioning(
        put -> put.bucket(bucket).versioningConfiguration(config -> config.status(status)));
  }

  private static void setLegalHold(String bucket, ObjectVersion version, String status) {
    client.putObjectLegalHold(
        put ->
            put.bucket(bucket)
                .key(version.key())
                .versionId(version.versionId())
                .legalHold(hold -> hold.status(status)));
  }

  /** Returns the key prefix of a new backup, which has expired. */
  private static String takeFirstBackup(String bucket) throws Exception {
    String id = takeBackup(bucket, "1s").replaceAll("(?s).*Backup (\\S+) is complete.*", "$1");
    Thread.sleep(2_000); // The retention, and the resolution of the cluster's time.
    assertThat(listVersions(bucket, id + "/")).isNotEmpty();
    return id + "/";
  }

  private static String takeBackup(String bucket, String retention) throws Exception {
    return shell.runScript(
        "epochsync backup run s3://%s --key-file key --data-dir cluster --once --retention %s 2>&1"
            .formatted(bucket, retention));
  }

  private static List<ObjectVersion> listVersions(String bucket, String prefix) {
    return client
        .listObjectVersionsPaginator(list -> list.bucket(bucket).prefix(prefix))
        .versions()
        .stream()
        .toList();
  }
}
