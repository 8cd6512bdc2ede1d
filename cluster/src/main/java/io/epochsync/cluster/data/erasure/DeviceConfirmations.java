package io.epochsync.cluster.data.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Records the pulls that this shard serves, and finds the devices that may still hold removed data.
 * A pull only adds to a buffer, which is committed in batches. Owned by the event loop.
 */
public final class DeviceConfirmations {
  public static final PartitionCall<Query, Answer> LIST_PENDING =
      PartitionCall.create(
          RpcTypes.LIST_PENDING_DEVICES,
          Query.class,
          Answer.class,
          DeviceConfirmations::listInTeam);

  /** How long a node buffers a pull with a cursor before it commits it. */
  public static final long FLUSH_DELAY_MILLIS = 2_000;

  /** Applying a command of this size takes about a millisecond. */
  private static final int MAX_COMMAND_SYNCS = 1_000;

  private static final int MAX_BUFFERED_SYNCS = 200_000;
  private static final int MAX_VISITED_DEVICES = 1_000;

  private final EventLoop loop;
  private final PartitionRouter router;

  /** A partition has an entry exactly while its flush is scheduled or running. */
  private final Map<Integer, List<DeviceSync>> buffers = new HashMap<>();

  /** The flushes that wait for {@link #FLUSH_DELAY_MILLIS}. */
  private final Map<Integer, EventLoop.Timer> delayedFlushes = new HashMap<>();

  /** The partitions whose next flush directly follows the running one. */
  private final Set<Integer> urgentPartitions = new HashSet<>();

  private int bufferedCount;

  /**
   * Asks which devices after {@code after} may hold {@code records}, or the whole patient if there
   * are none.
   */
  record Query(String team, String patient, List<String> records, String after) {}

  /** {@code next} is the {@code after} of the following query, or null at the end. */
  record Answer(List<DeviceSync> devices, @Nullable String next) {}

  public DeviceConfirmations(EventLoop loop, PartitionRouter router) {
    this.loop = loop;
    this.router = router;
  }

  /** Notes that {@code sender} pulls from {@code position}. The replica must be current. */
  public void recordPull(
      PartitionReplica replica, String teamName, DeviceSync.Sender sender, StartPosition position) {
    Team team = replica.getState().findTeam(teamName);
    if (team == null || bufferedCount == MAX_BUFFERED_SYNCS) {
      return;
    }
    DeviceSync sync =
        DeviceSync.ofPull(replica.getState(), team, sender, position, loop.getWallMillis());
    // A removal can follow a first pull that the registry does not have yet.
    if (sync != null && (!sync.hasCopy() || mayBeSignificant(replica.getState(), team, sync))) {
      if (!buffers.containsKey(replica.partition)) {
        delayFlush(replica.partition);
      }
      buffers.computeIfAbsent(replica.partition, _ -> new ArrayList<>()).add(sync);
      bufferedCount++;
      // Until a first pull is committed, a purge does not list the store that it has filled.
      if (sync.hasCopy() && !position.hasCursor()) {
        flushWithoutDelay(replica.partition);
      }
    }
  }

  /**
   * Returns the devices of {@code teams} that may hold data of the patient which they have lost.
   */
  public CompletableFuture<List<DeviceSync>> listPendingDevices(
      List<TeamRef> teams, String patient, List<String> records) {
    return Futures.callAll(
            teams.stream().sorted(Comparator.comparing(TeamRef::name)).toList(),
            team ->
                collectDevices(
                    team.partition(),
                    new Query(team.name(), patient, records, ""),
                    new ArrayList<>()))
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<DeviceSync>> collectDevices(
      int partition, Query query, List<DeviceSync> devices) {
    return router
        .callLeader(partition, LIST_PENDING, query)
        .thenCompose(
            answer -> {
              devices.addAll(answer.devices);
              return answer.next == null
                  ? completedFuture(devices)
                  : collectDevices(
                      partition,
                      new Query(query.team, query.patient, query.records, answer.next),
                      devices);
            });
  }

  /** A pull never waits for the registry: a device whose page is not in memory is recorded. */
  private static boolean mayBeSignificant(Partition state, Team team, DeviceSync sync) {
    return Objects.requireNonNullElse(
        state.store.findLoaded(() -> team.getDeviceRegistry().isSignificant(sync)), true);
  }

  private void flushWithoutDelay(int partition) {
    EventLoop.Timer timer = delayedFlushes.get(partition);
    if (timer == null) {
      urgentPartitions.add(partition);
    } else {
      timer.cancel();
      flushBuffer(partition);
    }
  }

  private void delayFlush(int partition) {
    delayedFlushes.put(partition, loop.schedule(FLUSH_DELAY_MILLIS, () -> flushBuffer(partition)));
  }

  private void flushBuffer(int partition) {
    delayedFlushes.remove(partition);
    urgentPartitions.remove(partition);
    List<DeviceSync> buffer = requireNonNull(buffers.get(partition));
    int count = Math.min(buffer.size(), MAX_COMMAND_SYNCS);
    Futures.onComplete(
        loop,
        router.callLeader(
            partition,
            PartitionLeader.EXECUTE,
            new Command.RecordPulls(List.copyOf(buffer.subList(0, count)))),
        _ -> {
          buffer.subList(0, count).clear();
          bufferedCount -= count;
          if (buffer.isEmpty()) {
            buffers.remove(partition);
          } else if (buffer.size() >= MAX_COMMAND_SYNCS || urgentPartitions.contains(partition)) {
            flushBuffer(partition);
          } else {
            delayFlush(partition);
          }
        },
        _ -> delayFlush(partition));
  }

  private static CompletableFuture<Answer> listInTeam(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(
            _ -> {
              Team team = replica.getState().findTeam(query.team);
              if (team == null) {
                return completedFuture(new Answer(List.of(), null));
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

  private static Answer selectDevices(Partition state, Query query, long removalEpoch) {
    Team team = requireNonNull(state.findTeam(query.team));
    // While the team has the patient, a device that has lost the team has lost the patient too.
    boolean includesDenied = query.records.isEmpty() && team.findCopy(query.patient) != null;
    // No cursor confirms the purge of a discarded write. The loss of its patient erases it too.
    boolean includesAll =
        HeldWrite.findPurgedKey(query.records) != null && team.findCopy(query.patient) != null;
    List<DeviceSync> visited =
        team.getDeviceRegistry()
            .streamDevicesAfter(query.after)
            .limit(MAX_VISITED_DEVICES)
            .toList();
    return new Answer(
        visited.stream()
            .filter(DeviceSync::hasCopy)
            .filter(
                device ->
                    includesAll
                        || device.accessEpoch() < removalEpoch
                        || (includesDenied && team.findDenial(device.reader()) != null))
            .toList(),
        visited.size() < MAX_VISITED_DEVICES ? null : visited.getLast().formatPosition());
  }
}
