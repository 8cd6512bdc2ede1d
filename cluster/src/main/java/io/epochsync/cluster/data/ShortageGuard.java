package io.epochsync.cluster.data;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.ClusterView;
import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.ReplicaStatus;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
 */
public final class ShortageGuard {
  static final long INTERVAL_MILLIS = 500;
  private static final long ANNOUNCEMENT_LIFETIME_MILLIS = 4 * INTERVAL_MILLIS;

  private static final RecordCodec<Announcement> ANNOUNCEMENT_CODEC =
      RecordCodec.of(Announcement.class);
  private static final RecordCodec<Response> RESPONSE_CODEC = RecordCodec.of(Response.class);

  public final CopyAdmission copies;

  private final Shard shard;
  private final EventLoop loop;
  private final RaftHost host;
  private final PeerRpc rpc;
  private final ClusterView view;
  private final DataPlaneConfig config;
  private final PartitionTable<PartitionReplica> replicas;
  private final Map<Integer, NodeShortage> shortagesByNode = new TreeMap<>();

  /** The nodes whose latest response says that a partition which they lead requires this node. */
  private final Set<Integer> requiringNodes = new HashSet<>();

  private boolean hasAnnouncedShortage;

  /** {@code shortage} is null if it has ended. */
  private record Announcement(@Nullable Shortage shortage, boolean isRequired) {}

  private record Response(boolean isRequired) {}

  private record NodeShortage(
      int node, Shortage shortage, boolean isRequired, long receivedMillis) {
    boolean blocksPartition(List<Integer> replicaNodes) {
      return isRequired
          && (shortage.kind() == Shortage.Kind.DISK_RESERVE || replicaNodes.contains(node));
    }

    String describe() {
      return "node "
          + node
          + " "
          + shortage.description()
          + (isRequired ? ", and a partition has no majority without it" : "");
    }
  }

  ShortageGuard(
      Shard shard,
      EventLoop loop,
      RaftHost host,
      PeerRpc rpc,
      ClusterView view,
      DataPlaneConfig config,
      PartitionTable<PartitionReplica> replicas) {
    this.shard = shard;
    this.loop = loop;
    this.host = host;
    this.rpc = rpc;
    this.view = view;
    this.config = config;
    this.replicas = replicas;
    copies = new CopyAdmission(loop, rpc, view, config.disk());
    rpc.registerHandler(
        RpcTypes.ANNOUNCE_SHORTAGE,
        (node, bytes) -> {
          recordAnnouncement(node, ANNOUNCEMENT_CODEC.decode(bytes));
          return completedFuture(RESPONSE_CODEC.encode(new Response(requiresNode(node))));
        });
  }

  /** Returns the error for new data in {@code partition}, or null if it is accepted. */
  public @Nullable ApiException findRefusal(int partition) {
    if (shortagesByNode.isEmpty()) {
      return null;
    }
    List<Integer> voters = view.getVoterNodes(partition);
    List<NodeShortage> causes =
        voters.stream().map(shortagesByNode::get).filter(Objects::nonNull).toList();
    if (2 * causes.size() < voters.size()) {
      List<Integer> replicaNodes = view.getReplicaNodes(partition);
      causes =
          shortagesByNode.values().stream()
              .filter(shortage -> shortage.blocksPartition(replicaNodes))
              .toList();
    }
    return causes.isEmpty()
        ? null
        : new ApiException(
            ErrorCode.OVERLOADED,
            "partition "
                + partition
                + " accepts no new data: "
                + causes.stream().map(NodeShortage::describe).collect(Collectors.joining("; ")));
  }

  void schedule() {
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
          if (shard.isMain()) {
            copies.announceSpace();
          }
          schedule();
        });
  }

  private void recordAnnouncement(int node, Announcement announcement) {
    if (announcement.shortage == null) {
      shortagesByNode.remove(node);
    } else {
      shortagesByNode.put(
          node,
          new NodeShortage(
              node, announcement.shortage, announcement.isRequired, loop.getMonotonicMillis()));
    }
  }

  /** Returns whether a partition that this shard leads needs {@code node} for a majority. */
  private boolean requiresNode(int node) {
    return replicas.values().stream()
        .filter(PartitionReplica::isLeader)
        .map(replica -> replica.getGroup().getStatus())
        .filter(status -> status.voters().stream().anyMatch(voter -> voter.node() == node))
        .anyMatch(status -> 2 * countWorkingVoters(status) <= status.voters().size());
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
    boolean isRequired =
        shortage != null
            && shortage.kind() != Shortage.Kind.MEMORY
            && !requiringNodes.isEmpty()
            && !host.getLogStatus().isDiskExhausted();
    byte[] request = ANNOUNCEMENT_CODEC.encode(new Announcement(shortage, isRequired));
    requiringNodes.retainAll(view.getNodes());
    for (int node : view.getNodes()) {
      Futures.onComplete(
          loop,
          rpc.callAllShards(node, RpcTypes.ANNOUNCE_SHORTAGE, request, INTERVAL_MILLIS),
          responses -> {
            if (responses.stream().map(RESPONSE_CODEC::decode).anyMatch(Response::isRequired)) {
              requiringNodes.add(node);
            } else {
              requiringNodes.remove(node);
            }
          },
          _ -> requiringNodes.remove(node));
    }
  }
}
