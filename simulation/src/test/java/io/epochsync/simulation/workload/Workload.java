package io.epochsync.simulation.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.api.WriteCost;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.Limits;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.cluster.SimulatedSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Random traffic of tablets, readers and administrators on a few teams and patients. */
public final class Workload {
  private static final List<String> TEAMS = List.of("north", "south", "east");
  private static final List<Author> AUTHORS =
      List.of(
          new Author("user0", "tablet"),
          new Author("user0", "phone"),
          new Author("user1", "phone"),
          new Author("user2", "tablet"));

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Checkers checkers;
  private final Administrator administrator;
  private final Choices choices;
  private final OperationGenerator generator;
  private final ErasureAuditor erasure;
  private final DirectWriter administratorWriter;
  private final List<Tablet> tablets = new ArrayList<>();
  private final List<DirectReader> readers = new ArrayList<>();
  private final List<String> livePatients = new ArrayList<>();

  private final Set<Object> busyTargets = new HashSet<>();

  /** Each action appears as often as its weight says. */
  private final List<Runnable> actions = new ArrayList<>();

  /** In a few seeds, pushes are large enough to fill shared chunks and blocks of the feeds. */
  private final int maxPushSize;

  private int lastId;
  private boolean isRunning;

  private record HeldPatient(String patient) {}

  public Workload(SimulatedCluster cluster, Administrator administrator) {
    this.cluster = cluster;
    this.administrator = administrator;
    scheduler = cluster.getScheduler();
    checkers = cluster.getCheckers();
    choices = new Choices(scheduler.createRandom());
    generator = new OperationGenerator(choices);
    maxPushSize = choices.drawBoolean(0.05) ? 2_500 : 10;
    erasure = new ErasureAuditor(cluster, choices);
    for (Author author : AUTHORS) {
      tablets.add(new Tablet(cluster, author, drawPageBytes()));
      TEAMS.forEach(team -> readers.add(new DirectReader(cluster, author, team)));
    }
    administratorWriter =
        new DirectWriter(cluster, SimulatedCluster.ADMINISTRATOR, choices, generator);
    DirectWriter deviceWriter =
        new DirectWriter(
            cluster, new Author(AUTHORS.getLast().user(), "script"), choices, generator);
    addAction(60, this::writeOnTablet);
    addAction(2, this::admitOnTablet);
    addAction(30, () -> administratorWriter.sendRequest(livePatients, maxPushSize));
    addAction(
        15,
        () ->
            deviceWriter.sendRequest(
                tablets.getLast().listSeenPatients().stream()
                    .filter(livePatients::contains)
                    .toList(),
                10));
    addAction(1, this::skipTime);
    addAction(1, this::importAfterAssignment);
    addAction(25, this::changeConnectivity);
    addAction(40, this::pullDirectly);
    addAction(6, this::readAsAdministrator);
    addAction(25, this::reassignPatient);
    addAction(10, this::changeMembership);
    addAction(15, new HeldWriteReviewer(cluster, administrator, choices)::decideHeldWrites);
    addAction(4, this::purgeData);
    addAction(2, erasure::startSweep);
    addAction(3, erasure::pollPurges);
    addAction(3, this::truncateFeeds);
    addAction(1, this::revokeDevice);
    addAction(3, this::changeSuspension);
    addAction(2, this::attemptBlockedPurge);
  }

  public List<String> getTeams() {
    return TEAMS;
  }

  public ErasureAuditor getErasureAuditor() {
    return erasure;
  }

  public List<Tablet> getTablets() {
    return tablets;
  }

  /**
   * Starts to create the teams, members and patients. It is done when the administrator is idle.
   */
  public void startSetup() {
    CompletableFuture<?>[] teams =
        TEAMS.stream().map(administrator::createTeam).toArray(CompletableFuture<?>[]::new);
    runExclusively(
        TEAMS,
        () ->
            CompletableFuture.allOf(teams)
                .thenRun(
                    () -> {
                      for (String user : AUTHORS.stream().map(Author::user).distinct().toList()) {
                        choices
                            .selectElements(TEAMS, 2)
                            .forEach(team -> setMembership(team, user, true));
                      }
                      IntStream.range(0, choices.random().nextInt(2, 7))
                          .forEach(_ -> importPatient());
                    }));
  }

  public void startTraffic() {
    isRunning = true;
    administrator.setLateAttemptProbability(0.3);
    for (Tablet tablet : tablets) {
      tablet.setFollowing(true);
      tablet.setLinkFaulty(true);
    }
    runAction();
  }

  /** Makes purges more frequent, so that many wait behind a reassignment. */
  public void addPurges() {
    addAction(10, this::purgeData);
  }

  /** Starts no more requests, and leaves the tablets offline. */
  public void stopTraffic() {
    isRunning = false;
    for (Tablet tablet : tablets) {
      tablet.setLinkFaulty(false);
      tablet.setFollowing(false);
    }
  }

