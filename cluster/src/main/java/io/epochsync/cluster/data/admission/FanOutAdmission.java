package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.FanOut;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reserves disk space for the copies that a patient's other teams get of a write. They can be 63
 * times its size, and are delivered also during a shortage, so {@link ShortageGuard} would react
 * too late.
 *
 * <p>Each node knows the space of the others from its {@link CapacityCache}, and may reserve an
 * equal share of what exceeds the reserve. Copies are refused only if a partition has no majority
 * without the nodes that lack the space. Owned by the event loop.
 */
public final class FanOutAdmission {
  /** A reservation outlasts its copies until the reported space includes them. */
  private static final int RELEASE_DELAY_HEARTBEATS = 5;

  /** What may be reserved on a node whose space can be outdated, until it has been polled. */
  private static final long MAX_UNVERIFIED_BYTES = 1 << 20;

  /** After a failure, another leader can still deliver the copies. */
  private static final long RELEASE_DELAY_AFTER_FAILURE_MILLIS = 30_000;

  /** A destination stores a copy in its log and in its rows. */
  private static final int DESTINATION_FACTOR = 2;

  /** Up to this total size, a handoff may use half of {@link #HANDOFF_RESERVE_BYTES}. */
  private static final long MAX_SMALL_HANDOFF_BYTES = 4 << 20;

  /**
   * With a share for each node, a large cluster would need many free gigabytes to move one patient.
   */
  private static final int MAX_HANDOFF_SHARES = 3;

  /** What the log keeps, and the store's memtables, which no measurement of the disk includes. */
  private static final long HANDOFF_RESERVE_BYTES =
      ConsensusConfig.DEFAULT.minFreeDiskBytes() + (192 << 20);

  /** Concurrent large handoffs have overshot {@link #HANDOFF_RESERVE_BYTES} by over 192 MiB. */
  private static final long LARGE_HANDOFF_RESERVE_BYTES = HANDOFF_RESERVE_BYTES + (96 << 20);

  private final EventLoop loop;
  private final ClusterView view;
  private final DiskPool disk;
  private final CapacityCache capacities;

  /** Returns the error for any copy in a partition, or null. */
  private final IntFunction<@Nullable ApiException> findPartitionRefusal;

  private record Demand(long requiredBytes, long availableBytes, boolean isUnverified) {}

  /** The space for the copies of one command, or of one step of a handoff. */
  public final class Grant {
    private final Map<Integer, Long> bytesByNode;
    private final Map<Integer, Long> totalsByNode;

    private Grant(Map<Integer, Long> bytesByNode, Map<Integer, Long> totalsByNode) {
      this.totalsByNode = totalsByNode;
      this.bytesByNode = bytesByNode;
    }

    /** Returns the space at once. Further calls do nothing. */
    public void release() {
      bytesByNode.forEach((node, bytes) -> totalsByNode.merge(node, -bytes, Long::sum));
      bytesByNode.clear();
    }

    /** Returns the space after {@code delivery}, which completes when all teams have their copy. */
    public void releaseAfter(CompletableFuture<?> delivery) {
      Futures.onComplete(
          loop,
          delivery,
          _ -> loop.schedule(RELEASE_DELAY_HEARTBEATS * view.getHeartbeatMillis(), this::release),
          _ -> loop.schedule(RELEASE_DELAY_AFTER_FAILURE_MILLIS, this::release));
    }
  }

  /** The free space that a handoff must leave. */
  private enum Threshold {
    /** Single copies follow each other until the threshold, so they leave the whole reserve. */
    SINGLE_COPY,
    LARGE,
    SMALL,
    URGENT;

    long getSpareBytes(DiskSpace space) {
      long handoffReserveBytes = Math.min(space.reserveBytes(), HANDOFF_RESERVE_BYTES);
      return space.freeBytes()
          - switch (this) {
            case SINGLE_COPY -> space.reserveBytes();
            case LARGE -> Math.min(space.reserveBytes(), LARGE_HANDOFF_RESERVE_BYTES);
            case SMALL -> handoffReserveBytes / 2;
            case URGENT -> handoffReserveBytes / 4;
          };
    }
  }

