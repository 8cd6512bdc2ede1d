package io.epochsync.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.cli.admin.AdminRunner;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyncListener;
import io.epochsync.client.ViewVersion;
import io.epochsync.client.runtime.TrustStores;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.wire.Problem;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs two Java clients on SQLite against three server processes with TLS. Each test has its own
 * team.
 */
@Timeout(180)
final class JavaClientIT {
  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(90);

  @TempDir private static Path clusterDirectory;
  private static LocalCluster cluster;
  private static AdminRunner admin;
  private static KeyStore trustStore;

  @TempDir private Path tabletDirectory;
  private final List<Event> notices = new CopyOnWriteArrayList<>();
  private final List<LocalWrite> resolvedWrites = new CopyOnWriteArrayList<>();
  private final List<String> gaps = new CopyOnWriteArrayList<>();
  private String team;
  private String user;
  private String patient;
  private SyncClient first;
  private SyncClient second;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            LocalClusterOptions.of(clusterDirectory, 3, 4, LocalClusterOptions.findFreeBasePort(3))
                .withTls(true)
                .withJvmOptions(List.of("-Xmx512m")));
    admin = new AdminRunner("--data-dir", clusterDirectory.toString());
    try (InputStream pem = Files.newInputStream(cluster.getAuthorityFile())) {
      trustStore = TrustStores.readPem(pem);
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTeam(TestInfo test) {
    String name = test.getTestMethod().orElseThrow().getName();
    team = "team|" + name;
    user = "user@" + name;
    patient = "patient:" + name;
    admin.runSuccessfully("team create", team);
    admin.runSuccessfully("team grant", team, user);
    admin.runSuccessfully("patient assign", patient, team);
    first = openClient("first");
    second = openClient("second");
    syncClients(first);
    first.write(
        Edit.of(
            patient,
            Operation.create("chart", Field.of("dose", "1.00")),
            Operation.create("visit", Edit.createTextField("note", "marker-visit"))));
    syncClients(first, second);
  }

  @AfterEach
  void closeClients() {
    first.close();
    second.close();
    assertThat(gaps).isEmpty();
  }

  @Test
  void mergesOfflineEditsAfterRestart() {
    first.write(updateChart(Field.of("pulse", "70"), Field.of("weight", "80")));
    second.write(
        updateChart(Field.of("pulse", "72"), Field.of("alert", "null")).overwriteOnConflict());
    second.close();
    second = openClient("second");
    syncClients(first, second, first);
    assertThat(readRecords(first).get("chart"))
        .isEqualTo(Map.of("dose", "1.00", "pulse", "72", "weight", "80", "alert", "null"));
    // The rest of a ViewVersion identifies its store's cursor and writes. Each store has its own
    // sync time.
    assertThat(second.getPatient(patient).orElseThrow())
        .usingRecursiveComparison()
        .ignoringFields("syncedAt")
        .withEqualsForType(
            (actual, expected) -> actual.getNumber() == expected.getNumber(), ViewVersion.class)
        .isEqualTo(first.getPatient(patient).orElseThrow());
    assertThat(resolvedWrites.getLast().result().conflicts())
        .containsExactly(new MutationResult.Conflict("chart", "pulse"));
  }

  @Test
  void holdsEditOfFormThatWasOpenedBeforeNewerOrder() {
    ViewVersion formVersion = second.getPatient(patient).orElseThrow().version();
    first.write(updateChart(Field.of("dose", "2")));
    syncClients(first, second);
    second.write(updateChart(Field.of("dose", "3")).withBaseVersion(formVersion));
    syncClients(second);
    assertThat(readRecords(second).get("chart")).containsEntry("dose", "2");
    assertThat(listReasons(second)).containsExactly("conflict");
    assertThat(second.listHeldWrites(patient).getFirst().listRecords()).containsExactly("chart");
  }

  @Test
  void holdsNewVisitOfEditThatAlsoAmendsPurgedRecord() throws IOException {
    String key =
        first.write(
            Edit.of(
                patient,
                Operation.update("visit", Edit.createTextField("note", "marker-amended")),
                Operation.create("visit-2", Edit.createTextField("note", "marker-new"))));
    admin.runSuccessfully("patient unassign", patient);
    admin.runSuccessfully("purge records", patient, "visit");
    syncClients(first, second);
    assertThat(listReasons(first)).hasSize(1);
    assertThat(admin.runSuccessfully("held show", patient, key))
        .contains("marker-new")
        .doesNotContain("marker-amended");
    assertThat(readTabletFiles()).doesNotContain("marker-");
  }

  @Test
  void keepsWriteQueuedUnderOversizedOrForeignToken() {
    String ownToken = cluster.createDeviceToken(user, "third");
    AtomicReference<String> token = new AtomicReference<>(ownToken);
    try (SyncClient client =
        SyncClient.open(
            ClientConfig.of(cluster.getClientUrls(), token::get),
            new MemoryStorage(),
            trustStore)) {
      syncClients(client);
      client.write(updateChart(Field.of("pulse", "70")));
      token.set(ownToken + "x".repeat(8300));
      assertThatThrownBy(() -> syncClients(client)).hasMessageContaining("sync failed");
      assertThat(client.listWrites()).singleElement().matches(LocalWrite::isQueued);
      token.set(cluster.createDeviceToken("other", "third"));
      assertThatThrownBy(() -> syncClients(client)).hasMessageContaining("sync failed");
      assertThatThrownBy(client::listWrites).hasMessageContaining("access refused");
      syncClients(first);
      assertThat(readRecords(first).get("chart")).doesNotContainEntry("pulse", "70");
      token.set(ownToken);
      syncClients(client, first);
      assertThat(readRecords(first).get("chart")).containsEntry("pulse", "70");
    }
  }

  @Test
  void holdsOfflineWritesAfterReassignmentUntilReview() {
    String releasedKey = first.write(updateChart(Field.of("pulse", "70")));
    String discardedKey = first.write(updateChart(Field.of("weight", "80")));
    admin.runSuccessfully("patient unassign", patient);
    syncClients(first);
    assertThat(first.getPatient(patient)).isEmpty();
    assertThat(listReasons(first)).containsExactly("access_revoked", "access_revoked");
    assertThat(admin.runSuccessfully("held list --patient", patient))
        .contains(releasedKey, discardedKey);
    assertThat(admin.runSuccessfully("held show", patient, releasedKey))
        .containsPattern("pulse.*70");
    // The second write depends on the first, which can be released alone only after this.
    admin.runSuccessfully("held discard", patient, discardedKey);
    admin.runSuccessfully("held release", patient, releasedKey);
    admin.runSuccessfully("patient assign", patient, team);
    first.recheckHeldWrites();
    syncClients(first);
    assertThat(listReasons(first)).containsExactly("discarded");
    assertThat(readRecords(first).get("chart")).containsOnlyKeys("dose", "pulse");
  }

  @Test
  void erasesPurgedRecordFromFilesAndConfirmsIt() throws Exception {
    second.write(
        Edit.of(patient, Operation.update("visit", Edit.createTextField("plan", "marker-queued"))));
    assertThat(readTabletFiles()).contains("marker-visit", "marker-queued");
    String purge = admin.readJson("purge records", patient, "visit").get("purge").asText();
    syncClients(first, second);
    assertThat(readTabletFiles()).doesNotContain("marker-");
    assertThat(readRecords(second)).containsOnlyKeys("chart");
    assertThat(listReasons(second)).containsExactly("purged");
    Conditions.waitUntil(
        "no device is pending",
        () -> admin.runSuccessfully("purge show", purge).contains("pending devices: -"));
  }

  @Test
  void resyncsSplitStateAfterTruncation() {
    Random random = new Random(1);
    for (int index = 0; index < 200; index++) {
      first.write(
          Edit.of(
              patient,
              Operation.create("r" + index, Field.of("serial", Long.toString(random.nextLong())))));
    }
    first.write(Edit.of(patient, Operation.delete("visit")));
    syncClients(first);
    admin.runSuccessfully("truncate --before", Instant.now());
    syncClients(second);
    assertThat(((Event.Resync) notices.getLast()).reason())
        .isEqualTo(Event.ResyncReason.TOMBSTONE_HORIZON_PASSED);
    assertThat(readRecords(second)).hasSize(201).isEqualTo(readRecords(first));
  }

  @Test
  void followsNewPatientsAndRevocations() throws Exception {
    first.startFollowing();
    second.startFollowing();
    first.write(Edit.of(patient + "-new", Operation.create("chart")).createPatientIn(team));
    Conditions.waitUntil("both patients have arrived", () -> second.listPatients(team).size() == 2);
    admin.runSuccessfully("device revoke", user, "second");
    Conditions.waitUntil("the revoked device has no team", () -> second.listTeams().isEmpty());
    assertThat(first.listTeams()).containsExactly(team);
    admin.runSuccessfully("team revoke", team, user);
    Conditions.waitUntil("the former member has no team", () -> first.listTeams().isEmpty());
    // A former member erases its own writes once a status call has confirmed the loss.
    syncClients(first);
    first.close();
    second.close();
    assertThat(readTabletFiles()).doesNotContain("marker-");
  }

  @Test
  void appliesEachWriteOnceWhileEveryNodeIsKilled() throws Exception {
    long version = first.getPatient(patient).orElseThrow().version().getNumber();
    first.startFollowing();
    second.startFollowing();
    for (int node = 0; node < 3; node++) {
      for (int index = 0; index < 100; index++) {
        first.write(updateChart(Field.of("version", Long.toString(++version))));
        if (index == 50) {
          cluster.killNode(node);
        }
      }
      String expected = Long.toString(version);
      Conditions.waitUntil(
          "the write has arrived",
          () -> expected.equals(readRecords(second).get("chart").get("version")));
      cluster.restartNode(node);
    }
    syncClients(first, second);
    assertThat(first.listWrites()).isEmpty();
    assertThat(second.getPatient(patient).orElseThrow().version().getNumber()).isEqualTo(version);
  }

  @Test
  void refusesUntrustedCertificate() throws Exception {
    try (SyncClient client = SyncClient.open(createConfig("third"), new MemoryStorage())) {
      CompletableFuture<Problem> firstProblem = new CompletableFuture<>();
      client.addListener(
          new SyncListener() {
            @Override
            public void onProblem(Problem problem) {
              firstProblem.complete(problem);
            }
          });
      client.startFollowing();
      Conditions.waitUntil("a problem is reported", firstProblem::isDone);
      assertThat(firstProblem.join().detail()).contains("SSLHandshakeException");
    }
  }

  private ClientConfig createConfig(String device) {
    return ClientConfig.of(cluster.getClientUrls(), () -> cluster.createDeviceToken(user, device))
        .withMaxPageBytes(Limits.MIN_PAGE_BYTES);
  }

  private SyncClient openClient(String device) {
    SyncClient client =
        SyncClient.open(
            createConfig(device),
            SqliteStorage.open(tabletDirectory.resolve(device + ".db")),
            trustStore);
    client.addListener(
        new SyncListener() {
          @Override
          public void onNotice(String noticeTeam, Event notice) {
            notices.add(notice);
          }

          @Override
          public void onWriteResolved(LocalWrite write) {
            resolvedWrites.add(write);
          }

          @Override
          public void onGap(String gapTeam, String gapPatient, String detail) {
            gaps.add(detail);
          }
        });
    return client;
  }

  private Edit updateChart(Field... fields) {
    return Edit.of(patient, Operation.update("chart", fields));
  }

  private Map<String, Map<String, String>> readRecords(SyncClient client) {
    return client.getPatient(patient).orElseThrow().records();
  }

  private String readTabletFiles() throws IOException {
    StringBuilder content = new StringBuilder();
    try (Stream<Path> files = Files.list(tabletDirectory)) {
      for (Path file : files.toList()) {
        content.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return content.toString();
  }

  private static List<String> listReasons(SyncClient client) {
    return client.listWrites().stream()
        .map(write -> write.result().reason().getWireName())
        .toList();
  }

  private static void syncClients(SyncClient... clients) {
    for (SyncClient client : clients) {
      client.sync(SYNC_TIMEOUT).join();
    }
  }
}
