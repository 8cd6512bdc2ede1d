package io.epochsync.client;

import static io.epochsync.client.Pages.INITIAL_SYNC;
import static io.epochsync.client.Pages.createChange;
import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** A client on a manual clock with scripted responses. It has synced p1 of the team north. */
abstract class ScriptedClientTest {
  static final String TEAMS = "/v1/teams";
  static final String PULL = "/north/pull";
  static final String PUSH = "/v1/push";
  static final String STATUS = "/v1/writes/status";
  static final String NORTH = "{'teams':[{'team':'north','replicas':['leader','follower']}]}";
  static final Page REMOVAL =
      createPage(null, new Event.RemoveTeam(Event.RemoveReason.MEMBERSHIP_REVOKED));

  final ManualScheduler scheduler = new ManualScheduler();
  final ManualTransport transport = new ManualTransport();
  final MemoryStorage storage = new MemoryStorage();
  final Random random = new Random(1);
  final List<String> notifications = new ArrayList<>();
  final List<Problem> problems = new ArrayList<>();
  final LimitedDisk disk = new LimitedDisk();
  String token = createToken("nurse-1", "tablet-1");
  ClientConfig config = ClientConfig.of(List.of("seed"), () -> token);
  SyncClient client;

  @BeforeEach
  void runFirstSync() {
    openClient();
    CompletableFuture<Void> sync = startSync();
    transport
        .getOpen(PULL)
        .respond(
            createPage(
                "c1",
                INITIAL_SYNC,
                createState(
                    "p1",
                    3,
                    Operation.create("chart", Field.of("pulse", "60")),
                    Operation.create("visit"))));
    assertSucceeded(sync);
  }

  void openClient() {
    client =
        SyncClient.open(
            config, disk.wrapStorage(storage), new ClientRuntime(transport, scheduler, random));
    client.addListener(
        new SyncListener() {
          @Override
          public void onPatientsChanged(Set<String> patients) {
            notifications.add("changed " + patients);
          }

          @Override
          public void onProgress(String team, long eventCount, boolean isCurrent) {
            notifications.add("progress " + team + " " + eventCount + " " + isCurrent);
          }

          @Override
          public void onNotice(String team, Event notice) {
            notifications.add("notice " + notice.getClass().getSimpleName());
          }

          @Override
          public void onWriteResolved(LocalWrite write) {
            notifications.add("resolved " + write.result().status());
          }

          @Override
          public void onProblem(Problem problem) {
            problems.add(problem);
          }

          @Override
          public void onGap(String team, String patient, String detail) {
            notifications.add("gap " + patient + ": " + detail);
          }
        });
  }

  CompletableFuture<Void> startSync() {
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    transport.getOpen(TEAMS).respond(200, NORTH);
    return sync;
  }

  void startFollowing() {
    client.startFollowing();
    transport.getOpen(TEAMS).respond(200, NORTH);
  }

  void refusePull() {
    transport.getOpen(PULL).respond(403, "{'code':'forbidden'}");
  }

  void expectRemovalConfirmation() {
    assertThat(transport.getOpen(PULL).getBody())
        .contains("store")
        .doesNotContain("cursor", "isErasurePending");
    refusePull();
  }

  long measureDelayMillis(String path) {
    long delayMillis = 0;
    for (scheduler.advance(0); transport.listOpen(path).isEmpty(); scheduler.advance(1)) {
      assertThat(++delayMillis).isLessThan(20_000);
    }
    return delayMillis;
  }

  void assertSucceeded(CompletableFuture<Void> sync) {
    scheduler.advance(0);
    assertThat(sync).isCompleted();
  }

  void assertFailed(CompletableFuture<Void> sync, String expectedMessage) {
    scheduler.advance(0);
    assertThatThrownBy(() -> sync.getNow(null))
        .cause()
        .isInstanceOf(SyncException.class)
        .hasMessageContaining(expectedMessage);
  }

  String writePulse(int pulse) {
    return client.write(Edit.of("p1", createPulseUpdate(pulse)));
  }

  String writeNote(String patient, int length) {
    return client.write(
        Edit.of(
            patient, Operation.create("visit", Edit.createTextField("note", "x".repeat(length)))));
  }

  String getPulse() {
    return client.getPatient("p1").orElseThrow().records().get("chart").get("pulse");
  }

  static String createToken(String user, String device) {
    String claims =
        "{\"sub\":\"" + user + "\",\"aud\":[\"epochsync\"],\"device\":\"" + device + "\"}";
    return "header."
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(claims.getBytes(StandardCharsets.UTF_8))
        + ".signature";
  }

  static Event createRemoval(String patient) {
    return new Event.RemovePatient(patient, Event.RemoveReason.ACCESS_REVOKED);
  }

  static Event.Change createPulseChange(long version, int pulse) {
    return createChange("p1", version, createPulseUpdate(pulse));
  }

  static Operation createPulseUpdate(int pulse) {
    return Operation.update("chart", Field.of("pulse", Integer.toString(pulse)));
  }
}