  /** Each seed has its own mix, in which some actions are absent. */
  private void addAction(int meanWeight, Runnable action) {
    actions.addAll(Collections.nCopies(choices.random().nextInt(2 * meanWeight + 1), action));
  }

  private void runAction() {
    if (isRunning) {
      choices.selectElement(actions).run();
      scheduler.scheduleMicros(choices.drawLogUniform(500, 250_000), this::runAction);
    }
  }

  private void writeOnTablet() {
    Tablet tablet = choices.selectElement(tablets);
    List<String> patients = tablet.listSeenPatients();
    int editCount = choices.drawBoolean(0.03) ? 2 * WriteCost.MAX_LIVE_MUTATIONS : 1;
    for (int count = 0; count < editCount && !patients.isEmpty(); count++) {
      tablet.writeEdit(choices.selectElement(patients), generator.createMutation(), null);
    }
  }

  /** Creates a patient and a note in a team that the tablet has, or has lost. */
  private void admitOnTablet() {
    Tablet tablet = choices.selectElement(tablets);
    for (String team : choices.selectElements(tablet.listSeenTeams(), 1)) {
      String patient = "patient" + ++lastId;
      checkers.writes().recordImport(patient, Operations.EMPTY);
      checkers.access().startAssignment(patient, List.of(team));
      addWhenCommitted(patient, tablet.writeEdit(patient, generator.createMutation(), team));
      tablet.writeEdit(patient, generator.createMutation(), null);
    }
  }

  /** Lets the other actions use {@code patient} once its admission {@code key} has created it. */
  private void addWhenCommitted(String patient, String key) {
    if (checkers.writes().findCommitted(key) != null) {
      livePatients.add(patient);
    } else if (isRunning) {
      scheduler.scheduleMillis(1_000, () -> addWhenCommitted(patient, key));
    }
  }

  private void skipTime() {
    checkers.statistics().countEvent("time skips");
    cluster.skipTime(Duration.ofHours(choices.random().nextInt(4 * 24, 20 * 24)).toMillis());
  }

  private void changeConnectivity() {
    Tablet tablet = choices.selectElement(tablets);
    tablet
        .getClient()
        .setPriorityPatients(choices.selectElements(livePatients, choices.random().nextInt(4)));
    switch (choices.random().nextInt(8)) {
      case 0 -> tablet.restartClient();
      case 1 -> tablet.setFollowing(false);
      case 2, 3 -> tablet.setFollowing(true);
      default -> tablet.syncAndCheck();
    }
  }

  private void pullDirectly() {
    DirectReader reader = choices.selectElement(readers);
    if (choices.drawBoolean(0.4)) {
      reader.rewindCursor(choices);
    }
    SimulatedSocket socket =
        reader
            .startPull(
                selectNode(),
                drawPageBytes(),
                choices.selectElement(List.of(SyncService.PageEncoding.values())),
                choices.drawBoolean(0.2))
            .socket();
    varySpeed(socket);
  }

  private void readAsAdministrator() {
    String patient = choices.selectElement(checkers.writes().listPatients());
    String key =
        checkers.writes().listHeldWrites().stream()
            .filter(write -> write.patient().equals(patient) && choices.drawBoolean(0.3))
            .map(Mutation::key)
            .findFirst()
            .orElse(null);
    varySpeed(cluster.startRead(selectNode(), patient, key, _ -> {}));
  }

  private void varySpeed(SimulatedSocket socket) {
    socket.setSpeed(
        choices.drawBoolean(0.2) ? SimulatedSocket.Speed.STALLED : choices.drawSpeed(0.6));
    scheduler.scheduleMillis(
        choices.drawLogUniform(100, 10_000), () -> socket.setSpeed(choices.drawSpeed(0.3)));
    scheduler.scheduleMillis(choices.drawLogUniform(1_000, 15_000), socket::resetConnection);
  }

  private void importPatient() {
    String patient = "patient" + ++lastId;
    runExclusively(
        patient,
        () ->
            administrator
                .importPatient(patient, selectTeams(), generator.createInitialRecords())
                .thenRun(() -> livePatients.add(patient)));
  }

  /** Creates a patient by an assignment, and imports its records while tablets can write to it. */
  private void importAfterAssignment() {
    String patient = "patient" + ++lastId;
    checkers.writes().recordImport(patient, Operations.EMPTY);
    List<String> teams = selectTeams();
    runExclusively(
        patient,
        () ->
            administrator
                .assignPatient(patient, teams)
                .thenRun(() -> livePatients.add(patient))
                .thenCompose(
                    _ -> {
                      administratorWriter.sendRequest(List.of(patient), 10);
                      return administrator.importPatient(
                          patient, teams, generator.createInitialRecords());
                    }));
  }

