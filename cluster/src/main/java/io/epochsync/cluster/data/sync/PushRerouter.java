package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.DeviceQuota;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.Target;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.directory.PatientEntry;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Routes by the directories the mutations that a guessed team has not taken, and has the
 * directories admit new patients. Owned by the event loop.
 */
final class PushRerouter {
  private static final long MAX_REROUTE_DELAY_MILLIS = 100;

  private final EventLoop loop;
  private final ClusterView view;
  private final CursorCodec cursors;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionRouter router;
  private final Directories directories;
  private final AdmissionQueue pushedPatients;
  private final DeviceQuota createdPatientQuota;
  private final long timeoutMillis;

  PushRerouter(
      EventLoop loop,
      ClusterView view,
      CursorCodec cursors,
      PartitionTable<PartitionReplica> replicas,
      PartitionRouter router,
      Directories directories,
      AdmissionQueue pushedPatients,
      DeviceQuota createdPatientQuota,
      long timeoutMillis) {
    this.loop = loop;
    this.view = view;
    this.cursors = cursors;
    this.replicas = replicas;
    this.router = router;
    this.directories = directories;
    this.pushedPatients = pushedPatients;
    this.createdPatientQuota = createdPatientQuota;
    this.timeoutMillis = timeoutMillis;
  }

  /** Returns the cached entry in this node's replica of the directory, which can be outdated. */
  @Nullable PatientEntry findLocalEntry(String patient) {
    PartitionReplica replica = replicas.get(directories.getPartition(patient));
    return replica == null
        ? null
        : replica
            .getState()
            .store
            .findLoaded(() -> replica.getState().getDirectory().findPatient(patient));
  }

  /** Finds a route for each of {@code queues}, and passes them back to {@code job}. */
  void reroute(PushJob job, List<PatientQueue> queues) {
    long nowMillis = loop.getMonotonicMillis();
    job.rerouteEndMillis = Math.min(job.rerouteEndMillis, nowMillis + timeoutMillis);
    if (nowMillis >= job.rerouteEndMillis || job.deadline.hasPassed(nowMillis)) {
      job.answerWithRetry(queues);
      return;
    }
    long delayMillis = Math.min(MAX_REROUTE_DELAY_MILLIS, 4L * queues.getFirst().rerouteCount);
    queues.forEach(queue -> queue.rerouteCount++);
    loop.schedule(delayMillis, () -> readAndRoute(job, queues));
  }

  /**
   * Routes {@code queues} together. If their entries cannot all be read soon, those of each
   * directory partition continue separately, so that an unreachable one stops no other.
   */
  private void readAndRoute(PushJob job, List<PatientQueue> queues) {
    Map<Integer, List<PatientQueue>> groups =
        queues.stream()
            .collect(Collectors.groupingBy(queue -> directories.getPartition(queue.patient)));
    if (groups.size() == 1) {
      readAndRouteTogether(job, queues);
      return;
    }
    CompletableFuture<Optional<Map<String, PatientEntry>>> read = new CompletableFuture<>();
    EventLoop.Timer timer = loop.schedule(timeoutMillis / 4, () -> read.complete(Optional.empty()));
    Futures.onComplete(
        loop,
        readEntries(queues),
        patients -> read.complete(Optional.of(patients)),
        _ -> read.complete(Optional.empty()));
    job.continueWith(
        queues,
        read,
        found -> {
          timer.cancel();
          found.ifPresentOrElse(
              patients -> routeQueues(job, queues, patients),
              () -> groups.values().forEach(group -> readAndRouteTogether(job, group)));
        });
  }

  private void readAndRouteTogether(PushJob job, List<PatientQueue> queues) {
    job.continueWith(queues, readEntries(queues), patients -> routeQueues(job, queues, patients));
  }

  private void routeQueues(
      PushJob job, List<PatientQueue> queues, Map<String, PatientEntry> patients) {
    // The user is read second: the home holds a write only while the patient's assignment is the
    // one that was read first, so there was an instant at which the user had none of its teams.
    job.continueWith(
        queues,
        job.caller.isAdministrator()
            ? completedFuture(UserEntry.EMPTY)
            : directories.readUser(job.caller),
        user ->
            job.routeQueues(
                queues.stream()
                    .filter(queue -> selectRoute(job, queue, patients.get(queue.patient), user))
                    .toList()));
  }

