package io.epochsync.bench.load;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.evidence.SyncClaim;
import io.epochsync.bench.net.ConnectionPool;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.TabletPlan;
import io.epochsync.bench.report.Metrics;
import io.epochsync.protocol.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** A simulated storm or live tablet. One thread at a time calls its methods. */
final class Tablet {
  final TabletPlan plan;
  private final LoadContext context;
  private final Map<Integer, TeamPull> pulls = new TreeMap<>();
  private final Set<TeamPull> followedPulls = ConcurrentHashMap.newKeySet();

  /** Creates the tablet as it goes offline, with a cursor at the head of each of its teams. */
  Tablet(LoadContext context, TabletPlan plan, IntFunction<String> cursorByTeam) {
    this.context = context;
    this.plan = plan;
    for (int team : plan.cursorTeams()) {
      pulls.put(team, TeamPull.startAtCursor(context, plan, team, cursorByTeam.apply(team)));
    }
  }

  /** Returns the cursor of one of the plan's {@code cursorTeams}. */
  String getCursor(int team) {
    return requireNonNull(requireNonNull(pulls.get(team)).getCursor());
  }

  boolean isLive() {
    return plan.category() == TabletPlan.Category.LIVE;
  }

  /**
   * Returns the pushes of the queued writes, with one sequence for each team. All writes of a
   * patient are in one sequence, because later ones depend on earlier ones.
   */
  List<List<Push>> encodeQueue() {
    Map<Integer, Integer> teamsByPatient = new HashMap<>();
    plan.queuedWrites()
        .forEach(planned -> teamsByPatient.putIfAbsent(planned.write().patient(), planned.team()));
    OfflineQueue queue = new OfflineQueue();
    return plan.queuedWrites().stream()
        .collect(Collectors.groupingBy(planned -> teamsByPatient.get(planned.write().patient())))
        .values()
        .stream()
        .map(
            writes ->
                Push.encodeWrites(
                    context,
                    writes,
                    (planned, mutation) ->
                        queue.addMutation(
                            mutation,
                            new Mutation.History(
                                Names.formatTeam(planned.team()), getCursor(planned.team())))))
        .toList();
  }

  /**
   * Lists the teams, pulls any priority patients, pushes {@code queue}, pulls every team, and
   * records the claim to be current.
   */
  SyncClaim synchronize(ConnectionPool pool, List<List<Push>> queue, boolean isCatchUp) {
    long startMicros = context.clock.getMicros();
    List<TeamPull> teamPulls = listPulls(pool);
    long listedMicros = context.clock.getMicros();
    long priorityMicros = listedMicros;
    if (isCatchUp && context.workload.priorityPatientsPerTablet() > 0) {
      List<String> patients = context.plan.getFleet().drawPriorityPatients(plan.tablet());
      Tasks.runAll(teamPulls, pull -> pull.pullPriorityPatients(pool, patients));
      priorityMicros = context.clock.getMicros();
      context.tally.recordValue(Metrics.PRIORITY_STEP, priorityMicros - listedMicros);
      context.tally.recordValue(Metrics.PRIORITY_CATCH_UP, priorityMicros - startMicros);
    }
    Tasks.runAll(
        queue,
        pushes ->
            pushes.forEach(
                push -> {
                  PushCall.sendMeasuredPush(context, pool, push);
                  context.tally.addCount(Metrics.QUEUED_WRITES, push.writes().size());
                }));
    long pushedMicros = context.clock.getMicros();
    Tasks.runAll(teamPulls, pull -> pull.pullTeam(pool));
    SyncClaim claim =
        new SyncClaim(
            plan.tablet(), startMicros, pushedMicros, context.clock.getMicros(), isCatchUp);
    context.recorder.recordClaim(claim);
    if (isCatchUp) {
      context.tally.recordValue(Metrics.LIST_STEP, listedMicros - startMicros);
      context.tally.recordValue(Metrics.PUSH_STEP, pushedMicros - priorityMicros);
      context.tally.recordValue(Metrics.PULL_STEP, claim.endMicros() - pushedMicros);
    }
    return claim;
  }

  /** Lists the teams, and opens a stream for each one that has none. */
  void followTeams(ConnectionPool requestPool, ConnectionPool streamPool) {
    for (TeamPull pull : listPulls(requestPool)) {
      if (followedPulls.add(pull)) {
        context.tasks.startTask(
            () -> {
              pull.followTeam(streamPool);
              followedPulls.remove(pull);
            });
      }
    }
  }

  /** Returns the pulls of the listed teams and of the teams for which the tablet holds a cursor. */
  private List<TeamPull> listPulls(ConnectionPool pool) {
    List<String> nodes =
        plan.cursorTeams().length == 0
            ? context.rotateUrls(plan.tablet())
            : context.getReplicas(plan.cursorTeams()[0]);
    List<Integer> listedTeams = context.listTeams(pool, nodes, plan.tablet());
    listedTeams.forEach(
        team ->
            pulls.computeIfAbsent(
                team, _ -> TeamPull.startWithoutCursor(context, plan.tablet(), team)));
    return pulls.entrySet().stream()
        .filter(entry -> entry.getValue().hasCursor() || listedTeams.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
