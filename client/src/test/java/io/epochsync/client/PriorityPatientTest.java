package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the client asks for priority patients, and the status that it reports. */
final class PriorityPatientTest extends ScriptedClientTest {
  private static final String CAPABLE_NORTH =
      "{'teams':[{'team':'north','replicas':['leader']}],'capabilities':['priorityPatients']}";
  private static final long LEASE_END_MILLIS = 1000;

  @BeforeEach
  void bindOwner() {
    CompletableFuture<Void> sync = startCapableSync();
    transport.getOpen(PULL).fetchToken();
    transport.getOpen(PULL).respond(createPage("c1"));
    assertSucceeded(sync);
    client.setPriorityPatients(List.of("p2", "p1", "p3", "p2"));
  }

  @Test
  void repeatsForUnlistedPatientsAndThenPullsNormallyOncePerSync() {
    for (int syncCount = 0; syncCount < 2; syncCount++) {
      CompletableFuture<Void> sync = startCapableSync();
      getPriorityPull("p2", "p1", "p3").respond(createPriorityPage(List.of("p2"), List.of("p3")));
      getPriorityPull("p1").respond(createPriorityPage(List.of("p1"), List.of()));
      getOrdinaryPull().respond(new Page(List.of(createPulseChange(4, 70)), "c1", true));
      getOrdinaryPull().respond(createPage("c1"));
      assertSucceeded(sync);
    }
  }

  @Test
  void needsNoSecondRequestIfPriorityPageIsTheLastOne() {
    CompletableFuture<Void> sync = startCapableSync();
    getPriorityPull("p2", "p1", "p3")
        .respond(createPage("c1", new Event.Priority(List.of("p1"), List.of("p2", "p3"))));
    assertSucceeded(sync);
  }

  @Test
  void sendsNoPriorityPatientsToNodeWithoutCapability() {
    client.close();
    openClient();
    client.setPriorityPatients(List.of("p1"));
    startSync();
    getOrdinaryPull();
  }

  @Test
  void finishesWhileEveryPageIsLateAndPatientsKeepChanging() {
    client.setPriorityPatients(List.of("p1"));
    CompletableFuture<Void> sync = startCapableSync();
    Instant requestTime = getNow();
    respondLate(
        getPriorityPull("p1"),
        createPriorityPage(
            List.of("p1"),
            List.of(),
            createState("p1", 5, Operation.create("chart", Field.of("pulse", "75")))));
    assertThat(getPulse()).isEqualTo("75");
    assertThat(client.getPatient("p1").orElseThrow().syncedAt()).isEqualTo(requestTime);

    respondLate(getOrdinaryPull(), new Page(List.of(createPulseChange(4, 74)), "c2", true));
    assertThat(getPulse()).isEqualTo("75");
    respondLate(
        getOrdinaryPull(), createPage("c3", createPulseChange(5, 75), createPulseChange(6, 76)));
    assertSucceeded(sync);
    assertThat(getPulse()).isEqualTo("76");
  }

  @Test
  void asksAgainIfRemovalInvalidatesLatePriorityPage() {
    client.setPriorityPatients(List.of("p2"));
    startCapableSync();
    scheduler.advance(LEASE_END_MILLIS + 1);
    Page page = createPriorityPage(List.of("p2"), List.of(), createState("p2", 1));
    getPriorityPull("p2").respond(200, null, Pages.encode(page, LEASE_END_MILLIS));
    transport.getOpen(PULL).respond(new Page(List.of(createRemoval("p2")), "c2", true));
    assertThat(client.getPatient("p2")).isEmpty();
    getPriorityPull("p2");
  }

  @Test
  void onlyNewPatientInterruptsBacklog() {
    startCapableSync();
    skipAllPatients();
    ManualTransport.Exchange backlog = getOrdinaryPull();
    client.setPriorityPatients(List.of("p1", "p2"));
    assertThat(getOrdinaryPull()).isSameAs(backlog);
    client.setPriorityPatients(List.of("p1", "p4"));
    getPriorityPull("p4");
  }

  @Test
  void reconnectionStartsRoundUnlessBacklogHadNoTurn() {
    client.startFollowing();
    transport.getOpen(TEAMS).respond(200, CAPABLE_NORTH);
    skipAllPatients();
    getOrdinaryPull().resetConnection();
    measureDelayMillis(PULL);
    getOrdinaryPull().streamPage(createPage("c1"));
    getOrdinaryPull().resetConnection();
    measureDelayMillis(PULL);
    skipAllPatients();
    assertThat(getOrdinaryPull().getBody()).contains("follow");
  }

