package io.epochsync.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.client.wire.Problem;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RouteRedirectTest {
  @Test
  void pushesAndPullsNameTheTimeSinceTheFirstQueuedResponse() {
    long[] nowMillis = {0};
    QueueTime time = new QueueTime(() -> nowMillis[0]);
    time.recordProblem(new Problem(503, "overloaded", "", List.of(), 0));
    assertThat(time.addQuery("/v1/push")).isEqualTo("/v1/push");
    for (; nowMillis[0] < 200_000; nowMillis[0] += 20_000) {
      time.recordProblem(new Problem(503, "queued", "", List.of(), 0));
    }

    assertThat(time.addQuery("/v1/push")).isEqualTo("/v1/push?queuedSeconds=200");
    assertThat(time.addQuery("/v1/teams/a/pull")).isEqualTo("/v1/teams/a/pull?queuedSeconds=200");
    assertThat(time.addQuery("/v1/teams")).isEqualTo("/v1/teams");
    nowMillis[0] += 100_000;
    assertThat(time.addQuery("/v1/push")).isEqualTo("/v1/push");
  }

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
