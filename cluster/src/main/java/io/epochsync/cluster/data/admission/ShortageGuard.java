package io.epochsync.cluster.data.admission;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.cluster.spi.NodeCapacity;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses new data, so that the remaining memory and disk are left for removals. A node with a
 * shortage announces it to every shard of every node until it ends, and learns from their responses
 * whether it is required: whether some partition has no working majority without it. Owned by the
 * event loop.
 *
 * <p>A partition accepts no new data if a majority of its voters has a shortage, or if it has a
 * replica on a required node that lacks disk. Mirrors and handoffs still bring that node the data
 * of other partitions, so those stop too when half of its reserve is used.
 *
 * <p>A node whose disk is full gets no entries, and must store them all when a second replica
 * fails. The partitions with a replica on it therefore accept no new data, also as copies, while
 * that backlog is at its limit. The node learns its size from the responses to one announcement,
 * and refuses more with the next, so each shard bounds what it adds meanwhile. As a leader, the
 * node would store every entry until it hands over, so it accepts no new data.
 */
public final class ShortageGuard {
  static final long INTERVAL_MILLIS = 500;
  private static final long ANNOUNCEMENT_LIFETIME_MILLIS = 4 * INTERVAL_MILLIS;

  /**
   * A backlog is stored in the log, a segment, the feed and the patient's rows, and so is what the
   * node has not flushed yet. It also grows until its refusal is announced.
   */
  private static final int BACKLOG_SPACE_FACTOR = 16;

  /** All shards together let a backlog exceed the size that its node knows by at most this. */
  private static final long MAX_BACKLOG_GROWTH_BYTES = 8 << 20;

  /** A backlog leaves this fraction of the disk's reserve for removals. */
  private static final int BACKLOG_RESERVE_DIVISOR = 10;

  private static final RecordCodec<Announcement> ANNOUNCEMENT_CODEC =
      RecordCodec.of(Announcement.class);
  private static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.of(Response.class);

  public final FanOutAdmission fanOuts;

  private final CapacityCache capacities;
  private final Shard shard;
  private final EventLoop loop;
  private final RaftHost host;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final Supplier<Stream<ReplicaStatus>> leaderStatuses;
  private final Map<Integer, NodeShortage> shortagesByNode = new TreeMap<>();

  /** The nodes whose latest response says that a partition which they lead requires this node. */
  private final Set<Integer> requiringNodes = new HashSet<>();

  /** By node, the size of the entries that its leaders withhold from this node. */
  private final Map<Integer, Long> withheldBytesByNode = new HashMap<>();

  private boolean hasAnnouncedShortage;

  /** {@code shortage} is null if it has ended. */
  private record Announcement(
      @Nullable Shortage shortage,
      boolean isRequired,
      boolean hasFullBacklog,
      boolean hasBacklogSpace) {}

  private record Response(boolean isRequired, long withheldBytes) {}

  /**
   * @param reportedBacklogBytes this shard's response to the announcement
   * @param maxBacklogBytes this shard's limit for that size until the next announcement
   */
  private record NodeShortage(
      int node,
      Shortage shortage,
      boolean isRequired,
      boolean hasFullBacklog,
      long reportedBacklogBytes,
      long maxBacklogBytes,
      long receivedMillis) {
    NodeShortage withFullBacklog() {
      return new NodeShortage(
          node, shortage, isRequired, true, reportedBacklogBytes, maxBacklogBytes, receivedMillis);
    }

    boolean blocksPartition(List<Integer> replicaNodes) {
      return (isRequired && shortage.kind() == Shortage.Kind.DISK_RESERVE)
          || ((isRequired || hasFullBacklog) && replicaNodes.contains(node));
    }

    String describe() {
      return "node "
          + node
          + " "
          + shortage.description()
          + (isRequired ? ", and a partition has no majority without it" : "")
          + (hasFullBacklog ? ", and has no space to catch up on more log entries" : "");
    }
  }

  public ShortageGuard(
      Shard shard,
      EventLoop loop,
      RaftHost host,
      PeerRpc rpc,
      ClusterView view,
      DataPlaneConfig config,
      Supplier<Stream<ReplicaStatus>> leaderStatuses) {
    this.shard = shard;
    this.loop = loop;
    this.host = host;
    this.rpc = rpc;
    this.view = view;
    this.config = config;
    this.leaderStatuses = leaderStatuses;
    capacities = new CapacityCache(loop, rpc, view, this::measureCapacity);
    fanOuts = new FanOutAdmission(loop, view, config.disk(), capacities, this::findBacklogRefusal);
    rpc.registerHandler(
        RpcTypes.ANNOUNCE_SHORTAGE,
        (node, bytes) -> {
          recordAnnouncement(node, ANNOUNCEMENT_CODEC.decode(bytes));
          return completedFuture(
              RESPONSE_CODEC.encode(
                  new Response(requiresNode(node), summarizeBacklogs(node).getSum())));
        });
  }