  private void reassignPatient() {
    for (String patient : choices.selectElements(livePatients, 1)) {
      runExclusively(
          patient, () -> ignorePurge(patient, administrator.assignPatient(patient, selectTeams())));
    }
  }

  private void changeMembership() {
    setMembership(
        choices.selectElement(TEAMS),
        choices.selectElement(AUTHORS).user(),
        choices.drawBoolean(0.65));
  }

  private void setMembership(String team, String user, boolean isMember) {
    if (!busyTargets.contains(user)) {
      runExclusively(List.of(team, user), () -> administrator.setMembership(team, user, isMember));
    }
  }

  private void changeSuspension() {
    List<String> users = AUTHORS.stream().map(Author::user).toList();
    String user =
        users.stream()
            .filter(administrator::isSuspended)
            .findFirst()
            .orElse(choices.selectElement(users));
    if (!isPartOfBusyTarget(user)) {
      checkers.statistics().countEvent("changes of suspensions");
      runExclusively(
          user, () -> administrator.setSuspension(user, !administrator.isSuspended(user)));
    }
  }

  private void attemptBlockedPurge() {
    for (String patient : choices.selectElements(livePatients, 1)) {
      if (!isPartOfBusyTarget(patient)) {
        checkers.statistics().countEvent("purges under a legal hold");
        runExclusively(new HeldPatient(patient), () -> administrator.attemptBlockedPurge(patient));
      }
    }
  }

  /**
   * Returns whether a membership change of the user {@code id}, or a purge of that patient, is
   * running.
   */
  private boolean isPartOfBusyTarget(String id) {
    return busyTargets.stream()
        .anyMatch(target -> target instanceof List<?> ids && ids.contains(id));
  }

  private void revokeDevice() {
    Author author = choices.selectElement(AUTHORS.subList(0, 2));
    if (author.device().equals("phone") && choices.drawBoolean(0.5)) {
      checkers.statistics().countEvent("revocations of shared devices");
      runExclusively(author, () -> administrator.revokeSharedDevice(author.device(), AUTHORS));
    } else {
      runExclusively(author, () -> administrator.revokeDevice(author));
    }
  }

  private void purgeData() {
    for (String patient : choices.selectElements(livePatients, 1)) {
      if (busyTargets.contains(new HeldPatient(patient))) {
        return;
      }
      List<String> records =
          choices.selectElements(OperationGenerator.VISIT_RECORDS, choices.random().nextInt(3));
      runExclusively(
          List.of(patient, records),
          () -> administrator.purgePatient(patient, records).thenAccept(erasure::addPurge));
      if (records.isEmpty()) {
        livePatients.remove(patient);
        importPatient();
      }
    }
  }

  /** Starts to assign every patient that is not purged to {@code teams}. */
  public void assignAllPatients(List<String> teams) {
    for (String patient : livePatients) {
      runExclusively(patient, () -> administrator.assignPatient(patient, teams));
    }
  }

  /** Starts the purge of a new patient, whose sweep checkpoints every partition. */
  public void purgeNewPatient() {
    String patient = "purged" + ++lastId;
    runExclusively(
        patient,
        () ->
            administrator
                .importPatient(patient, List.of(TEAMS.getFirst()), Operations.EMPTY)
                .thenCompose(_ -> administrator.purgePatient(patient, List.of()))
                .thenAccept(erasure::addPurge));
  }

  private void truncateFeeds() {
    long beforeMillis = cluster.getWallMillis() - choices.drawLogUniform(1, 10_000);
    runExclusively("truncation", () -> administrator.truncateFeeds(beforeMillis));
  }

  /** Makes {@code call}, which must succeed, unless another one on {@code target} is running. */
  private void runExclusively(Object target, Supplier<CompletableFuture<?>> call) {
    if (busyTargets.add(target)) {
      cluster.handleResult(
          call.get(),
          _ -> busyTargets.remove(target),
          failure ->
              scheduler.reportFailure(
                  new AssertionError("an administrator's call was refused: " + target, failure)));
    }
  }

  /** Treats a refusal of {@code call} as success if a purge of {@code patient} explains it. */
  private <T> CompletableFuture<T> ignorePurge(String patient, CompletableFuture<T> call) {
    return call.exceptionallyCompose(
        failure ->
            checkers.access().getLifetime(patient).isRevokeStarted()
                ? completedFuture(null)
                : failedFuture(failure));
  }

  private List<String> selectTeams() {
    return choices.selectElements(TEAMS, choices.selectElement(List.of(0, 1, 1, 2, 2, 2, 2, 3)));
  }

  private SimulatedNode selectNode() {
    return choices.selectElement(cluster.getNodes());
  }

  private int drawPageBytes() {
    return choices.drawLogUniform(Limits.MIN_PAGE_BYTES, 16 << 10);
  }
}
