package io.epochsync.bench.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.bench.workload.Workload;
import io.epochsync.bench.workload.WorkloadLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanTest {
  private static final String WORKLOAD =
      """
      name: small
      scale: 0.003
      backlog: [{hours: 84, writes_per_second: 30}]
      warmup_seconds: 10
      """;

  @Test
  void shardsDivideTheWholePlan() {
    Workload workload = WorkloadLoader.parse(WORKLOAD, Map.of());
    List<String> shardWork =
        IntStream.range(0, 3)
            .mapToObj(index -> describeWork(new Plan(workload, new Shard(index, 3))))
            .flatMap(List::stream)
            .sorted()
            .toList();
    assertThat(shardWork)
        .hasSizeGreaterThan(30_000)
        .isEqualTo(describeWork(new Plan(workload, Shard.WHOLE)));
  }

  @Test
  void restoredBacklogContinuesWithTheSameLiveWrites() {
    Workload workload = WorkloadLoader.parse(WORKLOAD, Map.of("writes_per_visit", "5"));
    Plan planned = new Plan(workload, new Shard(1, 2));
    for (int slice = 0; slice <= planned.getTimeline().sliceCount(); slice++) {
      planned.planNextSlice();
    }
    Plan restored = new Plan(workload, new Shard(1, 2));
    restored.restoreBacklog(planned.captureBacklog(List.of()));

    assertThat(listLiveWrites(restored))
        .hasSizeGreaterThan(1_000)
        .isEqualTo(listLiveWrites(planned));
  }

  private static List<Plan.LiveWrite> listLiveWrites(Plan plan) {
    return Stream.generate(() -> plan.planNextLiveWrite(60)).takeWhile(Objects::nonNull).toList();
  }

  @Test
  void plansEveryBacklogWriteOfEveryShippedWorkload() throws IOException {
    try (Stream<Path> listing = Files.list(Path.of("../workloads"))) {
      assertThat(listing.filter(Files::isRegularFile))
          .isNotEmpty()
          .allSatisfy(
              file -> {
                Plan plan =
                    new Plan(
                        WorkloadLoader.parse(Files.readString(file), Map.of("scale", "0.002")),
                        Shard.WHOLE);
                assertThat(listWrites(planSlices(plan)).size())
                    .as("%s", file)
                    .isEqualTo(plan.countBacklogWrites(plan.getTimeline().sliceCount()));
              });
    }
  }

  @Test
  void seedChangesThePlan() {
    assertThat(describeWork(createPlan(Map.of("seed", "1"))))
        .isNotEqualTo(describeWork(createPlan(Map.of())));
  }

  @Test
  void countsFollowTheScaledKeys() {
    Plan plan = createPlan(Map.of());
    Fleet fleet = plan.getFleet();
    List<Plan.Slice> slices = planSlices(plan);
    assertThat(fleet.getTeamCount()).isEqualTo(6);
    assertThat(fleet.getTabletCount()).isEqualTo(1140);
    assertThat(fleet.streamTablets(Fleet.Role.STORM)).hasSize(120);
    assertThat(fleet.streamTablets(Fleet.Role.LIVE)).hasSize(300);
    assertThat(
            IntStream.range(0, fleet.getPatientCount())
                .map(patient -> 1 + fleet.getVisitCount(patient))
                .sum())
        .isEqualTo(270_000);
    assertThat(listWrites(slices)).hasSize(27_216);
    assertThat(
            slices.stream()
                    .flatMap(slice -> slice.tablets().stream())
                    .mapToInt(tablet -> tablet.queuedWrites().size())
                    .sum()
                / 120)
        .isBetween(85, 130);
    assertThat(
            plan.getOperations().stream()
                .filter(operation -> operation.action() == Workload.AccessAction.REASSIGN))
        .hasSizeBetween(430, 480);
    assertThat(Stream.generate(() -> plan.planNextLiveWrite(90)).takeWhile(Objects::nonNull))
        .hasSizeBetween(7200, 7800);
  }

  @Test
  void visitsConcentrateWritesOnFewPatients() {
    assertThat(countWrittenPatients(createPlan(Map.of()))).isGreaterThan(5000);
    assertThat(countWrittenPatients(createPlan(Map.of("writes_per_visit", "65"))))
        .isBetween(400L, 700L);
  }

  @Test
  void revocationEventEndsWhenEveryStormMembershipIsRegained() {
    Plan plan =
        createPlan(
            Map.of(
                "membership_revocations_per_day",
                "0",
                "access_events",
                "[{at_seconds: 0, duration_seconds: 5, action: revoke_membership, count: 90000, undo_after_seconds: 1, tablets: storm}]"));
    int membershipCount =
        plan.getFleet()
            .streamTablets(Fleet.Role.STORM)
            .map(tablet -> plan.getFleet().getTabletTeams(tablet).length)
            .sum();
    assertThat(
            plan.getOperations().stream()
                .filter(operation -> operation.action() == Workload.AccessAction.GRANT_MEMBERSHIP)
                .map(operation -> List.of(operation.target(), operation.team())))
        .hasSize(membershipCount)
        .doesNotHaveDuplicates();
  }

  private static Plan createPlan(Map<String, String> overrides) {
    return new Plan(WorkloadLoader.parse(WORKLOAD, overrides), Shard.WHOLE);
  }

  private static List<Plan.Slice> planSlices(Plan plan) {
    return Stream.generate(plan::planNextSlice)
        .limit(plan.getTimeline().sliceCount() + 1L)
        .toList();
  }

  private static List<PlannedWrite> listWrites(List<Plan.Slice> slices) {
    return slices.stream()
        .flatMap(slice -> slice.batches().stream())
        .flatMap(List::stream)
        .toList();
  }

  private static long countWrittenPatients(Plan plan) {
    return listWrites(planSlices(plan)).stream()
        .map(planned -> planned.write().patient())
        .distinct()
        .count();
  }

  private static List<String> describeWork(Plan plan) {
    List<Plan.Slice> slices = planSlices(plan);
    List<Object> work = new ArrayList<>(listWrites(slices));
    for (Plan.Slice slice : slices) {
      slice.operations().forEach(operation -> work.add(operation.id()));
      for (TabletPlan tablet : slice.tablets()) {
        work.add(List.of(tablet.tablet(), tablet.cursorSlice(), tablet.delaySeconds()));
        work.addAll(tablet.queuedWrites());
      }
    }
    Stream.generate(() -> plan.planNextLiveWrite(10))
        .takeWhile(Objects::nonNull)
        .forEach(work::add);
    return work.stream().map(Object::toString).sorted().toList();
  }
}
