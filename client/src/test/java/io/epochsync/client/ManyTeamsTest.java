package io.epochsync.client;

import static io.epochsync.client.Pages.createPage;
import static io.epochsync.client.Pages.createState;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Page;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests that removals and pushes get through on a bounded number of connections. */
final class ManyTeamsTest extends ScriptedClientTest {

  private static final String ANY_PULL = "/pull";
  private static final int TEAM_COUNT = 50;

  @Test
  void followsThreeTeamsByStreamAndPollsTheOthers() {
    client.startFollowing();
    listManyTeams();
    answerPolls(team -> createState(team, 1));
    assertThat(client.listPatients("team-49")).containsExactly("team-49");
    assertThat(transport.listOpen(ANY_PULL)).hasSize(3).allMatch(ManyTeamsTest::isStream);
    scheduler.advance(5100);
    String key = writePulse(72);
    assertThat(transport.getOpen(PUSH).getBody()).contains(key);
    assertThat(answerPolls(ScriptedClientTest::createRemoval)).isEqualTo(TEAM_COUNT - 2);
    assertThat(client.listTeams()).flatMap(client::listPatients).containsExactly("p1");
  }

  @Test
  void getsRemovalsOfAllTeamsBeforeAnyBacklogEnds() {
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    listManyTeams();
    Set<String> answeredTeams = new HashSet<>();
    for (int round = 0; round < TEAM_COUNT; round++) {
      for (ManualTransport.Exchange pull : transport.listOpen(ANY_PULL)) {
        if (answeredTeams.add(getTeam(pull))) {
          pull.streamPage(new Page(List.of(createState("p9", 1)), "next", true));
        }
      }
      assertThat(transport.listOpen(ANY_PULL)).hasSize(4);
    }
    assertThat(answeredTeams).hasSize(TEAM_COUNT + 1);
    assertThat(sync).isNotDone();
  }

  @Test
  void getsRemovalWhileLargeChangesOccupyAllConnections() {
    List<ManualTransport.Exchange> slowPulls = occupyAllConnections();
    assertThat(slowPulls).hasSize(7);

    scheduler.advance(5000);
    for (int pullCount = 0; pullCount <= TEAM_COUNT; pullCount++) {
      List<ManualTransport.Exchange> pulls = new ArrayList<>(transport.listOpen(ANY_PULL));
      assertThat(pulls).containsAll(slowPulls).hasSizeLessThanOrEqualTo(8);
      pulls.removeAll(slowPulls);
      for (ManualTransport.Exchange pull : pulls) {
        assertThat(pull.fetchToken()).isNull();
        if (getTeam(pull).equals("team-9") && !pull.getBody().contains("removed")) {
          pull.respond(createPage("removed", createRemoval("team-9")));
        } else {
          pull.respond(401, "{'code':'unauthenticated'}");
        }
      }
    }
    scheduler.advance(0);

    assertThat(client.listPatients("team-9")).isEmpty();
    assertThat(transport.listOpen(ANY_PULL)).isEqualTo(slowPulls);
    assertThat(problems).isEmpty();
  }

  @Test
  void waitingTeamGetsAllRemovalsOnFullDisk() {
    List<ManualTransport.Exchange> slowPulls = occupyAllConnections();
    disk.maxRowChanges = 0;

    awaitRemovalPull(slowPulls, "team-9").respond(createPage("first", createRemoval("other")));
    ManualTransport.Exchange second = awaitRemovalPull(slowPulls, "team-9");
    assertThat(second.getBody()).contains("\"first\"");
    second.respond(createPage("second", createRemoval("team-9")));

    assertThat(client.listPatients("team-9")).isEmpty();
  }

  @Test
  void waitingTeamConfirmsItsLossAtOnce() {
    List<ManualTransport.Exchange> slowPulls = occupyAllConnections();

    awaitRemovalPull(slowPulls, "team-9").respond(REMOVAL);

    assertThat(transport.getOpen("/team-9/pull").getBody())
        .contains("store")
        .doesNotContain("cursor", "isErasurePending");
  }