  public NodeCapacity measureCapacity() {
    DiskSpace space = config.disk().findSpace().orElse(DiskSpace.UNLIMITED);
    return new NodeCapacity(space.freeBytes(), space.reserveBytes());
  }

  /** See {@link io.epochsync.cluster.spi.DataPlane#updateCapacities}. */
  public void updateCapacities(List<NodeCapacity.Report> changes) {
    capacities.applyReports(changes);
  }

  /** Returns the error for new data in {@code partition}, or null if it is accepted. */
  public @Nullable ApiException findRefusal(int partition) {
    if (shortagesByNode.isEmpty()) {
      return null;
    }
    int localNode = view.getLocalNode();
    if (lacksDisk(localNode) && host.getLogStatus().isDiskFull()) {
      return createRefusal(partition, List.of(requireNonNull(shortagesByNode.get(localNode))));
    }
    List<Integer> voters = view.getVoterNodes(partition);
    List<NodeShortage> causes =
        voters.stream().map(shortagesByNode::get).filter(Objects::nonNull).toList();
    if (2 * causes.size() < voters.size()) {
      List<Integer> replicaNodes = view.getReplicaNodes(partition);
      causes =
          shortagesByNode.values().stream()
              .map(
                  shortage ->
                      replicaNodes.contains(shortage.node) ? checkBacklog(shortage) : shortage)
              .filter(shortage -> shortage.blocksPartition(replicaNodes))
              .toList();
    }
    return createRefusal(partition, causes);
  }

  /** Returns the error for a copy of a patient's data in {@code partition}, or null. */
  private @Nullable ApiException findBacklogRefusal(int partition) {
    return shortagesByNode.isEmpty()
        ? null
        : createRefusal(
            partition,
            view.getReplicaNodes(partition).stream()
                .map(shortagesByNode::get)
                .filter(shortage -> shortage != null && shortage.hasFullBacklog)
                .toList());
  }

  private static @Nullable ApiException createRefusal(int partition, List<NodeShortage> causes) {
    return causes.isEmpty()
        ? null
        : new ApiException(
            ErrorCode.OVERLOADED,
            "partition "
                + partition
                + " accepts no new data: "
                + causes.stream().map(NodeShortage::describe).collect(Collectors.joining("; ")));
  }

  /**
   * Returns whether this node's disk is full, and its remaining space is kept for the failure of
   * another replica.
   */
  public boolean isSavingSpace() {
    RaftHost.LogStatus log = host.getLogStatus();
    NodeShortage own = shortagesByNode.get(view.getLocalNode());
    return log.isDiskFull() && !log.isDiskExhausted() && own != null && !own.isRequired;
  }

  public void schedule() {
    loop.schedule(
        INTERVAL_MILLIS,
        () -> {
          long expiryMillis = loop.getMonotonicMillis() - ANNOUNCEMENT_LIFETIME_MILLIS;
          shortagesByNode.values().removeIf(latest -> latest.receivedMillis < expiryMillis);
          Shortage shortage = config.shortage().get().orElse(null);
          if (shard.isMain() && (shortage != null || hasAnnouncedShortage)) {
            announceShortage(shortage);
          }
          hasAnnouncedShortage = shortage != null;
          capacities.pollNodes();
          schedule();
        });
  }

  private void recordAnnouncement(int node, Announcement announcement) {
    host.setBacklogSpace(node, announcement.hasBacklogSpace);
    if (announcement.shortage == null) {
      shortagesByNode.remove(node);
    } else {
      shortagesByNode.put(
          node,
          new NodeShortage(
              node,
              announcement.shortage,
              announcement.isRequired,
              announcement.hasFullBacklog,
              summarizeBacklogs(node).getSum(),
              computeMaxBacklogBytes(node, announcement),
              loop.getMonotonicMillis()));
    }
  }

  /** The growth is divided among the partitions of {@code node}, and pooled within a shard. */
  private long computeMaxBacklogBytes(int node, Announcement announcement) {
    NodeShortage previous = shortagesByNode.get(node);
    long knownBytes = previous == null ? 0 : previous.reportedBacklogBytes;
    boolean exceedsFreeSpace =
        knownBytes > 0 && !announcement.hasBacklogSpace && !announcement.hasFullBacklog;
    if (exceedsFreeSpace) {
      return Long.MAX_VALUE;
    }
    long partitionCount =
        IntStream.range(0, view.getPartitionCount())
            .filter(partition -> view.getReplicaNodes(partition).contains(node))
            .count();
    long ledCount = Math.max(1, summarizeBacklogs(node).getCount());
    return knownBytes + computeMaxGrowthBytes(node) * ledCount / Math.max(ledCount, partitionCount);
  }

