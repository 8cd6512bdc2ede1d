package io.epochsync.cluster.data.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.Directories;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.FailureLog;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.page.PullClassifier;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records the pulls that this shard serves, and finds the devices that may still hold removed data.
 * Pulls are committed in batches, and only one that may fill an unknown store, or that confirms the
 * removal of a team, waits for that. Owned by the event loop.
 */
public final class DeviceConfirmations {
  public static final PartitionCall<Query, Response> LIST_PENDING =
      PartitionCall.create(
          RpcTypes.LIST_PENDING_DEVICES,
          Query.class,
          Response.class,
          DeviceConfirmations::listInTeam);

  public static final PartitionCall<Target, Origin> READ_ORIGIN =
      PartitionCall.createQuery(
          RpcTypes.READ_PATIENT_ORIGIN,
          Target.class,
          Origin.class,
          (state, patient) -> new Origin(state.getDirectory().isCreatedWhileClosed(patient.id())));

  /** How long a node buffers a pull with a cursor before it commits it. */
  public static final long FLUSH_DELAY_MILLIS = 2_000;

  /** Applying a command of this size takes about a millisecond. */
  private static final int MAX_COMMAND_SYNCS = 1_000;

  private static final int MAX_BUFFERED_SYNCS = 200_000;
  private static final int MAX_VISITED_DEVICES = 1_000;

  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionRouter router;
  private final Directories directories;
  private final FailureLog failures;

  /** A partition has an entry exactly while its flush is scheduled or running. */
  private final Map<Integer, List<BufferedPull>> buffers = new HashMap<>();

  /** The flushes that wait for {@link #FLUSH_DELAY_MILLIS}. */
  private final Map<Integer, EventLoop.Timer> delayedFlushes = new HashMap<>();

  /** By team, the running commit of a {@link Command.RecordRestore}. */
  private final Map<String, CompletableFuture<Void>> restoreCommits = new HashMap<>();

  private int bufferedCount;

  /** {@code registration} is complete from the start if no response waits for the commit. */
  private record BufferedPull(DeviceSync sync, CompletableFuture<Void> registration) {}

  /**
   * Asks which devices after {@code after} may hold {@code records}, or the whole patient if there
   * are none. So may each device that has not synced since restore number {@code restoreCount},
   * unless that is 0.
   */
  record Query(String team, String patient, List<String> records, int restoreCount, String after) {}

  record Origin(boolean isCreatedWhileClosed) {}

  /** {@code next} is the {@code after} of the following query, or null at the end. */
  record Response(List<DeviceSync> devices, @Nullable String next) {}

  public DeviceConfirmations(
      EventLoop loop, ClusterView view, PartitionRouter router, Directories directories) {
    this.view = view;
    this.directories = directories;
    this.loop = loop;
    this.router = router;
    failures = new FailureLog(loop, "The recording of device syncs");
  }

  /**
   * Notes that {@code sender} pulls from {@code position}. The replica must be current. The result
   * completes when the pull may send data and cursors, because a purge would list its store.
   */
  public CompletableFuture<Void> recordPull(
      PartitionReplica replica, String teamName, DeviceSync.Sender sender, StartPosition position) {
    return recordRestore(replica, teamName)
        .thenCompose(
            // Loads what registerStore reads.
            _ ->
                replica.loader.runQuery(
                    state ->
                        position instanceof StartPosition.At(Cursor cursor)
                            && state.hasInHistory(cursor)))
        .thenCompose(_ -> registerStore(replica, teamName, sender, position));
  }

  /** The first pull after a restore does this. If it fails, a later pull confirms the restore. */
  private CompletableFuture<Void> recordRestore(PartitionReplica replica, String teamName) {
    int restoreCount = view.getHistory().restores().size();
    Team team = replica.getState().findTeam(teamName);
    if (team == null || team.hasRecordedRestore(restoreCount)) {
      return completedFuture(null);
    }
    CompletableFuture<Void> commit = restoreCommits.get(teamName);
    if (commit == null) {
      commit =
          router
              .callLeader(
                  replica.partition,
                  PartitionLeader.EXECUTE,
                  new Command.RecordRestore(teamName, restoreCount))
              .thenCompose(_ -> replica.leases.acquire())
              .handle((_, _) -> null);
      restoreCommits.put(teamName, commit);
      var _ = commit.thenRun(() -> restoreCommits.remove(teamName));
    }
    return commit;
  }

