package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.Edit;
import io.epochsync.cluster.api.PageClass;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.cluster.SimulatedSocket;
import io.epochsync.simulation.workload.DirectReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class PageClassTest {
  private final Scenario scenario = new Scenario(1);
  private final DirectReader reader = new DirectReader(scenario.cluster, Scenario.NURSE, "north");

  @BeforeEach
  void downloadTeam() {
    scenario.importPatient("p1", "north");
    assertThat(pullPages()).containsOnly(PageClass.RESYNC);
  }

  @Test
  void catchUpStaysOneToItsEndAndTheNextPollIsLive() {
    pushRecords("offline", 2_100);
    assertThat(pullPages()).hasSizeGreaterThan(1).containsOnly(PageClass.CATCH_UP);

    pushRecords("online", 20);
    assertThat(pullPages()).containsOnly(PageClass.LIVE);
  }

  @Test
  void largePollOfAnOnlineTabletHasSixteenLivePagesWhileTheNodeQueuesCatchUps() {
    pushRecords("storm", 2_100);
    DirectReader.Pull pull =
        reader.startPull(
            scenario.leader, Limits.MIN_PAGE_BYTES, SyncService.PageEncoding.BINARY, false);
    pull.socket().allowOvertaking();
    scenario.awaitResult(pull.end());

    List<PageClass> pageClasses = reader.takePageClasses();
    assertThat(pageClasses).startsWith(PageClass.LIVE).isSorted();
    assertThat(pageClasses.indexOf(PageClass.CATCH_UP)).isEqualTo(16);
  }

  @Test
  void pollDoesNotWaitBehindTheBuildsOfPriorityPages() {
    List<String> patients = IntStream.range(0, 256).mapToObj(index -> "priority-" + index).toList();
    patients.forEach(patient -> scenario.importPatient(patient, "north"));
    scenario.awaitResult(
        scenario.administrator.setMembership("south", Scenario.NURSE.user(), true));
    DirectReader poller = new DirectReader(scenario.cluster, Scenario.NURSE, "south");
    scenario.pullEvents(poller, scenario.leader);
    scenario.pullEvents(reader, scenario.leader);
    patients.stream()
        .map(patient -> scenario.pushRecord(scenario.leader, patient, "visit"))
        .toList()
        .forEach(scenario::awaitResult);
    // The poll needs a build for the state of this gained patient.
    scenario.importPatient("gained", "south");
    reader.takePageClasses();

    List<CompletableFuture<Void>> priorityEnds =
        patients.stream()
            .map(patient -> reader.startPriorityPull(scenario.leader, patient).end())
            .toList();
    scenario.scheduler.awaitResult(
        CompletableFuture.anyOf(priorityEnds.toArray(CompletableFuture[]::new)), 60_000);
    scenario.awaitResult(scenario.startPull(poller, scenario.leader).end());

    assertThat(priorityEnds.stream().filter(CompletableFuture::isDone).count())
        .isLessThan(patients.size() / 2);
    assertThat(poller.takeEvents()).hasAtLeastOneElementOfType(Event.State.class);
    priorityEnds.forEach(scenario::awaitResult);
    assertThat(reader.takePageClasses()).containsOnly(PageClass.PRIORITY);
    assertThat(reader.takeEvents())
        .filteredOn(Event.State.class::isInstance)
        .hasSize(patients.size());
  }

  @Test
  void pageThatWaitsForTheLinkIsPrecededByAKeepalive() {
    reader.takeEvents();
    pushRecords("offline", 2_100);
    DirectReader.Pull pull =
        reader.startPull(
            scenario.leader, Limits.MIN_PAGE_BYTES, SyncService.PageEncoding.BINARY, false);
    pull.socket().setSpeed(SimulatedSocket.Speed.STALLED);
    scenario.scheduler.runFor(9_000);
    int pageBytes = pull.socket().getUnfinishedBytes();

    scenario.scheduler.runFor(2_000);
    assertThat(pull.socket().getUnfinishedBytes()).isBetween(1, pageBytes - 1);

    pull.socket().setSpeed(SimulatedSocket.Speed.FAST);
    scenario.awaitResult(pull.end());
    assertThat(reader.takeEvents()).hasSize(2_100);
  }

  @Test
  void largeGainsEndTheAdvantageOfAPullWithoutChanges() {
    for (int index = 0; index < 8; index++) {
      Operation chart =
          Operation.create(
              "chart", Edit.createTextField("note", "x".repeat(2 * Limits.MIN_PAGE_BYTES)));
      scenario.awaitResult(
          scenario.administrator.importPatient(
              "gained-" + index, List.of("north"), Operations.of(chart)));
    }

    assertThat(pullPages()).startsWith(PageClass.LIVE).endsWith(PageClass.CATCH_UP).isSorted();
  }

  @ParameterizedTest
  @EnumSource(names = {"BINARY", "JSON"})
  void nodeThatIsShortOfConnectionsSendsRemovalsAndThenRefusesACatchUp(
      SyncService.PageEncoding encoding) {
    scenario.importPatient("p2", "north");
    pullPages();
    reader.takeEvents();
    pushRecords("offline", 2_100);
    scenario.awaitResult(scenario.administrator.assignPatient("p2", List.of("south")));

    pullDuringShortage(encoding, false);
    assertThat(reader.takeEvents()).first().isInstanceOf(Event.RemovePatient.class);

    pullDuringShortage(encoding, false);
    assertThat(reader.takeEvents()).isEmpty();
    assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void nodeThatIsShortOfConnectionsServesAPollAndKeepsNoNewStream() {
    reader.takeEvents();
    pushRecords("online", 20);

    pullDuringShortage(SyncService.PageEncoding.BINARY, false);
    assertThat(reader.takeEvents()).hasSize(20);
    assertThat(reader.getLastRefusal()).isNull();

    pullDuringShortage(SyncService.PageEncoding.BINARY, true);
    assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }

  private void pullDuringShortage(SyncService.PageEncoding encoding, boolean follow) {
    DirectReader.Pull pull =
        reader.startPull(scenario.leader, Limits.MIN_PAGE_BYTES, encoding, follow);
    pull.socket().refuseLongPull();
    scenario.awaitResult(pull.end());
  }

  private void pushRecords(String prefix, int count) {
    IntStream.range(0, count)
        .mapToObj(index -> scenario.pushRecord(scenario.leader, "p1", prefix + index))
        .toList()
        .forEach(scenario::awaitResult);
  }

  private List<PageClass> pullPages() {
    scenario.awaitResult(
        reader
            .startPull(
                scenario.leader, Limits.MIN_PAGE_BYTES, SyncService.PageEncoding.BINARY, false)
            .end());
    return reader.takePageClasses();
  }
}
