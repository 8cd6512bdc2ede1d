package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import io.epochsync.bench.workload.Workload.AccessAction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans every reassignment, membership change and purge of a run by discrete event simulation. The
 * result is a function of the workload, so every generator process derives the same one.
 */
public final class AccessPlanner {
  private static final int NO_TEAM = -1;
  private static final int LAST_PURGE_HOURS = 5;

  private record Step(double time, int sequence, Runnable action) {}

  private final Fleet fleet;
  private final Workload workload;
  private final Timeline timeline;
  private final SplittableRandom random;
  private final int[][] patientTeams;
  private final int[][] tabletTeams;
  private final IntList unpurgedPatients;
  private final List<AccessOperation> operations = new ArrayList<>();
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingDouble(Step::time).thenComparingInt(Step::sequence));
  private int stepCount;
  private boolean isMeasured;

  /** Simulated hours in the backlog; afterwards, seconds from the storm's start. */
  private double now;

  private AccessPlanner(Fleet fleet) {
    this.fleet = fleet;
    workload = fleet.getWorkload();
    timeline = Timeline.of(workload);
    random = Seeds.createRandom(workload.seed(), Seeds.Purpose.ACCESS, 0);
    patientTeams =
        IntStream.range(0, fleet.getPatientCount())
            .mapToObj(fleet::getPatientTeams)
            .toArray(int[][]::new);
    tabletTeams =
        IntStream.range(0, fleet.getTabletCount())
            .mapToObj(fleet::getTabletTeams)
            .toArray(int[][]::new);
    unpurgedPatients = IntList.copyOf(IntStream.range(0, patientTeams.length));
  }

  /** Returns the operations of the backlog and then the measured ones, in planned order. */
  public static List<AccessOperation> planOperations(Fleet fleet) {
    AccessPlanner planner = new AccessPlanner(fleet);
    planner.planBacklog();
    planner.isMeasured = true;
    for (Workload.AccessEvent event : planner.workload.accessEvents()) {
      planner.scheduleStep(event.atSeconds(), () -> planner.startEvent(event));
    }
    planner.runSteps(Double.POSITIVE_INFINITY);
    return List.copyOf(planner.operations);
  }

  private void scheduleStep(double time, Runnable action) {
    steps.add(new Step(time, stepCount++, action));
  }

  private void scheduleEvenly(double start, double duration, long count, Runnable action) {
    for (long index = 0; index < count; index++) {
      scheduleStep(start + duration * index / count, action);
    }
  }

  private void runSteps(double endTime) {
    for (Step step = steps.poll(); step != null && step.time() < endTime; step = steps.poll()) {
      now = step.time();
      step.action().run();
    }
    steps.clear();
  }

  private void planBacklog() {
    double hours = workload.getBacklogHours();
    scheduleEvenly(
        0,
        hours,
        Math.round(workload.scaleCount(workload.reassignmentsPerDay()) * hours / 24),
        this::reassignInBacklog);
    scheduleEvenly(
        0,
        hours,
        Math.round(workload.scaleCount(workload.membershipRevocationsPerDay()) * hours / 24),
        this::revokeInBacklog);
    for (double time = hours - LAST_PURGE_HOURS; time >= 0; time -= 24) {
      scheduleEvenly(
          time,
          0,
          workload.scaleCount(workload.purgesPerDay()),
          () -> {
            if (unpurgedPatients.size() > 0) {
              addOperation(
                  AccessAction.PURGE,
                  unpurgedPatients.removeRandom(random),
                  NO_TEAM,
                  TeamSets.NONE,
                  AccessOperation.NO_OPERATION);
            }
          });
    }
    runSteps(hours);
  }

  private @Nullable Double drawUndoHours(double probability) {
    return random.nextDouble() < probability ? random.nextDouble(1, 24) : null;
  }

  private void reassignInBacklog() {
    if (unpurgedPatients.size() > 0) {
      int patient = unpurgedPatients.get(random.nextInt(unpurgedPatients.size()));
      int team = patientTeams[patient][random.nextInt(patientTeams[patient].length)];
      reassignPatient(
          patient, team, fleet.getAllTeams(), drawUndoHours(workload.reassignmentReturnFraction()));
    }
  }

  private void revokeInBacklog() {
    int tablet = random.nextInt(tabletTeams.length);
    int[] teams = tabletTeams[tablet];
    if (teams.length > 0) {
      Double undoHours = drawUndoHours(workload.membershipRegainFraction());
      changeMembership(
          tablet,
          teams[random.nextInt(teams.length)],
          false,
          undoHours,
          AccessOperation.NO_OPERATION);
      if (undoHours == null) {
        changeMembership(
            tablet,
            TeamSets.drawOtherTeam(teams, fleet.getAllTeams(), random),
            true,
            null,
            AccessOperation.NO_OPERATION);
      }
    }
  }

  private void startEvent(Workload.AccessEvent event) {
    IntList stormTeams = IntList.copyOf(Arrays.stream(fleet.getStormTeams()));
    BitSet eventTeams = new BitSet();
    for (long count =
            Math.max(
                1,
                Math.round(
                    stormTeams.size() * Objects.requireNonNullElse(event.teamFraction(), 1.0)));
        count > 0;
        count--) {
      eventTeams.set(stormTeams.removeRandom(random));
    }
    boolean targetsPatients =
        event.action() == AccessAction.REASSIGN || event.action() == AccessAction.PURGE;
    int[][] teamsByTarget = targetsPatients ? patientTeams : tabletTeams;
    IntList targets = new IntList();
    IntList targetTeams = new IntList();
    for (int target = 0; target < teamsByTarget.length; target++) {
      if (targetsPatients
          || fleet.getRole(target) == Fleet.Role.STORM
          || (fleet.getRole(target) == Fleet.Role.LIVE
              && event.tablets() != Workload.TabletSelection.STORM)) {
        for (int team : teamsByTarget[target]) {
          if (eventTeams.get(team)) {
            targets.add(target);
            targetTeams.add(team);
            // Each membership of a tablet is a separate target of a revocation.
            if (event.action() != AccessAction.REVOKE_MEMBERSHIP) {
              break;
            }
          }
        }
      }
    }
    long count = workload.scaleCount(event.count());
    long plannedCount = Math.min(count, targets.size());
    scheduleEvenly(
        now,
        event.durationSeconds() * plannedCount / Math.max(1, count),
        plannedCount,
        () -> {
          while (targets.size() > 0) {
            int index = random.nextInt(targets.size());
            int target = targets.removeAt(index);
            int team = targetTeams.removeAt(index);
            if (TeamSets.containsTeam(teamsByTarget[target], team)) {
              planEventOperation(event, target, team);
              return;
            }
          }
        });
  }

  private void planEventOperation(Workload.AccessEvent event, int target, int team) {
    Double undoDelay = event.undoAfterSeconds();
    switch (event.action()) {
      case REASSIGN -> reassignPatient(target, team, fleet.getStormTeams(), undoDelay);
      case REVOKE_MEMBERSHIP ->
          changeMembership(target, team, false, undoDelay, AccessOperation.NO_OPERATION);
      case GRANT_MEMBERSHIP ->
          changeMembership(
              target,
              TeamSets.drawOtherTeam(tabletTeams[target], fleet.getAllTeams(), random),
              true,
              undoDelay,
              AccessOperation.NO_OPERATION);
      case PURGE ->
          addOperation(
              AccessAction.PURGE, target, NO_TEAM, TeamSets.NONE, AccessOperation.NO_OPERATION);
    }
  }

  private void reassignPatient(
      int patient, int oldTeam, int[] candidates, @Nullable Double undoDelay) {
    int newTeam = TeamSets.drawOtherTeam(patientTeams[patient], candidates, random);
    if (newTeam == NO_TEAM) {
      return;
    }
    int id =
        addOperation(
            AccessAction.REASSIGN,
            patient,
            NO_TEAM,
            TeamSets.replaceTeam(patientTeams[patient], oldTeam, newTeam),
            AccessOperation.NO_OPERATION);
    if (undoDelay != null) {
      scheduleStep(
          now + undoDelay,
          () -> {
            int[] teams = patientTeams[patient];
            if (TeamSets.containsTeam(teams, newTeam) && !TeamSets.containsTeam(teams, oldTeam)) {
              addOperation(
                  AccessAction.REASSIGN,
                  patient,
                  NO_TEAM,
                  TeamSets.replaceTeam(teams, newTeam, oldTeam),
                  id);
            }
          });
    }
  }

  private void changeMembership(
      int tablet, int team, boolean isGrant, @Nullable Double undoDelay, int undoneId) {
    int[] teams = tabletTeams[tablet];
    if (team == NO_TEAM || TeamSets.containsTeam(teams, team) == isGrant) {
      return;
    }
    int id =
        isGrant
            ? addOperation(
                AccessAction.GRANT_MEMBERSHIP,
                tablet,
                team,
                TeamSets.addTeam(teams, team),
                undoneId)
            : addOperation(
                AccessAction.REVOKE_MEMBERSHIP,
                tablet,
                team,
                TeamSets.removeTeam(teams, team),
                undoneId);
    if (undoDelay != null) {
      scheduleStep(now + undoDelay, () -> changeMembership(tablet, team, !isGrant, null, id));
    }
  }

  private int addOperation(AccessAction action, int target, int team, int[] teams, int undoneId) {
    AccessOperation operation =
        isMeasured
            ? new AccessOperation(
                operations.size(),
                action,
                target,
                team,
                teams,
                AccessOperation.MEASURED,
                now,
                undoneId)
            : new AccessOperation(
                operations.size(),
                action,
                target,
                team,
                teams,
                timeline.findSlice(now),
                0,
                AccessOperation.NO_OPERATION);
    (operation.targetsPatient() ? patientTeams : tabletTeams)[target] = teams;
    operations.add(operation);
    return operation.id();
  }
}