  private CompletableFuture<Void> registerStore(
      PartitionReplica replica, String teamName, DeviceSync.Sender sender, StartPosition position) {
    Partition state = replica.getState();
    Team team = state.findTeam(teamName);
    DeviceSync pull =
        team == null
            ? null
            : PullClassifier.describePull(state, team, sender, position, loop.getWallMillis());
    if (team == null || pull == null) {
      return completedFuture(null);
    }
    DeviceSync sync = pull.limitToLevel(replica.getWriteLevel());
    // A removal can follow a first pull that the registry does not have yet.
    if (sync.hasCopy() && !mayBeSignificant(state, team, sync)) {
      return completedFuture(null);
    }
    if (sync.kind() == DeviceSync.Kind.REMOVAL_CONFIRMED) {
      // A client repeats its confirmation only until it is answered.
      return bufferPull(replica, sync, true)
          .thenCompose(_ -> replica.leases.acquire())
          .thenRun(() -> requireMembershipEpoch(replica, sync));
    }
    boolean mustWait =
        team.findDenial(sender.reader()) == null
            && !(position instanceof StartPosition.At(Cursor cursor) && state.hasInHistory(cursor));
    return bufferPull(replica, sync, mustWait);
  }

  /** Notes that the stream of {@code sender} still receives pages, and is at {@code position}. */
  public void recordOpenStream(
      PartitionReplica replica, Team team, DeviceSync.Sender sender, StartPosition position) {
    DeviceSync sync =
        PullClassifier.describeOpenStream(team, sender, position, loop.getWallMillis())
            .limitToLevel(replica.getWriteLevel());
    if (mayBeSignificant(replica.getState(), team, sync)) {
      bufferPull(replica, sync, false);
    }
  }

  /** {@link Team#recordSync} can have ignored {@code confirmation} if there was a grant. */
  private static void requireMembershipEpoch(PartitionReplica replica, DeviceSync confirmation) {
    Team team = replica.getState().findTeam(confirmation.team());
    if (team == null || team.getMembershipEpoch() != confirmation.accessEpoch()) {
      throw new UnavailableException(
          "team " + confirmation.team() + " gained a member while the erasure was recorded");
    }
  }

  private CompletableFuture<Void> bufferPull(
      PartitionReplica replica, DeviceSync sync, boolean mustWait) {
    if (bufferedCount == MAX_BUFFERED_SYNCS) {
      return mustWait
          ? failedFuture(
              new UnavailableException(MAX_BUFFERED_SYNCS + " pulls wait for their registration"))
          : completedFuture(null);
    }
    if (!buffers.containsKey(replica.partition)) {
      delayFlush(replica.partition);
    }
    var pull = new BufferedPull(sync, mustWait ? new CompletableFuture<>() : completedFuture(null));
    buffers.computeIfAbsent(replica.partition, _ -> new ArrayList<>()).add(pull);
    bufferedCount++;
    EventLoop.Timer timer = delayedFlushes.get(replica.partition);
    if (mustWait && timer != null) {
      timer.cancel();
      flushBuffer(replica.partition);
    }
    return pull.registration;
  }

  /**
   * Returns the devices of {@code teams} that may hold data of the patient which they have lost. If
   * a restore can have lost its admission, any team may have had it.
   */
  public CompletableFuture<List<DeviceSync>> listPendingDevices(
      List<TeamRef> teams, String patient, List<String> records) {
    int restoreCount = view.getHistory().restores().size();
    if (restoreCount == 0) {
      return collectTeams(teams, patient, records, 0);
    }
    // A backup does not have the origin of a patient.
    boolean hasNoTeam = teams.stream().allMatch(TeamRef::isUnassigned);
    return router
        .callLeader(directories.getPartition(patient), READ_ORIGIN, Target.ofPatient(patient))
        .thenCompose(
            origin ->
                origin.isCreatedWhileClosed || hasNoTeam
                    ? collectTeams(
                        Lists.union(view.listCachedTeams(), teams), patient, records, restoreCount)
                    : collectTeams(teams, patient, records, 0));
  }