  /** The first rerouting uses local entries, because a home checks every route again. */
  private CompletableFuture<Map<String, PatientEntry>> readEntries(List<PatientQueue> queues) {
    Map<String, PatientEntry> entries = new HashMap<>();
    List<String> otherPatients = new ArrayList<>();
    for (PatientQueue queue : queues) {
      PatientEntry entry = queue.rerouteCount == 1 ? findLocalEntry(queue.patient) : null;
      queue.isEntryCurrent = entry == null;
      if (entry == null) {
        otherPatients.add(queue.patient);
      } else {
        entries.put(queue.patient, entry);
      }
    }
    return directories
        .readPatients(otherPatients)
        .thenApply(
            current -> {
              entries.putAll(current);
              return entries;
            });
  }

  /** Returns false if the queue continues by itself, after asking the directory for its patient. */
  private boolean selectRoute(
      PushJob job, PatientQueue queue, @Nullable PatientEntry patient, UserEntry user) {
    WriteRoute route = WriteRoute.select(job.caller, patient, user);
    boolean isRejected = route instanceof WriteRoute.Rejected;
    if (isRejected && !queue.isEntryCurrent) {
      return true;
    }
    Map<String, Boolean> teams =
        isRejected || (patient != null && patient.isAwaitingAdmission())
            ? listAdmissionTeams(queue)
            : Map.of();
    if (teams.isEmpty()) {
      return followCheckedRoute(job, queue, route, user);
    }
    List<PatientQueue> queues = List.of(queue);
    job.continueWith(
        queues,
        Futures.callAll(teams.keySet(), view::resolveTeam),
        found -> {
          for (TeamRef team : found.stream().flatMap(Optional::stream).toList()) {
            AccessOperation admission =
                teams.getOrDefault(team.name(), false)
                    ? WriteRoute.selectAdmission(job.caller, patient, user, team)
                    : WriteRoute.selectAdmissionRequest(job.caller, patient, user, team);
            if (admission != null) {
              queue.route = WriteRoute.createDirectRoute(job.caller, team);
              admitPatient(job, queue, admission);
              return;
            }
          }
          queue.followRoute(route);
          job.routeQueues(queues);
        });
    return false;
  }

  private void admitPatient(PushJob job, PatientQueue queue, AccessOperation admission) {
    List<PatientQueue> queues = List.of(queue);
    if (!createdPatientQuota.tryAcquire(job.author, 1)) {
      queue.refuseRemaining(MutationResult.Reason.CREATED_PATIENT_QUOTA);
      job.routeQueues(queues);
      return;
    }
    Supplier<CompletableFuture<AccessOutcome>> call =
        () ->
            directories.runOperation(Target.ofPatient(queue.patient), job.caller.user(), admission);
    CompletableFuture<AccessOutcome> outcome =
        job.isBulk() ? pushedPatients.submit(1, job.deadline, call) : call.get();
    // Otherwise the retries during an outage would use up the quota.
    Futures.onComplete(loop, outcome, _ -> {}, _ -> createdPatientQuota.release(job.author, 1));
    job.continueWith(queues, outcome, _ -> job.routeQueues(queues));
  }

  /**
   * Returns the teams in which a mutation of {@code queue} asks to create the patient, with true,
   * and those in which it had the patient before a restore.
   */
  private static Map<String, Boolean> listAdmissionTeams(PatientQueue queue) {
    Map<String, Boolean> teams = new LinkedHashMap<>();
    for (Mutation mutation : queue.listMutations()) {
      String team = mutation.team();
      if (team != null && (mutation.createPatient() || mutation.recovery() != null)) {
        teams.merge(team, mutation.createPatient(), Boolean::logicalOr);
      }
    }
    return teams;
  }

  /** Returns false if the queue continues by itself, after asking a team about late notes. */
  private boolean followCheckedRoute(
      PushJob job, PatientQueue queue, WriteRoute route, UserEntry user) {
    CompletableFuture<Map<String, WriteRoute.ToTeam>> check =
        LateNoteCheck.checkRoute(cursors, router, job.author, user, route, queue::listMutations);
    if (check == null) {
      queue.followRoute(route);
      return true;
    }
    List<PatientQueue> queues = List.of(queue);
    job.continueWith(
        queues,
        check,
        lateNoteRoutes -> {
          queue.followRoute(route, lateNoteRoutes);
          job.routeQueues(queues);
        });
    return false;
  }
}
