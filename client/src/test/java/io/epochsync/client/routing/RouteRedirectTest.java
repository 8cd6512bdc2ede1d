package io.epochsync.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.wire.Problem;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RouteRedirectTest {
  @Test
  void queuedRequestReturnsToItsNodeWithoutABackoff() {
    Route route = new Route(List.of("a", "b"), new Backoff(Backoff.Policy.DEFAULT, () -> 0.5));
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(route.recordFailure("a", new Problem(503, "queued", "", List.of(), 8_000)))
          .isEqualTo(8_500);
      assertThat(route.getBaseUrl()).isEqualTo("a");
    }
  }

  /** Otherwise a refresh interval below the backoff sends every attempt to the same wrong node. */
  @Test
  void refreshDuringTheBackoffDoesNotDiscardARedirect() {
    List<String> allNodes = List.of("a", "b", "c");
    Route route = new Route(allNodes, new Backoff(Backoff.Policy.DEFAULT, () -> 0));
    route.recordFailure("a", new Problem(421, "wrong_node", "", List.of("c"), 0));
    route.updateReplicas(allNodes);
    assertThat(route.getBaseUrl()).isEqualTo("c");

    route.recordFailure("c", Problem.withoutResponse("timeout"));
    route.updateReplicas(allNodes);
    assertThat(route.getBaseUrl()).isEqualTo("a");
  }
}