  private CompletableFuture<List<DeviceSync>> collectTeams(
      List<TeamRef> teams, String patient, List<String> records, int restoreCount) {
    return Futures.callAll(
            teams.stream().sorted(Comparator.comparing(TeamRef::name)).toList(),
            team ->
                collectDevices(
                    team.partition(),
                    new Query(team.name(), patient, records, restoreCount, ""),
                    new ArrayList<>()))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<DeviceSync>> collectDevices(
      int partition, Query query, List<DeviceSync> devices) {
    return router
        .callLeader(partition, LIST_PENDING, query)
        .thenCompose(
            response -> {
              devices.addAll(response.devices);
              return response.next == null
                  ? completedFuture(devices)
                  : collectDevices(
                      partition,
                      new Query(
                          query.team,
                          query.patient,
                          query.records,
                          query.restoreCount,
                          response.next),
                      devices);
            });
  }

  /** No page of the registry is loaded for this: a device whose page is missing is recorded. */
  private static boolean mayBeSignificant(Partition state, Team team, DeviceSync sync) {
    return Objects.requireNonNullElse(
        state.store.findLoaded(() -> team.getDeviceRegistry().isSignificant(sync)), true);
  }

  private void delayFlush(int partition) {
    delayedFlushes.put(partition, loop.schedule(FLUSH_DELAY_MILLIS, () -> flushBuffer(partition)));
  }

  private void flushBuffer(int partition) {
    delayedFlushes.remove(partition);
    List<BufferedPull> buffer = requireNonNull(buffers.get(partition));
    List<BufferedPull> batch = buffer.stream().limit(MAX_COMMAND_SYNCS).toList();
    Futures.onComplete(
        loop,
        router.callLeader(
            partition,
            PartitionLeader.EXECUTE,
            new Command.RecordPulls(batch.stream().map(BufferedPull::sync).toList())),
        _ -> {
          buffer.subList(0, batch.size()).clear();
          bufferedCount -= batch.size();
          if (buffer.isEmpty()) {
            buffers.remove(partition);
          } else if (buffer.size() >= MAX_COMMAND_SYNCS
              || buffer.stream().anyMatch(pull -> !pull.registration.isDone())) {
            flushBuffer(partition);
          } else {
            delayFlush(partition);
          }
          batch.forEach(pull -> pull.registration.complete(null));
        },
        failure -> {
          failures.recordFailure(failure);
          delayFlush(partition);
          List.copyOf(buffer).forEach(pull -> pull.registration.completeExceptionally(failure));
        });
  }

  private static CompletableFuture<Response> listInTeam(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ -> {
              Team team = replica.getState().findTeam(query.team);
              if (team == null) {
                return completedFuture(new Response(List.of(), null));
              }
              return replica
                  .store
                  .runJob(
                      EventLoop.Priority.BULK_READ,
                      team.getAccessLog()
                          .getIndex()
                          .createEpochSearch(query.patient, query.records))
                  .thenCompose(
                      epoch ->
                          replica.loader.runQuery(state -> selectDevices(state, query, epoch)));
            });
  }

  private static Response selectDevices(Partition state, Query query, long removalEpoch) {
    Team team = requireNonNull(state.findTeam(query.team));
    // While the team has the patient, a device that has lost the team has lost the patient too.
    boolean includesDenied = query.records.isEmpty() && team.findCopy(query.patient) != null;
    // No cursor confirms the purge of a discarded write. The loss of its patient erases it too.
    boolean includesAll =
        (HeldWrite.findPurgedKey(query.records) != null && team.findCopy(query.patient) != null)
            || !team.hasRecordedRestore(query.restoreCount);
    long restoreEpoch = query.restoreCount == 0 ? 0 : team.getRestoreEpoch();
    // A restored access log lacks the removals of the lost history.
    long requiredEpoch =
        state.isRestored() && !includesDenied
            ? Math.min(Math.max(removalEpoch, Team.RESTORE_EPOCH), team.getAccessEpoch())
            : removalEpoch;
    List<DeviceSync> visited =
        team.getDeviceRegistry()
            .streamDevicesAfter(query.after)
            .limit(MAX_VISITED_DEVICES)
            .toList();
    return new Response(
        visited.stream()
            .filter(device -> device.hasCopy() || device.mayHaveUpload(query.patient))
            .filter(
                device ->
                    includesAll
                        || (device.mayHaveUpload(query.patient) ? 0 : device.accessEpoch())
                            < Math.max(requiredEpoch, restoreEpoch)
                        || (includesDenied && team.findDenial(device.reader()) != null))
            .toList(),
        visited.size() < MAX_VISITED_DEVICES ? null : visited.getLast().formatPosition());
  }
}
