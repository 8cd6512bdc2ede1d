package io.epochsync.simulation.workload;

import io.epochsync.client.ClientConfig;
import io.epochsync.client.ClientRuntime;
import io.epochsync.client.Edit;
import io.epochsync.client.PatientView;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyncListener;
import io.epochsync.client.ViewVersion;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.MemoryStorage;
import io.epochsync.client.wire.Problem;
import io.epochsync.core.model.Author;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import io.epochsync.protocol.Operation;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A device that runs the production Java client, and checks what that shows to its application. */
public final class Tablet implements SyncListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Tablet.class);
  private static final Duration SYNC_TIMEOUT = Duration.ofMinutes(5);
  private static final long MAX_CLOCK_ERROR_MILLIS = Duration.ofDays(40).toMillis();

  /** An edit, and the patient version that the application saw, or -1 if it saw none. */
  private record PendingEdit(Edit edit, long seenVersion) {}

  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Author author;
  private final Choices choices;
  private final ClientConfig config;
  private final MemoryStorage storage = new MemoryStorage();
  private final Map<String, PendingEdit> editsByKey = new LinkedHashMap<>();
  private final Map<String, ViewVersion> formsByPatient = new LinkedHashMap<>();
  private final Set<String> seenPatients = new TreeSet<>();
  private final Set<String> seenTeams = new TreeSet<>();
  private final Set<String> deliveredPatients = new TreeSet<>();
  private final List<Event> notices = new ArrayList<>();

  /** The removals while the client was following, in the order of the notices. */
  private final List<Removal> followedRemovals = new ArrayList<>();

  private final double holdProbability;
  private SyncClient client;
  private long clockErrorMillis;
  private boolean hasHadWrongClock;
  private boolean isLinkFaulty;
  private boolean isFollowing;

  /** The number of {@link #followedRemovals} that the client made before its latest sync ended. */
  private int removalCountAtSyncEnd;

  /** {@code patient} is null if the whole {@code team} was removed. */
  private record Removal(String team, String patient) {}

  public Tablet(SimulatedCluster cluster, Author author, int maxPageBytes) {
    this.cluster = cluster;
    this.author = author;
    checkers = cluster.getCheckers();
    choices = new Choices(cluster.getScheduler().createRandom());
    config =
        ClientConfig.of(
                cluster.getNodes().stream().map(SimulatedNode::getClientUrl).toList(),
                () -> "token")
            .withMaxPageBytes(maxPageBytes)
            .withRequestTimeout(Duration.ofSeconds(4))
            .withTeamRefreshInterval(Duration.ofSeconds(5));
    holdProbability = choices.random().nextDouble();
    checkers.writes().recordClientLibrary(author);
    openClient();
  }

  public Author getAuthor() {
    return author;
  }

  public SyncClient getClient() {
    return client;
  }

  /** Returns the patients that the application has been shown, those that it has lost included. */
  List<String> listSeenPatients() {
    listSeenTeams().forEach(team -> seenPatients.addAll(client.listPatients(team)));
    return List.copyOf(seenPatients);
  }

  /** Returns the teams that the application has been shown, those that it has lost included. */
  List<String> listSeenTeams() {
    seenTeams.addAll(client.listTeams());
    return List.copyOf(seenTeams);
  }

  /** Returns the removals and resyncs since the previous call. */
  public List<Event> takeNotices() {
    List<Event> taken = List.copyOf(notices);
    notices.clear();
    return taken;
  }

  void setFollowing(boolean isFollowing) {
    this.isFollowing = isFollowing;
    if (isFollowing) {
      client.startFollowing();
    } else {
      client.stopFollowing();
    }
  }

  void setLinkFaulty(boolean isLinkFaulty) {
    this.isLinkFaulty = isLinkFaulty;
  }

  /**
   * Restarts the client, which is offline until it is told to sync or to follow. Its clock can be
   * wrong.
   */
  void restartClient() {
    client.close();
    isFollowing = false;
    formsByPatient.clear();
    clockErrorMillis =
        choices.drawBoolean(0.5)
            ? 0
            : choices.random().nextLong(-MAX_CLOCK_ERROR_MILLIS, MAX_CLOCK_ERROR_MILLIS);
    hasHadWrongClock |= clockErrorMillis != 0;
    openClient();
  }

  /** Returns the key of the write. It creates the patient if {@code newPatientTeam} is not null. */
  String writeEdit(String patient, List<Operation> operations, String newPatientTeam) {
    long seenVersion = readVersion(patient);
    Edit edit =
        new Edit(patient, operations, !choices.drawBoolean(holdProbability), null, newPatientTeam);
    ViewVersion form = formsByPatient.get(patient);
    if (form != null && choices.drawBoolean(0.1)) {
      edit = edit.withBaseVersion(form);
      seenVersion = form.getNumber();
    } else if (seenVersion > 0) {
      client.getPatient(patient).ifPresent(view -> formsByPatient.put(patient, view.version()));
    }
    String key = client.write(edit);
    editsByKey.put(key, new PendingEdit(edit, seenVersion));
    return key;
  }

  /**
   * Syncs, and then checks that the application sees all that was acknowledged before this call.
   */
  public CompletableFuture<Void> syncAndCheck() {
    long startTime = cluster.getScheduler().getTimeMicros();
    long startWallMillis = cluster.getWallMillis();
    List<String> keys = List.copyOf(editsByKey.keySet());
    CompletableFuture<Void> result = new CompletableFuture<>();
    cluster.handleResult(
        client.sync(SYNC_TIMEOUT).thenApply(_ -> removalCountAtSyncEnd),
        removalCountAtCompletion -> {
          checkers.statistics().countEvent("syncs");
          keys.forEach(this::checkEdit);
          // A time skip during the sync can hide the teams that were pulled before it.
          boolean mayHideTeams =
              cluster.getWallMillis() - startWallMillis > config.maxOfflineDuration().toMillis();
          // A stream can remove the newest copy between the end of the sync and this call.
          // The patient is then hidden until its other copy reaches that version.
          List<Removal> laterRemovals =
              followedRemovals.subList(removalCountAtCompletion, followedRemovals.size());
          for (String patient : checkers.writes().listPatients()) {
            boolean isCopyRemoved =
                laterRemovals.stream()
                    .anyMatch(removal -> removesCopy(removal, patient, startTime));
            checkPatient(patient, startTime, mayHideTeams || isCopyRemoved);
          }
          result.complete(null);
        },
        result::completeExceptionally);
    return result;
  }

  /**
   * Checks that each patient and write equals the model. Nothing may have changed since the last
   * sync.
   */
  public void checkConvergence() {
    client.listWrites().forEach(this::checkLocalWrite);
    for (String patient : checkers.writes().listPatients()) {
      client
          .getPatient(patient)
          .ifPresent(
              view -> {
                long version = checkers.writes().getFinalVersion(patient);
                var expected = checkers.writes().computeRecords(patient, version);
                expected.keySet().removeAll(checkers.access().getPurgedRecords(patient));
                checkers
                    .violations()
                    .require(
                        view.version().getNumber() == version
                            && view.isExact()
                            && view.queuedWriteCount() == 0
                            && view.records().equals(expected),
                        "a tablet has not converged",
                        author,
                        view,
                        view.records(),
                        version,
                        expected);
              });
    }
  }

  /** A view has every write that was acknowledged before its {@code syncedAt}. */
  @Override
  public void onPatientsChanged(Set<String> patients) {
    for (String patient : hasHadWrongClock ? Set.<String>of() : patients) {
      PatientView view = client.getPatient(patient).orElse(null);
      if (view != null && view.syncedAt() != null) {
        long ageMillis = cluster.getWallMillis() - view.syncedAt().toEpochMilli();
        long syncTime = (cluster.getScheduler().getTimeMillis() - ageMillis) * 1000;
        checkers.statistics().countEvent("checked sync times");
        checkers
            .violations()
            .require(
                view.version().getNumber()
                    >= checkers.writes().getVersionAcknowledgedBefore(patient, syncTime),
                "I3: a view lacks a write that was acknowledged before its syncedAt",
                author,
                view,
                syncTime);
      }
    }
  }

  @Override
  public void onNotice(String team, Event notice) {
    notices.add(notice);
    if (isFollowing && notice instanceof Event.RemovePatient removal) {
      followedRemovals.add(new Removal(team, removal.patient()));
    } else if (isFollowing && notice instanceof Event.RemoveTeam) {
      followedRemovals.add(new Removal(team, null));
    }
  }

  @Override
  public void onGap(String team, String patient, String detail) {
    checkers.violations().require(false, "I9: a client found a gap", author, team, patient, detail);
  }

  @Override
  public void onProblem(Problem problem) {
    LOGGER.debug("{} has a problem: {}", author, problem);
  }

  private void checkEdit(String key) {
    PendingEdit pending = editsByKey.remove(key);
    if (pending == null) {
      return;
    }
    Edit edit = pending.edit;
    Mutation committed = checkers.writes().findCommitted(key);
    if (committed == null) {
      checkers
          .violations()
          .require(
              checkers.access().mayBeFullyPurged(edit.patient(), edit.operations()),
              "I6: a client dropped a write",
              author,
              key);
    } else {
      checkers
          .violations()
          .require(
              committed.holdOnConflict() != edit.overwritesOnConflict()
                  && committed.baseVersion() >= 0
                  && (pending.seenVersion < 0
                      || committed.baseVersion() == Mutation.UNSEEN_PATIENT
                      || committed.baseVersion() <= pending.seenVersion),
              "I13: a client did not send the version that its application saw",
              author,
              committed,
              pending.seenVersion);
    }
  }

  private void checkLocalWrite(LocalWrite write) {
    checkers.statistics().countEvent("checked local writes");
    Mutation mutation = write.mutation();
    String patient = mutation.patient();
    Reason reason = write.isQueued() ? null : write.result().reason();
    boolean isCommitted = checkers.writes().findCommitted(mutation.key()) != null;
    checkers
        .violations()
        .require(
            reason == Reason.PURGED
                ? !isCommitted || checkers.writes().mayBeFullyPurged(mutation.key())
                : isCommitted
                    && reason != null
                    && reason == checkers.writes().getReason(mutation.key()),
            "I6: a tablet shows the wrong outcome of a write",
            author,
            write);
    boolean hasAccess =
        checkers
            .access()
            .hasPossibleAccess(author, patient, cluster.getScheduler().getTimeMicros());
    Set<String> purgedRecords = checkers.access().getPurgedRecords(patient);
    checkers
        .violations()
        .require(
            mutation.operations().decode().stream()
                .allMatch(
                    operation ->
                        operation.set().isEmpty()
                            || (hasAccess && !purgedRecords.contains(operation.record()))),
            "I8: a tablet keeps the text of a write to removed data",
            author,
            write,
            hasAccess);
  }

  /**
   * Returns whether {@code removal} can delete a copy that the sync from {@code startTime} left.
   */
  private boolean removesCopy(Removal removal, String patient, long startTime) {
    return removal.patient == null
        ? checkers.access().hasPossibleAssignment(removal.team, patient, startTime)
        : removal.patient.equals(patient);
  }

  private void checkPatient(String patient, long startTime, boolean mayBeHidden) {
    long version = readVersion(patient);
    checkers
        .violations()
        .require(
            version < 0
                || checkers.access().hasPossibleAccess(author, patient, startTime)
                || (!deliveredPatients.contains(patient) && showsOnlyQueuedAdmission(patient)),
            "I8: a tablet shows a removed patient after a sync",
            author,
            patient,
            startTime);
    checkers
        .violations()
        .require(
            !checkers.access().hasCertainAccess(author, patient, startTime)
                || (mayBeHidden && version < 0)
                || version >= checkers.writes().getVersionAcknowledgedBefore(patient, startTime),
            "I3: a tablet lacks an acknowledged write or patient after a sync",
            author,
            patient,
            version,
            startTime);
  }

  /** Returns the visible version or -1, and records whether the view has server data. */
  private long readVersion(String patient) {
    long version = client.getPatient(patient).map(view -> view.version().getNumber()).orElse(-1L);
    if (version > 0) {
      deliveredPatients.add(patient);
    }
    return version;
  }

  /** An admission that is queued during a sync shows its own text, whatever access it will meet. */
  private boolean showsOnlyQueuedAdmission(String patient) {
    List<Mutation> queued =
        client.listWrites().stream()
            .filter(LocalWrite::isQueued)
            .map(LocalWrite::mutation)
            .filter(mutation -> mutation.patient().equals(patient))
            .toList();
    PatientModel expected = new PatientModel(0);
    queued.forEach(mutation -> expected.applyOperations(mutation.operations()));
    return queued.stream().anyMatch(Mutation::createPatient)
        && client.getPatient(patient).orElseThrow().records().equals(expected.getRecords());
  }

  private void openClient() {
    TabletRuntime runtime =
        new TabletRuntime(
            cluster,
            author,
            choices,
            () -> isLinkFaulty,
            clockErrorMillis,
            () -> removalCountAtSyncEnd = followedRemovals.size());
    client =
        SyncClient.open(
            config,
            storage,
            new ClientRuntime(runtime, runtime, new Random(choices.random().nextLong())));
    client.addListener(this);
  }
}
