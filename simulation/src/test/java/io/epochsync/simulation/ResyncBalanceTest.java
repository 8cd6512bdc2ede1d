package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.SyncService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Limits;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.DirectReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ResyncBalanceTest {
  private static final int PATIENT_COUNT = 150;

  private final Scenario scenario = new Scenario(1);

  @BeforeEach
  void importPatients() {
    IntStream.range(0, PATIENT_COUNT)
        .forEach(index -> scenario.importPatient("p" + index, "north"));
    // This outdates any cached state.
    IntStream.range(0, PATIENT_COUNT)
        .forEach(
            index ->
                scenario.awaitResult(scenario.pushRecord(scenario.leader, "p" + index, "visit")));
    setBuildsSuspended(scenario.leader, true);
  }

  @Test
  void waitingResyncsContinueOnOneFollowerAndGetEachPatientOnce() {
    List<DirectReader> readers = createReaders(5);
    pullWithSlowBuilds(readers);

    Set<String> targetUrls = new TreeSet<>();
    for (DirectReader reader : readers) {
      List<String> events = new ArrayList<>(scenario.pullEvents(reader, scenario.leader));
      assertThat(events).as("the pages before the 421").hasSizeBetween(2, PATIENT_COUNT / 2);
      assertThat(reader.getLastRefusal().getCode()).isEqualTo(ErrorCode.WRONG_NODE);
      String url = reader.getLastRefusal().getReplicas().getFirst();
      targetUrls.add(url);
      scenario.cluster.getNodes().stream()
          .filter(node -> node.getClientUrl().equals(url))
          .forEach(node -> events.addAll(scenario.pullEvents(reader, node)));
      assertThat(events).hasSize(1 + PATIENT_COUNT).doesNotHaveDuplicates();
    }
    assertThat(targetUrls).hasSize(1).doesNotContain(scenario.leader.getClientUrl());
  }

  @Test
  void fewResyncsStay() {
    List<DirectReader> readers = createReaders(3);
    pullWithSlowBuilds(readers);

    for (DirectReader reader : readers) {
      assertThat(reader.takeEvents())
          .filteredOn(Event.State.class::isInstance)
          .hasSize(PATIENT_COUNT);
    }
  }

  private List<DirectReader> createReaders(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Author(Scenario.NURSE.user(), "tablet" + index))
        .map(author -> new DirectReader(scenario.cluster, author, "north"))
        .toList();
  }

  /** The builds of the first page take 2 s. */
  private void pullWithSlowBuilds(List<DirectReader> readers) {
    List<CompletableFuture<Void>> ends =
        readers.stream()
            .map(
                reader ->
                    reader
                        .startPull(
                            scenario.leader,
                            Limits.MIN_PAGE_BYTES,
                            SyncService.PageEncoding.BINARY,
                            false)
                        .end())
            .toList();
    scenario.scheduler.runFor(2_000);
    setBuildsSuspended(scenario.leader, false);
    ends.forEach(scenario::awaitResult);
  }

  private static void setBuildsSuspended(SimulatedNode node, boolean isSuspended) {
    node.getMachine().getLoop().setJobsSuspended(EventLoop.Priority.BULK_READ, isSuspended);
  }
}
