package io.epochsync.bench.plan;

import io.epochsync.bench.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a run sends, as a function of the workload alone. Each generator process steps
 * through the whole plan and keeps its shard's part, so no process has to tell another what it did
 * before the measured phases.
 *
 * <p>One thread calls {@link #planNextSlice} for slices 0 to {@code sliceCount}; then one thread
 * calls {@link #planNextLiveWrite}. The getters are thread-safe.
 */
public final class Plan {
  private static final int MAX_DRAW_COUNT = 100;

  /**
   * A shard's work in one slice. Each patient is in at most one batch, and no batch involves a
   * target of {@code operations}, so all of it can be sent concurrently with a predictable result.
   *
   * @param tablets those that take their cursors before the slice's writes
   * @param batches for each team, writes of one author whose versions follow their base versions
   */
  public record Slice(
      int index,
      List<TabletPlan> tablets,
      List<List<PlannedWrite>> batches,
      List<AccessOperation> operations) {}

  /** A live write and its time relative to the storm's start. */
  public record LiveWrite(double atSeconds, PlannedWrite planned) {}

  private final Workload workload;
  private final Fleet fleet;
  private final Shard shard;
  private final Timeline timeline;
  private final WriteFactory factory;
  private final List<AccessOperation> operations;
  private final FleetState state;
  private final TabletPlanner tabletPlanner;
  private final BacklogHistory history;
  private final SplittableRandom backlogRandom;
  private final SplittableRandom liveRandom;
  private int nextSlice;
  private int nextOperation;
  private long nextLiveId = Long.MIN_VALUE;
  private double liveSeconds;

  public Plan(Workload workload, Shard shard) {
    this.workload = workload;
    this.shard = shard;
    fleet = new Fleet(workload);
    timeline = Timeline.of(workload);
    factory = new WriteFactory(fleet);
    operations = AccessPlanner.planOperations(fleet);
    state = new FleetState(fleet);
    tabletPlanner = new TabletPlanner(fleet, shard, state, factory);
    history = new BacklogHistory(fleet, operations, shard);
    backlogRandom = Seeds.createRandom(workload.seed(), Seeds.Purpose.BACKLOG, 0);
    liveRandom = Seeds.createRandom(workload.seed(), Seeds.Purpose.LIVE, 0);
    liveSeconds = -workload.warmupSeconds();
  }

  public Workload getWorkload() {
    return workload;
  }

  public Fleet getFleet() {
    return fleet;
  }

  public Shard getShard() {
    return shard;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public WriteFactory getWriteFactory() {
    return factory;
  }

  public List<AccessOperation> getOperations() {
    return operations;
  }

  public BacklogHistory getBacklogHistory() {
    return history;
  }

  /** Returns the teams that this shard loads and checks. */
  public int[] getOwnedTeams() {
    return IntStream.range(0, fleet.getTeamCount()).filter(shard::ownsKey).toArray();
  }

  /** Returns the number of backlog writes, in all shards, before {@code slice}. */
  public long countBacklogWrites(int slice) {
    double remainingHours = slice * timeline.sliceHours();
    double count = 0;
    for (Workload.BacklogSegment segment : workload.backlog()) {
      count +=
          Math.clamp(remainingHours, 0, segment.hours())
              * 3600
              * segment.writesPerSecond()
              * workload.scale();
      remainingHours -= segment.hours();
    }
    return Math.round(count);
  }

  public Slice planNextSlice() {
    int slice = nextSlice++;
    List<TabletPlan> tablets = tabletPlanner.planTablets(slice);
    List<AccessOperation> sliceOperations = takeOperations(slice);
    List<List<PlannedWrite>> batches =
        slice < timeline.sliceCount() ? planBatches(slice, sliceOperations) : List.of();
    sliceOperations.forEach(state::applyOperation);
    return new Slice(
        slice,
        tablets,
        batches,
        sliceOperations.stream().filter(operation -> shard.ownsKey(operation.target())).toList());
  }

  /** Call it after the last slice. {@code tablets} are those of all slices. */
  public PlannedBacklog captureBacklog(List<TabletPlan> tablets) {
    return history.captureBacklog(state.capturePatients(), tablets);
  }

  /** Replaces all calls of {@link #planNextSlice}. */
  public void restoreBacklog(PlannedBacklog backlog) {
    while (nextSlice <= timeline.sliceCount()) {
      takeOperations(nextSlice++).forEach(state::applyOperation);
    }
    state.restorePatients(backlog.patients());
    history.restoreBacklog(backlog);
  }

  /** Returns this shard's next live write before {@code endSeconds}, or null if there is none. */
  public @Nullable LiveWrite planNextLiveWrite(double endSeconds) {
    double rate = workload.liveWritesPerSecond() * workload.scale();
    while (rate > 0 && liveSeconds < endSeconds) {
      liveSeconds += liveRandom.nextExponential() / rate;
      while (nextOperation < operations.size()
          && operations.get(nextOperation).atSeconds() <= liveSeconds) {
        state.applyOperation(operations.get(nextOperation++));
      }
      int team = state.drawTeam(liveRandom);
      int patient = state.drawPatient(team, liveRandom);
      if (patient != FleetState.NO_PATIENT) {
        int author = state.drawAuthor(team, true, liveRandom);
        Write write = factory.drawOnlineWrite(nextLiveId++, patient, state.getVisits(patient));
        if (shard.ownsKey(team)) {
          return new LiveWrite(
              liveSeconds,
              new PlannedWrite(write, author, team, state.getBacklogVersion(patient), 0));
        }
      }
    }
    return null;
  }

  private List<AccessOperation> takeOperations(int slice) {
    int firstOperation = nextOperation;
    while (nextOperation < operations.size() && operations.get(nextOperation).slice() == slice) {
      nextOperation++;
    }
    return operations.subList(firstOperation, nextOperation);
  }

  private List<List<PlannedWrite>> planBatches(int slice, List<AccessOperation> sliceOperations) {
    BitSet busyPatients = new BitSet();
    BitSet busyTablets = new BitSet();
    sliceOperations.forEach(
        operation ->
            (operation.targetsPatient() ? busyPatients : busyTablets).set(operation.target()));
    int[] authors = new int[fleet.getTeamCount()];
    int[] drawCounts = new int[authors.length];
    List<List<PlannedWrite>> batches = new ArrayList<>();
    for (int team = 0; team < authors.length; team++) {
      authors[team] = drawBacklogAuthor(team, busyTablets);
      history.addBatch(authors[team]);
      batches.add(new ArrayList<>());
    }
    for (long count = countBacklogWrites(slice + 1) - countBacklogWrites(slice);
        count > 0;
        count--) {
      drawCounts[state.drawTeam(backlogRandom)]++;
    }
    IntConsumer addWrite = patient -> addBacklogWrite(patient, slice, authors, batches);
    // A team's task changes only its own batch and the patients whose first team it is.
    List<int[]> deferredPatients =
        IntStream.range(0, authors.length)
            .parallel()
            .mapToObj(
                team -> {
                  IntStream.Builder deferred = IntStream.builder();
                  for (int patient : drawPatients(slice, team, drawCounts[team], busyPatients)) {
                    (state.getPatientTeams(patient)[0] == team ? addWrite : deferred)
                        .accept(patient);
                  }
                  return deferred.build().toArray();
                })
            .toList();
    deferredPatients.stream().flatMapToInt(IntStream::of).forEachOrdered(addWrite);
    batches.removeIf(List::isEmpty);
    return batches;
  }

  private int[] drawPatients(int slice, int team, int count, BitSet busyPatients) {
    SplittableRandom random =
        Seeds.createRandom(
            workload.seed(), Seeds.Purpose.BACKLOG, (slice + 1L) << Integer.SIZE | team);
    return IntStream.range(0, count)
        .map(_ -> drawBacklogPatient(team, busyPatients, random))
        .filter(patient -> patient != FleetState.NO_PATIENT)
        .toArray();
  }

  private void addBacklogWrite(
      int patient, int slice, int[] authors, List<List<PlannedWrite>> batches) {
    int team = state.getPatientTeams(patient)[0];
    int version = state.incrementBacklogVersion(patient);
    Write write = factory.drawBacklogWrite(patient, version, state.getVisits(patient));
    history.addWrite(patient, slice, team);
    if (shard.ownsKey(team)) {
      batches.get(team).add(new PlannedWrite(write, authors[team], team, version - 1, 0));
    }
  }

  private int drawBacklogAuthor(int team, BitSet busyTablets) {
    for (int count = 0; count < MAX_DRAW_COUNT; count++) {
      int author = state.drawAuthor(team, false, backlogRandom);
      if (author != Names.ADMINISTRATOR && !busyTablets.get(author)) {
        return author;
      }
    }
    return Names.ADMINISTRATOR;
  }

  private int drawBacklogPatient(int team, BitSet busyPatients, SplittableRandom random) {
    for (int count = 0; count < MAX_DRAW_COUNT; count++) {
      int patient = state.drawPatient(team, random);
      if (patient == FleetState.NO_PATIENT || !busyPatients.get(patient)) {
        return patient;
      }
    }
    return FleetState.NO_PATIENT;
  }
}