  @Test
  void reportsProgressAndFreshness() {
    client.setPriorityPatients(List.of());
    Instant firstTime = getNow();
    assertThat(client.getTeamStatus("north")).isEqualTo(new TeamStatus(firstTime, true, 1L, 1, 0L));
    assertThat(client.getTeamStatus("south")).isEqualTo(new TeamStatus(null, false, null, 0, null));

    scheduler.advance(60_000);
    Instant requestTime = getNow();
    startCapableSync();
    ManualTransport.Exchange pull = getOrdinaryPull();
    pull.handler.onBacklog("patients=2, changes=10");
    scheduler.advance(500);
    pull.streamPage(
        new Page(List.of(createPulseChange(4, 70), createPulseChange(5, 71)), "c2", true));
    assertThat(client.getTeamStatus("north"))
        .isEqualTo(new TeamStatus(firstTime, false, 2L, 1, 8L));
    assertThat(client.getPatient("p1").orElseThrow().syncedAt()).isEqualTo(firstTime);

    pull.respond(createPage("c3"));
    assertThat(client.getTeamStatus("north"))
        .isEqualTo(new TeamStatus(requestTime, true, 1L, 1, 0L));
    client.close();
    openClient();
    assertThat(client.getTeamStatus("north"))
        .isEqualTo(new TeamStatus(requestTime, false, null, 1, null));
  }

  @Test
  void failedPullEndsIsCurrent() {
    startCapableSync();
    assertThat(client.getTeamStatus("north").isCurrent()).isTrue();
    transport.getOpen(PULL).resetConnection();
    assertThat(client.getTeamStatus("north").isCurrent()).isFalse();
  }

  @Test
  void timeoutOfSyncEndsIsCurrent() {
    client.sync(Duration.ofSeconds(1));
    scheduler.advance(1000);
    assertThat(client.getTeamStatus("north").isCurrent()).isFalse();
  }

  @Test
  void priorityPageThatDoesNotFitMakesNoPatientCurrent() {
    Instant firstTime = getNow();
    scheduler.advance(60_000);
    startCapableSync();
    disk.maxRowChanges = 0;
    getPriorityPull("p2", "p1", "p3")
        .respond(createPriorityPage(List.of("p1"), List.of(), createState("p1", 9)));
    assertThat(client.getPatient("p1").orElseThrow().syncedAt()).isEqualTo(firstTime);
    assertThat(client.getTeamStatus("north").isCurrent()).isFalse();
  }

  @Test
  void refusesInvalidLists() {
    assertThatThrownBy(() -> client.setPriorityPatients(List.of("a b")))
        .isInstanceOf(IllegalArgumentException.class);
    List<String> patients = IntStream.range(0, 65).mapToObj(index -> "p" + index).toList();
    assertThatThrownBy(() -> client.setPriorityPatients(patients))
        .hasMessage("patients has 65 IDs, expected at most 64");
  }

  private CompletableFuture<Void> startCapableSync() {
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    transport.getOpen(TEAMS).respond(200, CAPABLE_NORTH);
    return sync;
  }

  private Instant getNow() {
    return Instant.ofEpochMilli(scheduler.getWallClockMillis());
  }

  private void skipAllPatients() {
    getPriorityPull("p2", "p1", "p3")
        .respond(createPriorityPage(List.of(), List.of("p2", "p1", "p3")));
  }

  private void respondLate(ManualTransport.Exchange pull, Page page) {
    scheduler.advance(LEASE_END_MILLIS + 1);
    pull.respond(200, null, Pages.encode(page, LEASE_END_MILLIS));
    assertThat(getOrdinaryPull().fetchToken()).isNull();
    getOrdinaryPull().respond(401, "{'code':'unauthenticated'}");
  }

  private ManualTransport.Exchange getPriorityPull(String... patients) {
    ManualTransport.Exchange pull = transport.getOpen(PULL);
    assertThat(pull.getBody())
        .contains("\"priorityPatients\":[\"" + String.join("\",\"", patients) + "\"]")
        .doesNotContain("follow");
    return pull;
  }

  private ManualTransport.Exchange getOrdinaryPull() {
    ManualTransport.Exchange pull = transport.getOpen(PULL);
    assertThat(pull.getBody()).doesNotContain("priorityPatients");
    return pull;
  }

  private static Page createPriorityPage(
      List<String> current, List<String> skipped, Event... states) {
    return new Page(
        Stream.concat(Stream.of(states), Stream.of(new Event.Priority(current, skipped))).toList(),
        "c1",
        true);
  }
}
