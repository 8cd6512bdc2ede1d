package io.epochsync.bench.check;

import io.epochsync.bench.evidence.AccessOutcome;
import io.epochsync.bench.evidence.Evidence;
import io.epochsync.bench.evidence.EvidenceRecorder;
import io.epochsync.bench.evidence.FrameCatalog;
import io.epochsync.bench.evidence.PullLog;
import io.epochsync.bench.evidence.SyncClaim;
import io.epochsync.bench.evidence.WriteOutcome;
import io.epochsync.bench.plan.Names;
import io.epochsync.bench.plan.Plan;
import io.epochsync.bench.plan.PlannedWrite;
import io.epochsync.bench.plan.Shard;
import io.epochsync.bench.plan.TabletPlan;
import io.epochsync.bench.report.Tally;
import io.epochsync.bench.workload.WorkloadLoader;
import io.epochsync.protocol.ChangeBlock;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import io.epochsync.protocol.Page;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The history of a small run against a correct server, which a test can corrupt before it is
 * checked.
 *
 * <p>After the backlog, the queued writes are applied, one patient is purged, and then each storm
 * tablet receives one page. Records are folded here with plain maps, independently of the checker.
 */
final class ScriptedRun {
  static final long WRITE_MICROS = 1_000_000;
  static final long PURGE_MICROS = 2_000_000;
  private static final String WORKLOAD =
      """
      name: scripted
      team_count: 2
      tablet_count: 40
      record_count: 100
      records_per_patient: 10
      teams_per_tablet: [1]
      teams_per_patient: [1]
      write_mix:
        - {operation: update, weight: 0.9, value_bytes: 20, content: digits}
        - {operation: create, weight: 0.1, value_bytes: 100, content: text}
      backlog: [{hours: 2, writes_per_second: 0.1}]
      reassignments_per_day: 0
      membership_revocations_per_day: 0
      storm_tablet_count: 20
      offline_hours: [{weight: 1, range: [1, 1.5]}]
      first_time_fraction: 0.3
      priority_patients_per_tablet: 1
      live_tablet_count: 0
      access_events: [{at_seconds: 0, duration_seconds: 0, action: purge, count: 1}]
      """;

  final Plan plan;
  final int purgedPatient;
  final List<WriteOutcome> outcomes = new ArrayList<>();

  /** The page of an offline tablet of the purged patient's team. Its first event is the removal. */
  final List<Event> catchUpPage;

  /** The page of a first-time tablet of that team. Its first event is the resync. */
  final List<Event> initialPage;

  /** A second page in the stream that {@link #catchUpPage} starts. */
  final List<Event> followingPage = new ArrayList<>();

  /** The answer to a request that precedes that of {@link #initialPage}, unless it is empty. */
  final List<Event> priorityPage = new ArrayList<>();

  long pullMicros = 3_000_000;
  private final List<Event.Change> changes = new ArrayList<>();
  private final Map<TabletPlan, List<Event>> pages = new LinkedHashMap<>();

  /** The server applies every write, whatever the workload's {@code onConflict} is. */
  ScriptedRun(String onConflict) {
    plan = new Plan(WorkloadLoader.parse(WORKLOAD, Map.of("on_conflict", onConflict)), Shard.WHOLE);
    purgedPatient = plan.getOperations().getFirst().target();
    Map<TabletPlan, Integer> cursorOffsets = new LinkedHashMap<>();
    for (int index = 0; index <= plan.getTimeline().sliceCount(); index++) {
      Plan.Slice slice = plan.planNextSlice();
      slice.tablets().forEach(tablet -> cursorOffsets.put(tablet, changes.size()));
      slice.batches().forEach(batch -> batch.forEach(this::applyWrite));
    }
    for (TabletPlan tablet : cursorOffsets.keySet()) {
      tablet
          .queuedWrites()
          .forEach(
              planned ->
                  outcomes.add(
                      new WriteOutcome(
                          planned.write(),
                          planned.author(),
                          planned.baseVersion(),
                          WRITE_MICROS,
                          WRITE_MICROS + 1,
                          null,
                          applyWrite(planned),
                          false,
                          false)));
    }
    cursorOffsets.forEach((tablet, offset) -> pages.put(tablet, createPage(tablet, offset)));
    catchUpPage = findPage(TabletPlan.Category.OFFLINE_UP_TO_DAY);
    initialPage = findPage(TabletPlan.Category.FIRST_TIME);
  }

  List<Event.Change> getChanges(int patient) {
    return changes.stream()
        .filter(change -> change.patient().equals(Names.formatPatient(patient)))
        .toList();
  }