  /** The space for the first {@link #teamCount} remaining copies of a handoff. */
  public final class HandoffStep {
    public final int teamCount;
    public final Grant grant;
    private final Threshold threshold;

    private HandoffStep(FanOut remaining, int teamCount, Threshold threshold) {
      this.teamCount = teamCount;
      this.threshold = threshold;
      Map<Integer, Long> bytesByNode = new HashMap<>();
      for (TeamRef team : remaining.teams().subList(0, teamCount)) {
        addBytes(bytesByNode, team.partition(), DESTINATION_FACTOR * remaining.byteCount());
      }
      int shareCount = Math.clamp(view.getNodes().size(), 1, MAX_HANDOFF_SHARES);
      grant =
          reserveBytes(
              bytesByNode,
              disk.handoffBytesByNode,
              space -> threshold.getSpareBytes(space) / shareCount);
    }

    /**
     * Throws {@link ApiException} unless a chunk of {@code byteCount} bytes still fits {@code
     * team}. The shares of more than {@link #MAX_HANDOFF_SHARES} nodes exceed the space.
     */
    public void requireSpace(TeamRef team, long byteCount) {
      requireSpareBytes(new FanOut(List.of(team), byteCount), threshold);
    }
  }

  FanOutAdmission(
      EventLoop loop,
      ClusterView view,
      DiskPool disk,
      CapacityCache capacities,
      IntFunction<@Nullable ApiException> findPartitionRefusal) {
    this.loop = loop;
    this.view = view;
    this.disk = disk;
    this.capacities = capacities;
    this.findPartitionRefusal = findPartitionRefusal;
  }

  /**
   * Reserves the space for the {@code copies} that partition {@code source} will send, or throws
   * {@link ApiException}. Returns null if there is nothing to reserve.
   */
  public @Nullable Grant reserveSpace(int source, List<FanOut> copies) {
    if (copies.isEmpty()) {
      return null;
    }
    Map<Integer, Long> bytesByNode = new HashMap<>();
    for (FanOut copy : copies) {
      requireAcceptance(copy);
      // The source has each copy in an outbox.
      addBytes(bytesByNode, source, copy.teams().size() * copy.byteCount());
      for (TeamRef team : copy.teams()) {
        addBytes(bytesByNode, team.partition(), DESTINATION_FACTOR * copy.byteCount());
      }
    }

    int nodeCount = view.getNodes().size();
    return reserveBytes(
        bytesByNode,
        disk.writeBytesByNode,
        space -> (space.freeBytes() - space.reserveBytes()) / nodeCount);
  }

  /**
   * As {@link #reserveSpace}, for up to {@code maxTeamCount} of the {@code remaining} copies of a
   * handoff. It has committed, so it may use a part of the reserve.
   *
   * @param isUrgent whether a purge or a loss of access waits for the handoff
   * @param isForMirrors whether the copies are additional ones, and not that of a new home
   */
  public HandoffStep reserveHandoffSpace(
      FanOut remaining, int maxTeamCount, boolean isUrgent, boolean isForMirrors) {
    int teamCount = Math.min(maxTeamCount, remaining.teams().size());
    boolean isSmall = remaining.teams().size() * remaining.byteCount() <= MAX_SMALL_HANDOFF_BYTES;
    Threshold threshold = isUrgent ? Threshold.URGENT : isSmall ? Threshold.SMALL : Threshold.LARGE;

    // One full node must not stop moves and discharges.
    if (isForMirrors && !isUrgent) {
      requireAcceptance(remaining);
    }

    // A handoff that cannot finish must not use the space of those that can.
    requireSpareBytes(remaining, threshold);
    try {
      return new HandoffStep(remaining, teamCount, threshold);
    } catch (ApiException refusal) {
      if (teamCount == 1) {
        throw refusal;
      }
      return new HandoffStep(remaining, 1, Threshold.SINGLE_COPY);
    }
  }