  private List<ManualTransport.Exchange> occupyAllConnections() {
    client.startFollowing();
    transport.getOpen(TEAMS).fetchToken();
    listManyTeams();
    answerPolls(team -> createState(team, 1));
    scheduler.advance(5100);
    return transport.listOpen(ANY_PULL);
  }

  /** Refuses the pulls of other teams' removals until one of {@code team} is open. */
  private ManualTransport.Exchange awaitRemovalPull(
      List<ManualTransport.Exchange> slowPulls, String team) {
    for (int stepCount = 0; stepCount < 100; stepCount++) {
      for (ManualTransport.Exchange pull : transport.listOpen(ANY_PULL)) {
        if (getTeam(pull).equals(team)) {
          return pull;
        } else if (!slowPulls.contains(pull)) {
          pull.respond(401, "{'code':'unauthenticated'}");
        }
      }
      scheduler.advance(100);
    }
    throw new AssertionError("no pull of " + team + " within 10 s");
  }

  @Test
  void pullsThatASyncHasCancelledAreFirstInTheNextOne() {
    var unused = client.sync(Duration.ofSeconds(1));
    listManyTeams();
    for (int index = 0; index < TEAM_COUNT + 1 - 4; index++) {
      scheduler.advance(1);
      transport.listOpen(ANY_PULL).get(0).respond(createPage("next"));
    }
    List<String> cancelledTeams = listPulledTeams();
    scheduler.advance(1000);

    unused = client.sync(Duration.ofSeconds(1));
    assertThat(listPulledTeams()).hasSize(4).isEqualTo(cancelledTeams);
    scheduler.advance(1000);

    unused = client.sync(Duration.ofSeconds(1));
    assertThat(listPulledTeams()).hasSize(4).doesNotContainAnyElementsOf(cancelledTeams);
  }

  private List<String> listPulledTeams() {
    return transport.listOpen(ANY_PULL).stream().map(ManyTeamsTest::getTeam).sorted().toList();
  }

  @Test
  void shortSyncsOfNewProcessesReachEveryTeam() {
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    listManyTeams();
    answerPolls(team -> createState(team, 1));
    assertSucceeded(sync);

    Set<String> pulledTeams = new HashSet<>();
    for (int restartCount = 0; restartCount < 200; restartCount++) {
      client.close();
      openClient();
      var unused = client.sync(Duration.ofSeconds(1));
      listManyTeams();
      transport.listOpen(ANY_PULL).forEach(pull -> pulledTeams.add(getTeam(pull)));
    }

    assertThat(pulledTeams).hasSize(TEAM_COUNT + 1);
  }

  @Test
  void shortSyncsOfNewProcessesReachTeamsThatAreNotStored() {
    Set<String> pulledTeams = new HashSet<>();
    for (int restartCount = 0; restartCount < 200; restartCount++) {
      client.close();
      openClient();
      var unused = client.sync(Duration.ofSeconds(1));
      listManyTeams();
      transport.listOpen(ANY_PULL).forEach(pull -> pulledTeams.add(getTeam(pull)));
    }

    assertThat(pulledTeams).hasSize(TEAM_COUNT + 1);
  }

