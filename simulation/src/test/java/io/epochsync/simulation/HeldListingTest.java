package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.HeldWriteService;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listings of held writes while their patient moves. */
final class HeldListingTest {
  private final Scenario scenario = new Scenario(2);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listingIsCompleteDuringAHandoff(boolean namesPatient) {
    assertThat(scenario.awaitResult(listHeldKeys(namesPatient))).as("an unknown patient").isEmpty();
    scenario.importPatient("p1", "north");
    Mutation update = Mutation.of("key", "p1", Operations.of(Operation.update("missing")));
    scenario.awaitResult(
        scenario.cluster.pushMutations(scenario.leader, Scenario.NURSE, List.of(update)));

    List<CompletableFuture<List<String>>> listings = new ArrayList<>();
    for (int move = 0; move < 20; move++) {
      var assignment =
          scenario.administrator.assignPatient("p1", List.of(move % 2 == 0 ? "south" : "north"));
      while (!assignment.isDone()) {
        listings.add(listHeldKeys(namesPatient));
        scenario.scheduler.runFor(1);
      }
    }

    assertThat(listings.stream().map(scenario::awaitResult).distinct())
        .containsExactly(List.of("key"));
  }

  private CompletableFuture<List<String>> listHeldKeys(boolean namesPatient) {
    return scenario
        .cluster
        .callNode(
            scenario.leader,
            process ->
                process
                    .getHeldWriteService()
                    .listHeldWrites(
                        new HeldWriteService.Filter(
                            null, namesPatient ? "p1" : null, null, false, null, null),
                        null,
                        null,
                        10))
        .thenApply(page -> page.items().stream().map(HeldWriteService.HeldSummary::key).toList());
  }
}
