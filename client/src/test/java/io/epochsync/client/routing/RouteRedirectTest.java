package io.epochsync.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.wire.Problem;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RouteRedirectTest {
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
