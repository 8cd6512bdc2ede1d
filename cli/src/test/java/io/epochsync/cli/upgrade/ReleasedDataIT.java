package io.epochsync.cli.upgrade;

import static io.epochsync.cli.upgrade.ApiCall.ADMINISTRATOR;
import static io.epochsync.cli.upgrade.ReleaseFixture.BACKUP_DIRECTORY;
import static io.epochsync.cli.upgrade.ReleaseFixture.BACKUP_KEY_FILE;
import static io.epochsync.cli.upgrade.ReleaseFixture.EXPORT_FILE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.cli.recovery.Shell;
import io.epochsync.cli.upgrade.ReleaseFixture.Exchange;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.SyncClient;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.netty.NettyEventLoop;
import io.epochsync.consensus.netty.NettyNetwork;
import io.epochsync.core.model.Lists;
import io.epochsync.core.testing.Conditions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts server processes on the directories that {@link FixtureGenerator} left after SIGKILL. The
 * archive {@code level-5} is from the last commit of that level, c9bbec8d.
 */
@Timeout(300)
final class ReleasedDataIT {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0", "level-5", "0.5.0"})
  void everythingThatAReleaseAcknowledgedIsOnEveryReplica(String release) throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractArchive(release, directory);
    LocalClusterOptions options = ReleaseFixture.createOptions(directory, "");
    Exchange purges =
        fixture.reads().stream()
            .filter(read -> read.call().path().endsWith("/purges"))
            .findFirst()
            .orElseThrow();
    List<Exchange> reads = Lists.subtract(fixture.reads(), List.of(purges));
    int level = release.equals("0.5.0") ? 6 : 5;
    List<Exchange> charts;
    try (LocalCluster cluster = LocalCluster.start(options)) {
      assertThat(
              ApiCall.ofAdminRead("teams/north/devices")
                  .send(cluster, 0)
                  .findValues("missingChangeCount")
                  .stream()
                  .anyMatch(JsonNode::isNumber))
          .as("whether a store has a missingChangeCount")
          .isEqualTo(level == 6);
      assertResponsesOnEveryNode(cluster, reads);
      if (Set.of("level-5", "0.5.0").contains(release)) {
        assertResyncOfBundledTeam(cluster);
      }
      assertRetriesAreDuplicates(cluster, fixture.writes());
      assertPurgesAreErased(cluster, purges);
      assertResponsesOnEveryNode(cluster, reads);
      assertReassignmentsFinish(cluster, fixture.movingPatients());
      assertStaleWritesAreHeld(cluster);
      if (Set.of("0.1.0", "0.2.0").contains(release)) {
        assertOldCursorNeedsNoTokenUntilADeviceIsRevoked(cluster, reads);
      }
      charts = writeToEveryPatient(cluster);
      cluster.killNode(0);
    }
    // Node 0 replays entries of both releases, and the others load checkpoints of this one.
    try (LocalCluster cluster = LocalCluster.start(options)) {
      assertRetriesAreDuplicates(cluster, fixture.writes());
      assertResponsesOnEveryNode(cluster, charts);
      AdminRunner admin = new AdminRunner("--data-dir", directory.toString());
      assertThat(admin.runUnsuccessfully("commit-feature-level 99")).contains("cannot commit");
      Conditions.waitUntil(
          "no replica waits or has diverged",
          () -> admin.readJson("status").get("isSettled").asBoolean());
      assertThat(admin.runSuccessfully("status")).contains("feature level: " + level);
      admin.runSuccessfully("commit-feature-level 6");
      assertThat(admin.runSuccessfully("status")).contains("feature level: 6");
      assertRetriesAreDuplicates(cluster, fixture.writes());
      assertResponsesOnEveryNode(cluster, charts);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0", "level-5", "0.5.0"})
  void backupOfAReleaseIsRestored(String release) throws Exception {
    ReleaseFixture fixture = ReleaseFixture.extractArchive(release, directory);
    String archive = " " + BACKUP_DIRECTORY + " --key-file " + BACKUP_KEY_FILE;
    try (Shell shell = new Shell(directory, Map.of())) {
      String dataId =
          ApiCall.MAPPER
              .readTree(shell.runScript("epochsync backup verify --json" + archive))
              .at("/backups/0/dataId")
              .asText();
      LocalClusterOptions options =
          LocalClusterOptions.of(
                  directory.resolve("restored"), 1, 3, LocalClusterOptions.findFreeBasePort(1))
              .withJvmOptions(List.of("-Xmx512m"))
              .withConfigOverrides(Map.of("cluster", Map.of("restoreDataId", dataId)));
      try (LocalCluster cluster = LocalCluster.start(options)) {
        shell.runScript("epochsync restore --data-dir restored" + archive);
        ApiCall.ofAdmin("POST", "cluster/open", "").send(cluster, 0);

        List<Exchange> reads =
            fixture.reads().stream()
                .filter(read -> read.call().path().matches("/v1/admin/(patients/.*|.*/late-notes)"))
                .toList();
        assertThat(reads).hasSizeGreaterThan(50);
        assertResponsesOnEveryNode(cluster, reads);
        assertRetriesAreDuplicates(cluster, fixture.writes());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.3.0", "0.4.0", "level-5", "0.5.0"})
  void exportOfAReleaseContinuesAtItsCheckpoint(String release) throws Exception {
    ReleaseFixture.extractArchive(release, directory);
    try (Shell shell = new Shell(directory, Map.of());
        LocalCluster cluster = LocalCluster.start(ReleaseFixture.createOptions(directory, ""))) {
      shell.runScript(
          "epochsync export later.jsonl --data-dir . --checkpoint-file "
              + EXPORT_FILE
              + ".checkpoint");

      Map<String, JsonNode> lastEvents = new TreeMap<>();
      for (String line : shell.runScript("cat " + EXPORT_FILE + " later.jsonl").lines().toList()) {
        JsonNode event = ApiCall.MAPPER.readTree(line);
        JsonNode previous =
            event.has("sequence") ? lastEvents.put(event.get("patient").asText(), event) : null;
        if (previous != null) {
          assertThat(event.get("sequence").asLong())
              .as(line)
              .isEqualTo(previous.get("sequence").asLong() + 1);
        }
      }
      for (String patient : List.of("large", "b-single", "b-shared", "b-moved")) {
        assertThat(lastEvents.get(patient).get("version"))
            .isEqualTo(ApiCall.ofAdminRead("patients/" + patient).send(cluster, 0).get("version"));
      }
    }
  }

  @Test
  void nodeThatFindsAPeerOfTheFirstReleaseChangesNoFile() throws Exception {
    ReleaseFixture.extractArchive("0.1.0", directory);
    Map<Path, Integer> checksums = hashDataFiles();
    try (NettyEventLoop loop = new NettyEventLoop(1, _ -> {})) {
      NettyNetwork peer =
          NettyNetwork.bind(
              loop, new InetSocketAddress("127.0.0.1", 0), null, new LevelRange(1, 1));
      // The peer refuses every handshake, so it needs no receiver.
      loop.execute(() -> peer.start(1, 9, null));
      String address = "127.0.0.1:" + peer.getLocalAddress().getPort();
      LocalClusterOptions options =
          ReleaseFixture.createOptions(directory, "")
              .withConfigOverrides(Map.of("cluster", Map.of("seeds", List.of(address))));

      assertThatThrownBy(() -> LocalCluster.start(options).close())
          .hasMessageContaining("exited with code 1")
          .hasMessageContaining(address + " runs a release that supports feature level 1");
    }
    assertThat(hashDataFiles()).isNotEmpty().isEqualTo(checksums);
  }

  private Map<Path, Integer> hashDataFiles() throws IOException {
    Map<Path, Integer> checksums = new TreeMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.toList()) {
        if (file.getParent().endsWith("log") || file.getParent().endsWith("store")) {
          checksums.put(file, Arrays.hashCode(Files.readAllBytes(file)));
        }
      }
    }
    return checksums;
  }

  /** The reads include pulls from old cursors, whose events would differ after a resync. */
  private static void assertResponsesOnEveryNode(LocalCluster cluster, List<Exchange> reads)
      throws Exception {
    for (Exchange read : reads) {
      for (int node = 0; node < cluster.getClientUrls().size(); node++) {
        JsonNode actual = read.call().send(cluster, node);
        assertThat(containsJson(actual, read.response()))
            .as("node %d, %s:%n%s%nexpected:%n%s", node, read.call(), actual, read.response())
            .isTrue();
      }
    }
  }

  /** Only a client library reads bundles. */
  private void assertResyncOfBundledTeam(LocalCluster cluster) {
    String token = cluster.createDeviceToken(ReleaseFixture.BUNDLED_TEAM + "-nurse", "tablet");
    try (SyncClient client =
        SyncClient.open(
            ClientConfig.of(cluster.getClientUrls(), () -> token),
            SqliteStorage.open(directory.resolve("tablet.db")))) {
      client.sync(Duration.ofMinutes(2)).join();
      assertThat(client.listPatients(ReleaseFixture.BUNDLED_TEAM))
          .hasSize(ReleaseFixture.BUNDLED_PATIENT_COUNT)
          .allSatisfy(
              patient ->
                  assertThat(client.getPatient(patient).orElseThrow().records())
                      .isEqualTo(
                          Map.of(
                              "chart",
                              Map.of("pulse", "64"),
                              "visit",
                              Map.of("dose", '"' + patient + '"'))));
    }
  }

  private static void assertRetriesAreDuplicates(LocalCluster cluster, List<Exchange> writes)
      throws Exception {
    int heldCount = 0;
    for (Exchange write : writes) {
      JsonNode result = write.call().send(cluster, 0).at("/results/0");
      for (String member : List.of("status", "reason", "version")) {
        assertThat(result.get(member))
            .as("%s got %s", write.call(), result)
            .isEqualTo(write.response().get(member));
      }
      String status = result.get("status").asText();
      if (status.equals("applied")) {
        assertThat(result.get("duplicate").asBoolean()).as("%s", write.call()).isTrue();
      }
      heldCount += status.equals("held") ? 1 : 0;
    }
    assertThat(ApiCall.ofAdminRead("held").send(cluster, 0).get("held")).hasSize(heldCount);
    JsonNode counts = ApiCall.ofAdminRead("held/teams").send(cluster, 0);
    assertThat(counts.get("total").asInt()).isEqualTo(heldCount);
    assertThat(counts.get("teams")).isNotEmpty();
    for (JsonNode queue : counts.get("teams")) {
      assertThat(
              ApiCall.ofAdminRead("held?team=" + queue.get("team").asText())
                  .send(cluster, 0)
                  .get("held"))
          .hasSize(queue.get("count").asInt());
    }
  }

  /** The purges were fenced at the kill. */
  private static void assertPurgesAreErased(LocalCluster cluster, Exchange listing)
      throws Exception {
    ApiCall.ofAdmin("POST", "erasure-sweeps", "").send(cluster, 0);
    Conditions.waitUntil(
        "the purges are erased",
        () -> !listing.call().send(cluster, 0).findValuesAsText("status").contains("fenced"));
    listing
        .response()
        .get("purges")
        .forEach(purge -> ((ObjectNode) purge).put("status", "erased").remove("erasedAt"));
    assertResponsesOnEveryNode(cluster, List.of(listing));
  }

  private static void assertReassignmentsFinish(LocalCluster cluster, List<String> patients)
      throws Exception {
    for (String patient : patients) {
      ApiCall.ofAdmin("PUT", "patients/" + patient + "/teams", "{'teams':['east']}")
          .send(cluster, 0);
      JsonNode chart = ApiCall.ofAdminRead("patients/" + patient).send(cluster, 0);
      assertThat(chart.get("teams")).hasToString("[\"east\"]");
      assertThat(chart.at("/records/0/fields/pulse").asInt()).isEqualTo(64);
    }
    assertThat(listPatients(cluster, "source")).isEmpty();
    assertThat(listPatients(cluster, "destination")).isEmpty();
  }

  /** A cursor of 0.1.0 or 0.2.0 names no device, so it could be that of the revoked one. */
  private static void assertOldCursorNeedsNoTokenUntilADeviceIsRevoked(
      LocalCluster cluster, List<Exchange> reads) throws Exception {
    ApiCall pull =
        reads.stream()
            .map(Exchange::call)
            .filter(
                call ->
                    call.caller().equals("north-nurse/tablet") && call.body().contains("cursor"))
            .findFirst()
            .orElseThrow();
    ApiCall tokenless =
        ApiCall.ofPull(
            ApiCall.NO_TOKEN,
            "north",
            pull.body().replace("{", "{'user':'north-nurse','device':'tablet',"));
    ApiCall.ofAdmin("PUT", "patients/visitor/teams", "{'teams':['north']}").send(cluster, 0);
    ApiCall.ofAdmin("POST", "purges", "{'scope':'patient','patient':'visitor'}").send(cluster, 0);
    assertThat(tokenless.send(cluster, 0).findValuesAsText("patient")).contains("visitor");

    ApiCall.ofAdmin("DELETE", "users/north-nurse/devices/stolen", "").send(cluster, 0);
    assertThat(tokenless.send(cluster, 0).path("detail").asText()).contains("names device tablet");
  }

  /** The stored field versions still detect a conflict. */
  private static void assertStaleWritesAreHeld(LocalCluster cluster) throws Exception {
    String operation = ApiCall.formatOperation("update", "chart", "8 mg");
    for (String patient : List.of("a-single", "b-shared")) {
      JsonNode response =
          ApiCall.ofPush("doctor/second-tablet", patient, "stale", "'baseVersion':1,", operation)
              .send(cluster, 0);
      assertThat(response.at("/results/0/reason").asText()).isEqualTo("conflict");
      ApiCall.ofAdmin("POST", "patients/" + patient + "/held/stale/discard", "").send(cluster, 0);
    }
  }

  /** Returns each patient as node 0 has it afterwards. */
  private static List<Exchange> writeToEveryPatient(LocalCluster cluster) throws Exception {
    List<Exchange> charts = new ArrayList<>();
    String operation = ApiCall.formatOperation("create", "upgraded", "6 mg");
    Set<String> patients = new TreeSet<>();
    for (String team : ApiCall.ofAdminRead("teams").send(cluster, 0).findValuesAsText("team")) {
      patients.addAll(listPatients(cluster, team));
    }
    assertThat(patients).isNotEmpty();
    for (String patient : patients) {
      ApiCall read = ApiCall.ofAdminRead("patients/" + patient);
      long version = read.send(cluster, 0).get("version").asLong();
      JsonNode response =
          ApiCall.ofPush(ADMINISTRATOR, patient, "upgraded", "", operation).send(cluster, 1);
      assertThat(response.at("/results/0/version").asLong()).isEqualTo(version + 1);
      charts.add(new Exchange(read, read.send(cluster, 0)));
    }
    return charts;
  }

  private static List<String> listPatients(LocalCluster cluster, String team) throws Exception {
    return ApiCall.ofAdminRead("teams/" + team + "/patients")
        .send(cluster, 0)
        .get("patients")
        .findValuesAsText("patient");
  }

  /** Objects may have gained members, and a new cursor names a later log index. */
  private static boolean containsJson(JsonNode actual, JsonNode expected) {
    if (expected.isObject()) {
      return expected.properties().stream()
          .allMatch(
              member ->
                  member.getKey().equals("cursor")
                      ? actual.path("cursor").getNodeType() == member.getValue().getNodeType()
                      : containsJson(actual.path(member.getKey()), member.getValue()));
    }
    if (expected.isArray()) {
      return actual.size() == expected.size()
          && IntStream.range(0, expected.size())
              .allMatch(index -> containsJson(actual.path(index), expected.get(index)));
    }
    return actual.equals(expected);
  }
}