  private void requireAcceptance(FanOut copies) {
    for (TeamRef team : copies.teams()) {
      ApiException refusal = findPartitionRefusal.apply(team.partition());
      if (refusal != null) {
        throw refusal;
      }
    }
  }

  private void requireSpareBytes(FanOut copies, Threshold threshold) {
    Map<Integer, Long> bytesByNode = new HashMap<>();
    copies.teams().forEach(team -> addBytes(bytesByNode, team.partition(), copies.byteCount()));
    reserveBytes(bytesByNode, new HashMap<>(), threshold::getSpareBytes).release();
  }

  /**
   * Adds {@code bytesByNode} to {@code totalsByNode}, each of which {@code getLimit} bounds, or
   * throws {@link ApiException}.
   */
  private Grant reserveBytes(
      Map<Integer, Long> bytesByNode,
      Map<Integer, Long> totalsByNode,
      ToLongFunction<DiskSpace> getLimit) {
    Map<Integer, Demand> unmetDemands = new TreeMap<>();
    bytesByNode.forEach(
        (node, bytes) -> {
          long reservedBytes = totalsByNode.merge(node, bytes, Long::sum) - bytes;
          long limitBytes = getLimit.applyAsLong(getSpace(node));
          boolean isUnverified =
              capacities.checkStatus(node) == CapacityCache.Status.UNKNOWN
                  && limitBytes > MAX_UNVERIFIED_BYTES;
          long availableBytes = (isUnverified ? MAX_UNVERIFIED_BYTES : limitBytes) - reservedBytes;
          if (bytes > availableBytes) {
            unmetDemands.put(node, new Demand(bytes, availableBytes, isUnverified));
          }
        });

    Grant grant = new Grant(bytesByNode, totalsByNode);
    ApiException refusal = findRefusal(unmetDemands);
    if (refusal != null) {
      grant.release();
      throw refusal;
    }
    return grant;
  }

  private void addBytes(Map<Integer, Long> bytesByNode, int partition, long byteCount) {
    view.getReplicaNodes(partition).forEach(node -> bytesByNode.merge(node, byteCount, Long::sum));
  }

  /** A node that has never reported its space has no limit. */
  private DiskSpace getSpace(int node) {
    NodeCapacity capacity = capacities.findCapacity(node);
    return capacity == null
        ? DiskSpace.UNLIMITED
        : new DiskSpace(capacity.freeBytes(), capacity.reserveBytes());
  }

  private long countWorkingNodes(List<Integer> voters, List<Integer> shortNodes) {
    return voters.stream()
        .filter(node -> !shortNodes.contains(node))
        .filter(node -> capacities.checkStatus(node) == CapacityCache.Status.RUNNING)
        .count();
  }

  private @Nullable ApiException findRefusal(Map<Integer, Demand> unmetDemands) {
    for (int partition = 0;
        !unmetDemands.isEmpty() && partition < view.getPartitionCount();
        partition++) {
      List<Integer> voters = view.getVoterNodes(partition);
      List<Integer> shortNodes = voters.stream().filter(unmetDemands::containsKey).toList();
      if (!shortNodes.isEmpty() && 2 * countWorkingNodes(voters, shortNodes) <= voters.size()) {
        Demand demand = Objects.requireNonNull(unmetDemands.get(shortNodes.getFirst()));
        return new ApiException(
            ErrorCode.OVERLOADED,
            "node %d %s: the copies for the patient's teams need %d bytes, and %d are available"
                .formatted(
                    shortNodes.getFirst(),
                    demand.isUnverified ? "has not reported its disk space yet" : "lacks disk",
                    demand.requiredBytes,
                    Math.max(0, demand.availableBytes)));
      }
    }
    return null;
  }
}