  @Test
  void keepsOnlyTheNewestLatePagesWhoseConfirmationFailed() {
    CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
    transport.getOpen(TEAMS).fetchToken();
    listManyTeams();
    List<String> lateTeams = new ArrayList<>();
    while (lateTeams.size() <= TEAM_COUNT) {
      ManualTransport.Exchange pull = transport.listOpen(ANY_PULL).get(0);
      String team = getTeam(pull);
      lateTeams.add(team);
      scheduler.advance(1);
      pull.respond(200, null, Pages.encode(createPage("late", createState(team, 1)), 0));
      transport.getOpen("/" + team + ANY_PULL).respond(503, "10", new byte[0]);
    }

    List<String> confirmedTeams = new ArrayList<>();
    for (int stepCount = 0; stepCount < 500 && !sync.isDone(); stepCount++) {
      for (ManualTransport.Exchange pull : transport.listOpen(ANY_PULL)) {
        if (pull.fetchToken() == null) {
          confirmedTeams.add(getTeam(pull));
          pull.respond(401, "{'code':'unauthenticated'}");
        } else {
          assertThat(pull.getBody()).doesNotContain("late");
          pull.respond(createPage("next", createState(getTeam(pull), 1)));
        }
      }
      scheduler.advance(100);
    }

    assertSucceeded(sync);
    assertThat(confirmedTeams)
        .containsExactlyInAnyOrderElementsOf(
            lateTeams.subList(lateTeams.size() - 8, lateTeams.size()));
    assertThat(lateTeams).allMatch(team -> client.listPatients(team).contains(team));
  }

  @Test
  void pushesToFourTeamsAtOnce() {
    for (int index = 0; index < TEAM_COUNT; index++) {
      client.write(
          Edit.of("new-" + index, Operation.create("chart")).createPatientIn("team-" + index));
    }
    startFollowing();
    for (int remainingCount = TEAM_COUNT; remainingCount > 0; remainingCount--) {
      assertThat(transport.listOpen(PUSH)).hasSize(Math.min(4, remainingCount));
      transport
          .listOpen(PUSH)
          .get(0)
          .respond(200, "{'results':[{'status':'applied','version':1}]}");
    }
    assertThat(client.listWrites()).isEmpty();
  }

  @Test
  void allocatesTheSameForEachTeamInSyncWithoutChanges() {
    long smallBytes = measureBytesPerTeam(250);
    assertThat(measureBytesPerTeam(2000)).isLessThan(2 * smallBytes);
  }

  /** A pass over all teams for each response allocates in proportion to them. */
  private long measureBytesPerTeam(int teamCount) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = 0;
    for (int syncCount = 0; syncCount < 2; syncCount++) {
      startBytes = threads.getCurrentThreadAllocatedBytes();
      CompletableFuture<Void> sync = client.sync(Duration.ofMinutes(1));
      listTeams(teamCount);
      for (List<ManualTransport.Exchange> pulls = transport.listOpen(ANY_PULL);
          !pulls.isEmpty();
          pulls = transport.listOpen(ANY_PULL)) {
        pulls.get(0).respond(createPage("next"));
      }
      assertSucceeded(sync);
    }
    return (threads.getCurrentThreadAllocatedBytes() - startBytes) / teamCount;
  }

  private void listManyTeams() {
    listTeams(TEAM_COUNT);
  }

  private void listTeams(int teamCount) {
    transport
        .getOpen(TEAMS)
        .respond(
            200,
            IntStream.range(0, teamCount)
                .mapToObj(index -> "{'team':'team-" + index + "','replicas':['leader']}")
                .collect(Collectors.joining(",", "{'teams':[", "]}")));
  }

  /** Answers polls until none is open, and returns their number. */
  private int answerPolls(Function<String, Event> eventByTeam) {
    for (int pollCount = 0; ; pollCount++) {
      List<ManualTransport.Exchange> polls =
          transport.listOpen(ANY_PULL).stream().filter(pull -> !isStream(pull)).toList();
      if (polls.isEmpty()) {
        return pollCount;
      }
      assertThat(polls).hasSizeLessThanOrEqualTo(4);
      polls.get(0).respond(createPage("next", eventByTeam.apply(getTeam(polls.get(0)))));
    }
  }

  private static boolean isStream(ManualTransport.Exchange pull) {
    return pull.getBody().contains("follow");
  }

  private static String getTeam(ManualTransport.Exchange pull) {
    return pull.request.path().split("/", -1)[3];
  }
}