  /**
   * Returns the patient's state with its latest version and the effect of {@code appliedChanges}.
   */
  Event.State createState(int patient, List<Event.Change> appliedChanges) {
    Map<String, Map<String, Field>> records = new TreeMap<>();
    Stream.concat(
            plan.getWriteFactory().createInitialRecords(patient).stream(),
            appliedChanges.stream().flatMap(change -> change.operations().decode().stream()))
        .forEach(
            operation ->
                operation
                    .set()
                    .forEach(
                        field ->
                            records
                                .computeIfAbsent(operation.record(), _ -> new TreeMap<>())
                                .put(field.name(), field)));
    int version = getChanges(patient).size();
    return new Event.State(
        Names.formatPatient(patient),
        version,
        true,
        true,
        version,
        Operations.encode(
            records.entrySet().stream()
                .map(
                    entry ->
                        Operation.create(
                            entry.getKey(), entry.getValue().values().toArray(Field[]::new)))
                .toList()));
  }

  /** Records the history as the generator would, and checks it. An empty page is not requested. */
  Tally checkHistory() {
    FrameCatalog catalog = new FrameCatalog(plan.getFleet().getTeamCount(), 1 << 10);
    EvidenceRecorder recorder = new EvidenceRecorder(plan, catalog);
    outcomes.forEach(recorder::recordWrite);
    recorder.recordAccess(new AccessOutcome(0, PURGE_MICROS, PURGE_MICROS + 10));
    pages.forEach(
        (tablet, events) -> {
          PullLog log =
              recorder.createPullLog(
                  tablet.tablet(),
                  getTeam(tablet),
                  tablet.cursorTeams().length == 0 ? PullLog.NO_CURSOR : tablet.cursorSlice());
          if (events == initialPage && !priorityPage.isEmpty()) {
            log.recordRequest(pullMicros);
            priorityPage.forEach(event -> log.recordFrame(encodeFrame(event)));
            log.recordPageEnd(pullMicros, new Page(List.of(), "next", true));
          }
          if (!events.isEmpty()) {
            log.recordRequest(pullMicros);
            for (List<Event> page :
                events == catchUpPage ? List.of(events, followingPage) : List.of(events)) {
              page.forEach(event -> log.recordFrame(encodeFrame(event)));
              log.recordPageEnd(pullMicros + 1, new Page(List.of(), "next", false));
            }
          }
          recorder.recordClaim(
              new SyncClaim(tablet.tablet(), pullMicros, pullMicros, pullMicros + 1, true));
        });
    catalog.close();
    Tally tally = new Tally();
    HistoryChecker.checkEvidence(
        new CheckContext(plan, tally, 0, WRITE_MICROS, pullMicros),
        Evidence.decode(recorder.selectEvidence(Shard.WHOLE).encode()));
    return tally;
  }

  private static Frame encodeFrame(Event event) {
    return switch (event) {
      case Event.Change change ->
          new Frame(Frame.Type.CHANGES, 0, ChangeBlock.encode(List.of(change)));
      case Event.State state -> FrameCodec.encodeState(state);
      default -> FrameCodec.encodeNotices(List.of(event));
    };
  }

  private int getTeam(TabletPlan tablet) {
    return plan.getFleet().getHomeTeam(tablet.tablet());
  }

  private int applyWrite(PlannedWrite planned) {
    int version = getChanges(planned.write().patient()).size() + 1;
    changes.add(
        new Event.Change(
            Names.formatPatient(planned.write().patient()),
            version,
            Names.formatUser(planned.author()),
            0,
            plan.getWriteFactory().createOperations(planned.write()),
            changes.size()));
    return version;
  }

  private List<Event> createPage(TabletPlan tablet, int cursorOffset) {
    List<Integer> patients =
        plan.getFleet()
            .streamPatients(getTeam(tablet))
            .filter(patient -> patient != purgedPatient)
            .boxed()
            .toList();
    List<Event> events = new ArrayList<>();
    if (tablet.category() == TabletPlan.Category.FIRST_TIME) {
      events.add(new Event.Resync(Event.ResyncReason.INITIAL_SYNC, null, "no cursor"));
      patients.forEach(patient -> events.add(createState(patient, getChanges(patient))));
      return events;
    }
    if (plan.getFleet().getPatientTeams(purgedPatient)[0] == getTeam(tablet)) {
      events.add(
          new Event.RemovePatient(Names.formatPatient(purgedPatient), Event.RemoveReason.PURGED));
    }
    changes.stream()
        .skip(cursorOffset)
        .filter(change -> patients.contains(Names.parsePatient(change.patient())))
        .forEach(events::add);
    return events;
  }

  private List<Event> findPage(TabletPlan.Category category) {
    return pages.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().category() == category
                    && getTeam(entry.getKey()) == plan.getFleet().getPatientTeams(purgedPatient)[0])
        .findFirst()
        .orElseThrow()
        .getValue();
  }
}