  /** On an almost full disk, the growth must not exceed the limit of the backlog itself. */
  private long computeMaxGrowthBytes(int node) {
    NodeCapacity capacity = capacities.findCapacity(node);
    if (capacity == null) {
      return MAX_BACKLOG_GROWTH_BYTES;
    }
    long usableBytes = getUsableBytes(new DiskSpace(capacity.freeBytes(), capacity.reserveBytes()));
    return Math.clamp(usableBytes / BACKLOG_SPACE_FACTOR, 0, MAX_BACKLOG_GROWTH_BYTES);
  }

  private NodeShortage checkBacklog(NodeShortage latest) {
    return lacksDisk(latest.node)
            && summarizeBacklogs(latest.node).getSum() > latest.maxBacklogBytes
        ? latest.withFullBacklog()
        : latest;
  }

  /** Returns whether a partition that this shard leads needs {@code node} for a majority. */
  private boolean requiresNode(int node) {
    return leaderStatuses
        .get()
        .filter(status -> status.voters().stream().anyMatch(voter -> voter.node() == node))
        .anyMatch(status -> 2 * countWorkingVoters(status) <= status.voters().size());
  }

  /** Has one size for each of this shard's leaders with a follower on {@code node}. */
  private LongSummaryStatistics summarizeBacklogs(int node) {
    return leaderStatuses
        .get()
        .flatMap(status -> status.followers().entrySet().stream())
        .filter(follower -> follower.getKey().node() == node)
        .mapToLong(follower -> follower.getValue().backlogBytes())
        .summaryStatistics();
  }

  /** A refusal would save nothing if the backlog already exceeds the free space. */
  private boolean hasFullBacklog(DiskSpace space) {
    long backlogBytes = sumBacklogBytes();
    return backlogBytes > 0
        && BACKLOG_SPACE_FACTOR * backlogBytes > getUsableBytes(space)
        && backlogBytes < space.freeBytes();
  }

  /** Returns whether this node's backlog is known, and fits its log and its store once each. */
  private boolean hasBacklogSpace(DiskSpace space) {
    long backlogBytes = sumBacklogBytes();
    return backlogBytes > 0 && 2 * backlogBytes < getUsableBytes(space);
  }

  private long sumBacklogBytes() {
    return withheldBytesByNode.values().stream().mapToLong(Long::longValue).sum();
  }

  private static long getUsableBytes(DiskSpace space) {
    return space.freeBytes() - space.reserveBytes() / BACKLOG_RESERVE_DIVISOR;
  }

  /** Counts the voters that keep up with the log and have the disk space to continue. */
  private long countWorkingVoters(ReplicaStatus status) {
    return status.voters().stream()
        .filter(voter -> !lacksDisk(voter.node()))
        .filter(
            voter -> {
              ReplicaStatus.Progress progress = status.followers().get(voter);
              return progress == null ? voter.equals(status.member()) : progress.isCaughtUp();
            })
        .count();
  }

  private boolean lacksDisk(int node) {
    NodeShortage latest = shortagesByNode.get(node);
    return latest != null && latest.shortage.kind() != Shortage.Kind.MEMORY;
  }

  /** An exhausted disk takes no entries, so a refusal would save nothing. */
  private void announceShortage(@Nullable Shortage shortage) {
    boolean canStoreEntries =
        shortage != null
            && shortage.kind() != Shortage.Kind.MEMORY
            && !host.getLogStatus().isDiskExhausted();
    byte[] request =
        ANNOUNCEMENT_CODEC.encode(
            new Announcement(
                shortage,
                canStoreEntries && !requiringNodes.isEmpty(),
                canStoreEntries
                    && config.disk().findSpace().filter(this::hasFullBacklog).isPresent(),
                canStoreEntries
                    && config.disk().findSpace().filter(this::hasBacklogSpace).isPresent()));
    requiringNodes.retainAll(view.getNodes());
    withheldBytesByNode.keySet().retainAll(view.getNodes());
    for (int node : view.getNodes()) {
      Futures.onComplete(
          loop,
          rpc.callAllShards(node, RpcTypes.ANNOUNCE_SHORTAGE, request, INTERVAL_MILLIS),
          encoded -> {
            List<Response> responses = encoded.stream().map(RESPONSE_CODEC::decode).toList();
            withheldBytesByNode.put(
                node, responses.stream().mapToLong(Response::withheldBytes).sum());
            if (responses.stream().anyMatch(Response::isRequired)) {
              requiringNodes.add(node);
            } else {
              requiringNodes.remove(node);
            }
          },
          _ -> {
            requiringNodes.remove(node);
            withheldBytesByNode.remove(node);
          });
    }
  }
}
