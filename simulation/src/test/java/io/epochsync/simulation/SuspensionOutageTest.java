package io.epochsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.patient.ContentSizes;
import io.epochsync.simulation.cluster.ClusterShape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The suspension check while the only replica of a directory partition is down. */
final class SuspensionOutageTest {
  private final Scenario scenario =
      new Scenario(
          new ClusterShape(
              3, 3, 1, 1 << 20, 1 << 30, Long.MAX_VALUE, 3_600_000, ContentSizes.DEFAULT, 1));

  @Test
  void nodeAuthorizesOnlyTheUsersThatItHasCachedAndThatAreNotSuspended() {
    List<String> users = listUsers("backup-");
    List<String> leavers = listUsers("leaver-");
    assertThat(selectAuthorized(users)).isEqualTo(users);
    assertThat(selectAuthorized(leavers)).isEqualTo(leavers);
    leavers.forEach(user -> scenario.awaitResult(scenario.administrator.setSuspension(user, true)));
    scenario.otherNode.killProcess();
    scenario.scheduler.runFor(10_000);

    assertThat(selectAuthorized(users)).isEqualTo(users);
    assertThat(selectAuthorized(leavers)).isEmpty();
    assertThat(selectAuthorized(listUsers("new-"))).hasSizeLessThan(users.size());
  }

  private static List<String> listUsers(String prefix) {
    return IntStream.range(0, 20).mapToObj(index -> prefix + index).toList();
  }

  private List<String> selectAuthorized(List<String> users) {
    return users.stream()
        .filter(
            user -> {
              CompletableFuture<Void> check =
                  scenario.leader.getProcess().getAdminService().authorizeUser(user);
              return scenario.awaitResult(check.handle((_, failure) -> failure == null));
            })
        .toList();
  }
}
