package io.epochsync.cluster.data.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.team.Team;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether a device has ever pulled a current or former team of its user. */
public final class DeviceLookup {
  public static final PartitionCall<Query, Answer> FIND =
      PartitionCall.createQuery(
          RpcTypes.FIND_DEVICE,
          Query.class,
          Answer.class,
          (state, query) -> {
            Team team = state.findTeam(query.team);
            return new Answer(team != null && team.getDeviceRegistry().hasEverPulled(query.device));
          });

  /** By then, the nodes have committed the pulls that they had buffered. */
  private static final long SECOND_QUERY_DELAY_MILLIS =
      DeviceConfirmations.FLUSH_DELAY_MILLIS + 250;

  record Query(String team, Author device) {}

  record Answer(boolean hasPulled) {}

  private DeviceLookup() {}

  static CompletableFuture<Boolean> hasEverPulled(
      EventLoop loop, PartitionRouter router, Directories directories, Author device) {
    return directories
        .readUser(device.user())
        .thenApply(user -> Lists.union(user.teams(), user.formerTeams()))
        .thenCompose(
            teams ->
                queryTeams(router, teams, device)
                    .thenCompose(
                        hasPulled -> {
                          if (hasPulled || teams.isEmpty()) {
                            return completedFuture(hasPulled);
                          }
                          CompletableFuture<Void> delay = new CompletableFuture<>();
                          loop.schedule(SECOND_QUERY_DELAY_MILLIS, () -> delay.complete(null));
                          return delay.thenCompose(_ -> queryTeams(router, teams, device));
                        }));
  }

  private static CompletableFuture<Boolean> queryTeams(
      PartitionRouter router, List<TeamRef> teams, Author device) {
    return Futures.callAll(
            teams,
            team -> router.callLeader(team.partition(), FIND, new Query(team.name(), device)))
        .thenApply(answers -> answers.stream().anyMatch(Answer::hasPulled));
  }
}
