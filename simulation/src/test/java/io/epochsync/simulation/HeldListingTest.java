package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The listing of one patient's held writes. */
final class HeldListingTest {
  private final Scenario scenario = new Scenario(2);

  @Test
  void listingIsCompleteDuringAHandoff() {
    assertThat(scenario.awaitResult(listHeldKeys())).as("an unknown patient").isEmpty();
    scenario.importPatient("p1", "north");
    Mutation update = Mutation.of("key", "p1", Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(update)));

    List<CompletableFuture<List<String>>> listings = new ArrayList<>();
    var assignment = scenario.administrator.assignPatient("p1", List.of("south"));
    while (!assignment.isDone()) {
      listings.add(listHeldKeys());
      scenario.scheduler.runFor(1);
    }

    assertThat(listings.stream().map(scenario::awaitResult).distinct())
        .containsExactly(List.of("key"));
  }

  private CompletableFuture<List<String>> listHeldKeys() {
    return scenario
        .cluster
        .callNode(
            scenario.leader,
            process ->
                process
                    .getHeldWriteService()
                    .listHeldWrites(
                        new HeldWriteService.Filter(null, "p1", null, false, null, null),
                        null,
                        null,
                        10))
        .thenApply(page -> page.items().stream().map(HeldWriteService.HeldSummary::key).toList());
  }
}
