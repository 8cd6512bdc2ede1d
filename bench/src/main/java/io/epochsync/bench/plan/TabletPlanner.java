package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Decides when each tablet of a shard goes offline and what it queues. Not thread-safe. */
final class TabletPlanner {
  /** Keys of queued writes stay younger than the server's default key horizon of 14 days. */
  private static final double MAX_KEY_AGE_HOURS = 10 * 24;

  private record Departure(
      int tablet, TabletPlan.Category category, double offlineHours, SplittableRandom random) {}

  private final Workload workload;
  private final Fleet fleet;
  private final Shard shard;
  private final FleetState state;
  private final WriteFactory factory;
  private final AliasTable linkTable;
  private final Map<Integer, List<Departure>> departuresBySlice = new HashMap<>();
  private int queuedWriteCount;

  TabletPlanner(Fleet fleet, Shard shard, FleetState state, WriteFactory factory) {
    this.workload = fleet.getWorkload();
    this.fleet = fleet;
    this.shard = shard;
    this.state = state;
    this.factory = factory;
    linkTable = AliasTable.of(workload.linkProfiles(), Workload.LinkProfile::weight);
    Timeline timeline = Timeline.of(workload);
    AliasTable offlineTable = AliasTable.of(workload.offlineHours(), Workload.OfflineRange::weight);
    IntStream.concat(fleet.streamTablets(Fleet.Role.STORM), fleet.streamTablets(Fleet.Role.LIVE))
        .forEach(
            tablet -> {
              SplittableRandom random =
                  Seeds.createRandom(workload.seed(), Seeds.Purpose.TABLET, tablet);
              TabletPlan.Category category =
                  fleet.getRole(tablet) == Fleet.Role.LIVE
                      ? TabletPlan.Category.LIVE
                      : TabletPlan.Category.FIRST_TIME;
              double hours = 0;
              if (category != TabletPlan.Category.LIVE
                  && random.nextDouble() >= workload.firstTimeFraction()) {
                List<Double> range =
                    workload.offlineHours().get(offlineTable.drawIndex(random)).range();
                hours =
                    range.getFirst() + random.nextDouble() * (range.getLast() - range.getFirst());
                category =
                    hours <= 24
                        ? TabletPlan.Category.OFFLINE_UP_TO_DAY
                        : TabletPlan.Category.OFFLINE_LONGER;
              }
              int slice = timeline.findOfflineSlice(hours);
              departuresBySlice
                  .computeIfAbsent(slice, key -> new ArrayList<>())
                  .add(
                      new Departure(
                          tablet,
                          slice < timeline.horizonSlice() ? TabletPlan.Category.EXPIRED : category,
                          hours,
                          random));
            });
  }

  /** Returns the shard's tablets that take their cursors at the start of the current slice. */
  List<TabletPlan> planTablets(int slice) {
    List<TabletPlan> plans = new ArrayList<>();
    for (Departure departure : departuresBySlice.getOrDefault(slice, List.of())) {
      SplittableRandom random = departure.random();
      int[] teams =
          departure.category() == TabletPlan.Category.FIRST_TIME
              ? TeamSets.NONE
              : state.getTabletTeams(departure.tablet());
      // Every process plans every queue, because the write IDs are numbered across tablets.
      List<PlannedWrite> queue = teams.length == 0 ? List.of() : drawQueue(departure, teams);
      if (shard.ownsKey(fleet.getHomeTeam(departure.tablet()))) {
        boolean isLive = departure.category() == TabletPlan.Category.LIVE;
        plans.add(
            new TabletPlan(
                departure.tablet(),
                departure.category(),
                slice,
                teams,
                queue,
                random.nextDouble()
                    * (isLive ? getLivePhaseSeconds() : workload.stormArrivalSeconds()),
                isLive
                    ? Workload.LinkProfile.UNCONSTRAINED
                    : workload.linkProfiles().get(linkTable.drawIndex(random))));
      }
    }
    return plans;
  }

  /**
   * Returns the range of a live tablet's start. Followers connect in the first half of the warm-up.
   */
  private double getLivePhaseSeconds() {
    return workload.livePollSeconds() > 0
        ? workload.livePollSeconds()
        : workload.warmupSeconds() / 2;
  }

  private List<PlannedWrite> drawQueue(Departure departure, int[] teams) {
    SplittableRandom random = departure.random();
    List<PlannedWrite> queue = new ArrayList<>();
    Map<List<Integer>, Integer> createdVisits = new HashMap<>();
    double ageHours = departure.offlineHours();
    int patient = FleetState.NO_PATIENT;
    while ((ageHours -= random.nextExponential() / workload.queuedWritesPerOfflineHour()) > 0) {
      int team = teams[random.nextInt(teams.length)];
      patient = state.drawNextPatient(team, patient, random);
      if (patient != FleetState.NO_PATIENT) {
        int id = - ++queuedWriteCount;
        Visits visits = state.getVisits(patient);
        Write write =
            factory.drawWrite(
                id,
                patient,
                visits,
                createdVisits.getOrDefault(List.of(team, patient), visits.findNewest()),
                id);
        if (factory.getOperation(write) == Workload.WriteOperation.CREATE) {
          createdVisits.put(List.of(team, patient), write.record());
        }
        queue.add(
            new PlannedWrite(
                write,
                departure.tablet(),
                team,
                state.getBacklogVersion(patient),
                (long) (Math.min(ageHours, MAX_KEY_AGE_HOURS) * 3_600_000)));
      }
    }
    return queue;
  }
}
