package io.epochsync.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.AttachmentDescriptor;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Reference data and attachments on three server processes, with a versioned bucket of MinIO. */
@Timeout(300)
final class FileStoreIT {
  private static final String BUCKET = "backups";

  @TempDir private Path directory;
  private S3Server server;
  private LocalCluster cluster;
  private AdminRunner admin;

  @BeforeEach
  void startServers() throws Exception {
    server = new S3Server(directory.resolve("s3"));
    List<String> prefix = new ArrayList<>(List.of("env"));
    server.getEnvironment().forEach((name, value) -> prefix.add(name + "=" + value));
    Map<String, ?> files =
        Map.of("location", "s3://" + BUCKET + "/sync", "pollSeconds", 1, "deletionDelaySeconds", 0);
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(
                    directory.resolve("cluster"), 3, 4, LocalClusterOptions.findFreeBasePort(3))
                .withReplicaCount(1)
                .withCommandPrefix(_ -> prefix)
                .withConfigOverrides(Map.of("files", files))
                .withJvmOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1")));
    admin = new AdminRunner("--data-dir", directory.resolve("cluster").toString());
  }

  @AfterEach
  void stopServers() {
    cluster.close();
    server.close();
  }

  @Test
  void everyNodeServesReferenceDataAlsoWhileTheStoreIsDown() throws Exception {
    Path file = Files.writeString(directory.resolve("drugs.json"), "[\"warfarin\"]");
    assertThat(admin.runSuccessfully("reference publish drugs 7", file))
        .contains("Version 7 of drugs");
    assertThat(admin.runUnsuccessfully("reference publish drugs 6", file))
        .contains("higher version 7");
    assertThat(admin.runSuccessfully("reference list")).containsPattern("drugs +7");
    for (int index = 0; index < 3; index++) {
      int node = index;
      Conditions.waitUntil(
          "the node has polled",
          () -> send(node, "GET /v1/reference/drugs", "").statusCode() == 200);
    }

    server.close();

    assertThat(admin.runUnsuccessfully("reference list --timeout-seconds 3"))
        .contains("/reference");
    for (int node = 0; node < 3; node++) {
      assertThat(send(node, "GET /v1/reference", "").body()).contains("\"version\":7");
    }
  }

  @Test
  void reviewerDownloadsAHeldAttachmentAndAPurgeDeletesEveryVersion() throws Exception {
    try (S3Client client = server.createClient()) {
      client.putBucketVersioning(
          put ->
              put.bucket(BUCKET)
                  .versioningConfiguration(versioning -> versioning.status("Enabled")));
      for (String command :
          List.of(
              "team create north",
              "team grant north nurse",
              "patient assign p1 north",
              "team revoke north nurse")) {
        admin.runSuccessfully(command);
      }
      String push =
          """
          {"mutations":[{"key":"k","patient":"p1","operations":[{"op":"create","record":"photo","set":{"$attachment":
            {"size":6,"mediaType":"image/png","encryptionKey":"%s","chunkHashes":["%s"]}}}]}]}
          """
              .formatted(
                  "7".repeat(64), AttachmentDescriptor.computeHash("pixels".getBytes(UTF_8)));
      assertThat(send(0, "POST /v1/push", push).body()).contains("held");
      Path file = directory.resolve("photo.png");
      assertThat(admin.runUnsuccessfully("attachment download p1 photo --key k", file))
          .contains("not uploaded yet");

      for (int node = 0; node < 3; node++) {
        assertThat(
                send(node, "PUT /v1/patients/p1/attachments/photo/chunks/0?key=k", "pixels")
                    .statusCode())
            .isEqualTo(200);
      }

      assertThat(admin.runSuccessfully("attachment download p1 photo --key k", file))
          .contains("image/png");
      assertThat(file).hasContent("pixels");
      assertThat(admin.runUnsuccessfully("attachment download p1 photo --key k", file))
          .contains("must be a new file");
      admin.runSuccessfully("held release p1 k");
      admin.runSuccessfully("attachment download p1 photo", directory.resolve("released.png"));
      assertThat(directory.resolve("released.png")).hasContent("pixels");
      assertThat(countVersions(client)).isEqualTo(3);
      String purge = admin.readJson("purge patient p1").get("purge").asText();
      Conditions.waitUntil(
          "the attachment is deleted",
          () -> admin.readJson("purge show", purge).get("attachmentsDeletedAt").isTextual());
      assertThat(countVersions(client)).isZero();
    }
  }

  private static int countVersions(S3Client client) {
    var listing =
        client.listObjectVersions(list -> list.bucket(BUCKET).prefix("sync/attachments/"));
    return listing.versions().size() + listing.deleteMarkers().size();
  }

  private HttpResponse<String> send(int node, String methodAndPath, String body) throws Exception {
    String[] parts = methodAndPath.split(" ");
    return cluster
        .getHttpClient()
        .send(
            HttpRequest.newBuilder(URI.create(cluster.getClientUrl(node) + parts[1]))
                .header("Authorization", "Bearer " + cluster.createDeviceToken("nurse", "tablet"))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
  }
}
