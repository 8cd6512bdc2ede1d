package io.epochsync.cli;

import static io.epochsync.core.testing.MarkerScanner.createMarkedField;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.SyncClient;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.core.testing.Conditions;
import io.epochsync.core.testing.MarkerScanner;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Purges marked data from three server processes and two Java clients, and searches their files.
 * Each marker's name starts with the record that it was written to.
 */
@Timeout(400)
final class ErasureIT {
  private static final int NODE_COUNT = 3;
  private static final int STOPPED_NODE = 2;
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(90);
  private static final List<String> RECORDS = List.of("visit", "chart");
  private static final int SPAN_BLOCK_COUNT = 5;
  private static final Pattern MERGE_COUNT = Pattern.compile("decision=\"merge_blocks\"} [1-9]");

  @TempDir private Path clusterDirectory;
  @TempDir private Path tabletDirectory;
  @TempDir private Path inputDirectory;
  private LocalCluster cluster;
  private AdminRunner admin;
  private SyncClient formerTablet;
  private SyncClient currentTablet;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(
                    clusterDirectory,
                    NODE_COUNT,
                    8,
                    LocalClusterOptions.findFreeBasePort(NODE_COUNT))
                .withConfigOverrides(Map.of("threads", Map.of("shards", 2)))
                .withJvmOptions(List.of("-Xmx512m", "-ea:io.epochsync...")));
    admin = new AdminRunner("--data-dir", clusterDirectory.toString());
    for (String team : List.of("north", "south", "east")) {
      admin.runSuccessfully("team create", team);
      admin.runSuccessfully("team grant", team, team + "-nurse");
    }
    formerTablet = openClient("north-nurse");
    currentTablet = openClient("south-nurse");
  }

  @AfterEach
  void stopCluster() {
    formerTablet.close();
    currentTablet.close();
    cluster.close();
  }

  @Test
  void noFileHoldsAPurgedRecordOrPatientOnceItIsErased() throws Exception {
    writeHistory();
    rebuildNodeFromSnapshots();
    for (int node = 0; node < NODE_COUNT; node++) {
      assertThat(MarkerScanner.findMarkers(cluster.getDataDirectory(node)))
          .containsAll(listMarkers("visit", "chart"));
    }
    assertThat(MarkerScanner.findMarkers(tabletDirectory))
        .containsExactlyInAnyOrderElementsOf(listTabletMarkers("visit", "chart"));

    purgeWhileANodeIsDown("purge records p1 visit", "visit");
    syncTablets();
    assertOnlyMarkersOf("chart");
    assertThat(admin.readJson("patient show p1").findValuesAsText("record"))
        .containsExactly("chart");
    assertThat(currentTablet.getPatient("p1").orElseThrow().records()).containsOnlyKeys("chart");

    String purge = purgeWhileANodeIsDown("purge patient p1", "chart");
    Conditions.waitUntil(
        "only the offline tablet is pending",
        () -> listPendingUsers(purge).equals(List.of("south-nurse")));
    syncTablets();
    assertOnlyMarkersOf();
    Conditions.waitUntil("no tablet is pending", () -> listPendingUsers(purge).isEmpty());
  }

  @Test
  void purgedDataOfAStoredSpanIsNeitherSentNorKept() throws Exception {
    Path input =
        Files.write(
            inputDirectory.resolve("patients.jsonl"),
            List.of(formatImport("p1", RECORDS), formatImport("p2", List.of("other"))));
    admin.runSuccessfully("import", input);
    admin.runSuccessfully("team grant north south-nurse");
    syncTablets();
    // Each large value seals a block.
    for (int block = 0; block < SPAN_BLOCK_COUNT; block++) {
      writeMarkers(formerTablet, "merged");
      Field large = Edit.createTextField("large", "x".repeat(400_000 + block));
      formerTablet.write(Edit.of("p2", Operation.update("other", large)));
    }
    formerTablet.sync(SYNC_TIMEOUT).join();
    for (int node = 0; node < NODE_COUNT; node++) {
      waitUntilMerged(node);
      assertThat(MarkerScanner.findMarkers(cluster.getDataDirectory(node)))
          .contains("visit-merged");
    }

    admin.runSuccessfully("purge records p1 visit");
    syncTablets();
    admin.runSuccessfully("purge patient p1 --wait");

    assertThat(currentTablet.getPatient("p1").orElseThrow().records()).containsOnlyKeys("chart");
    assertThat(MarkerScanner.findMarkers(tabletDirectory))
        .containsExactlyInAnyOrder("other-imported", "chart-imported", "chart-merged");
    assertThat(MarkerScanner.findMarkers(clusterDirectory)).containsExactly("other-imported");
  }

  private void waitUntilMerged(int node) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.getClientUrl(node) + "/metrics")).build();
    Conditions.waitUntil(
        "node " + node + " has merged blocks",
        () ->
            MERGE_COUNT
                .matcher(cluster.getHttpClient().send(request, BodyHandlers.ofString()).body())
                .find());
  }

  /** Imports, shares and reassigns patient p1, and leaves a held write and an overwritten value. */
  private void writeHistory() throws IOException {
    Path input =
        Files.write(
            inputDirectory.resolve("patients.jsonl"),
            List.of(formatImport("p1", RECORDS), formatImport("p2", List.of("other"))));
    admin.runSuccessfully("import", input);
    syncTablets();
    admin.runSuccessfully("patient assign p1 north south");
    syncTablets();
    writeMarkers(formerTablet, "home");
    writeMarkers(currentTablet, "mirror");
    syncTablets();
    admin.runSuccessfully("patient assign p1 east south");
    writeMarkers(formerTablet, "held");
    writeMarkers(currentTablet, "moved");
    syncTablets();
    assertThat(admin.readJson("held list").findValuesAsText("reason"))
        .containsExactly("access_revoked");
  }

  /**
   * The sweep of another purge erases the logs, so an empty node can only catch up by snapshots.
   */
  private void rebuildNodeFromSnapshots() throws Exception {
    admin.runSuccessfully("patient unassign p3");
    admin.runSuccessfully("purge patient p3 --wait");
    cluster.killNode(STOPPED_NODE);
    Files.move(cluster.getDataDirectory(STOPPED_NODE), inputDirectory.resolve("discarded-data"));
    cluster.restartNode(STOPPED_NODE);
    writeMarkers(currentTablet, "logged");
    syncTablets();
    Conditions.waitUntil(
        "the restarted node has logged the write",
        () ->
            MarkerScanner.findMarkers(cluster.getDataDirectory(STOPPED_NODE))
                .contains("visit-logged"));
  }

  private String purgeWhileANodeIsDown(String command, String record) throws Exception {
    cluster.killNode(STOPPED_NODE);
    String purge = admin.readJson(command).get("purge").asText();
    assertThat(admin.readJson("purge sweep").get("pendingPurges").asInt()).isEqualTo(1);
    Conditions.waitUntil(
        "only the stopped node is pending",
        () -> readPurge(purge).get("pendingReplicas").toString().equals("[" + STOPPED_NODE + "]"));
    assertThat(readPurge(purge).get("status").asText()).isEqualTo("fenced");
    assertThat(MarkerScanner.findMarkers(cluster.getDataDirectory(0)))
        .noneMatch(marker -> marker.startsWith(record));
    assertThat(MarkerScanner.findMarkers(cluster.getDataDirectory(STOPPED_NODE)))
        .containsAll(listMarkers(record));

    cluster.restartNode(STOPPED_NODE);
    Conditions.waitUntil(
        "the purge is erased", () -> readPurge(purge).get("status").asText().equals("erased"));
    return purge;
  }

  private void assertOnlyMarkersOf(String... records) throws IOException {
    assertThat(MarkerScanner.findMarkers(clusterDirectory))
        .containsExactlyInAnyOrderElementsOf(listMarkers(records));
    assertThat(MarkerScanner.findMarkers(tabletDirectory))
        .containsExactlyInAnyOrderElementsOf(listTabletMarkers(records));
  }

  /** A tablet that has lost the patient keeps no text of its held write. */
  private static List<String> listTabletMarkers(String... records) {
    return listMarkers(records).stream().filter(marker -> !marker.endsWith("-held")).toList();
  }

  /** Returns the markers of {@code records} of p1, and that of the patient that is not purged. */
  private static List<String> listMarkers(String... records) {
    List<String> markers = new ArrayList<>(List.of("other-imported"));
    for (String record : records) {
      Stream.of("imported", "home", "mirror", "held", "moved", "logged")
          .forEach(step -> markers.add(record + "-" + step));
    }
    return markers;
  }

  private static void writeMarkers(SyncClient tablet, String step) {
    tablet.write(
        Edit.of(
            "p1",
            RECORDS.stream()
                .map(
                    record ->
                        Operation.update(
                            record, new Field(step, createMarkedField(record + "-" + step).json())))
                .toArray(Operation[]::new)));
  }

  private static String formatImport(String patient, List<String> records) {
    return records.stream()
        .map(
            record ->
                "{'record':'%s','fields':{'note':%s}}"
                    .formatted(
                        record,
                        new String(
                            createMarkedField(record + "-imported").json(),
                            StandardCharsets.UTF_8)))
        .collect(
            Collectors.joining(
                ",", "{'patient':'" + patient + "','teams':['north'],'records':[", "]}"))
        .replace('\'', '"');
  }

  private JsonNode readPurge(String purge) throws IOException {
    return admin.readJson("purge show", purge);
  }

  private List<String> listPendingUsers(String purge) throws IOException {
    return readPurge(purge).get("pendingDevices").findValuesAsText("user");
  }

  private SyncClient openClient(String user) {
    return SyncClient.open(
        ClientConfig.of(cluster.getClientUrls(), () -> cluster.createDeviceToken(user, "tablet")),
        SqliteStorage.open(tabletDirectory.resolve(user + ".db")));
  }

  private void syncTablets() {
    formerTablet.sync(SYNC_TIMEOUT).join();
    currentTablet.sync(SYNC_TIMEOUT).join();
  }
}
