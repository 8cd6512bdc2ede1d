package io.epochsync.bench.check;

import io.epochsync.bench.check.AccessPeriods.Span;
import io.epochsync.bench.evidence.AccessOutcome;
import io.epochsync.bench.plan.AccessOperation;
import io.epochsync.bench.plan.Fleet;
import io.epochsync.bench.plan.IntList;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.TeamSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Who belonged to which team when, from the operations that were sent. Immutable.
 *
 * <p>Measured operations have times in microseconds since 1970. The backlog has small logical
 * times: {@code 2 * slice} for the cursors of a slice, and one more for its operations.
 */
final class AccessHistory {
  private record Step(int[] teams, Span span) {}

  private final Fleet fleet;
  private final Map<Integer, List<Step>> patientSteps = new HashMap<>();
  private final Map<Integer, List<Step>> tabletSteps = new HashMap<>();
  private final IntList[] patientsByTeam;
  private final IntList[] tabletsByTeam;

  /**
   * Creates the history of the plan's backlog and of the measured operations in {@code outcomes}.
   *
   * @param toleranceMicros the largest difference between the clocks of two generator processes
   */
  AccessHistory(Plan plan, List<AccessOutcome> outcomes, long toleranceMicros) {
    fleet = plan.getFleet();
    Map<Integer, Span> measuredSpans =
        outcomes.stream()
            .collect(
                Collectors.toMap(
                    AccessOutcome::operationId,
                    outcome ->
                        new Span(
                            outcome.sentMicros() - toleranceMicros,
                            outcome.acknowledgedMicros() + toleranceMicros)));
    for (AccessOperation operation : plan.getOperations()) {
      long backlogTime = getCursorTime(operation.slice()) + 1;
      Span span =
          operation.slice() == AccessOperation.MEASURED
              ? measuredSpans.get(operation.id())
              : new Span(backlogTime, backlogTime);
      if (span != null) {
        (operation.targetsPatient() ? patientSteps : tabletSteps)
            .computeIfAbsent(operation.target(), target -> new ArrayList<>())
            .add(new Step(operation.teams(), span));
      }
    }
    patientsByTeam = groupByTeam(fleet.getPatientCount(), fleet::getPatientTeams, patientSteps);
    tabletsByTeam = groupByTeam(fleet.getTabletCount(), fleet::getTabletTeams, tabletSteps);
  }

  static long getCursorTime(int slice) {
    return 2L * slice;
  }

  /** Returns every patient that was ever assigned to {@code team}. */
  IntList getPatients(int team) {
    return patientsByTeam[team];
  }

  /** Returns every tablet that was ever a member of {@code team}. */
  IntList getTablets(int team) {
    return tabletsByTeam[team];
  }

  AccessPeriods getAssignment(int patient, int team) {
    return findPeriods(fleet.getPatientTeams(patient), patientSteps.get(patient), team);
  }

  AccessPeriods getMembership(int tablet, int team) {
    return findPeriods(fleet.getTabletTeams(tablet), tabletSteps.get(tablet), team);
  }

  /** Returns the earliest time at which the patient can have been purged. */
  long getPurgeTime(int patient) {
    List<Step> steps = patientSteps.get(patient);
    return steps != null && steps.getLast().teams.length == 0
        ? steps.getLast().span.earliest()
        : AccessOutcome.NEVER;
  }

  /** Returns whether {@code test} holds for both the assignment and the membership in some team. */
  boolean hasSharedTeam(int patient, int tablet, Predicate<AccessPeriods> test) {
    return streamTeams(fleet.getPatientTeams(patient), patientSteps.get(patient))
        .anyMatch(
            team ->
                test.test(getAssignment(patient, team)) && test.test(getMembership(tablet, team)));
  }

  private static IntStream streamTeams(int[] initialTeams, @Nullable List<Step> steps) {
    return steps == null
        ? Arrays.stream(initialTeams)
        : IntStream.concat(
                Arrays.stream(initialTeams),
                steps.stream().flatMapToInt(step -> Arrays.stream(step.teams)))
            .distinct();
  }

  private IntList[] groupByTeam(
      int targetCount, IntFunction<int[]> initialTeams, Map<Integer, List<Step>> steps) {
    IntList[] targetsByTeam = IntList.createLists(fleet.getTeamCount());
    IntStream.range(0, targetCount)
        .forEach(
            target ->
                streamTeams(initialTeams.apply(target), steps.get(target))
                    .forEach(team -> targetsByTeam[team].add(target)));
    return targetsByTeam;
  }

  private static AccessPeriods findPeriods(
      int[] initialTeams, @Nullable List<Step> steps, int team) {
    Span gain = TeamSets.containsTeam(initialTeams, team) ? Span.BEFORE_RUN : null;
    if (steps == null) {
      return gain == null ? AccessPeriods.NEVER : AccessPeriods.ALWAYS;
    }
    List<AccessPeriods.Period> periods = new ArrayList<>();
    for (Step step : steps) {
      boolean belongs = TeamSets.containsTeam(step.teams, team);
      if (belongs && gain == null) {
        gain = step.span;
      } else if (!belongs && gain != null) {
        periods.add(new AccessPeriods.Period(gain, step.span));
        gain = null;
      }
    }
    if (gain != null) {
      periods.add(new AccessPeriods.Period(gain, Span.AFTER_RUN));
    }
    return new AccessPeriods(periods);
  }
}
