package io.epochsync.cluster.data.sync;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.BulkWriteScheduler;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves the readers of a leader with a long backlog to followers whose backlog is about to end.
 *
 * <p>Readers move by team, so that one follower builds the team's blocks or states. A response that
 * has not started gets a 421. Any other ends after a page, and the reader's next pull gets the 421.
 * A node moves a reader only once in {@link #MOVE_RETENTION_MILLIS}, so a reader that cannot reach
 * the follower is served when it returns, and none moves in a loop. A follower that turns out to be
 * slow takes the role of the leader here, and moves its readers again. A node that the controller
 * has judged slow takes no readers, and returns its own to their leaders. Owned by the event loop.
 */
public final class ReaderBalancer {
  private static final long INTERVAL_MILLIS = 100;

  /** Each offer scans the readers. A follower that has declined has work for longer than this. */
  private static final long DECLINE_MILLIS = 250;

  /** Building a team's blocks costs as much as sending them to about ten readers. */
  private static final int MIN_READERS_TO_SPLIT_TEAM = 32;

  private static final long MOVE_RETENTION_MILLIS = 60_000;

  /** A follower's grant says nothing about its load after this time. */
  private static final long GRANT_LIFETIME_MILLIS = 5_000;

  private final ReaderBacklog changeBacklog;
  private final ReaderBacklog resyncBacklog;
  private final EventLoop loop;
  private final ClusterView view;
  private final SharedBuilds builds;
  private final ReaderOffers offers;
  private final SequencedMap<ReaderKey, Move> movesByReader = new LinkedHashMap<>();
  private final Set<ReaderKey> returningReaders = new HashSet<>();
  private final Map<String, Integer> followersByTeam = new HashMap<>();
  private final Map<Integer, Integer> partitionsByFollower = new HashMap<>();
  private final Set<Integer> decidingFollowers = new HashSet<>();

  private long movedReaderCount;
  private int offerRoundCount;

  /** Identifies the successive pulls of one team by one device. */
  record ReaderKey(String team, String user, String device) {}

  record Move(int follower, long grantMillis) {}

  /** The values are in the order in which the teams move to a follower. */
  private enum Affinity {
    BUILT_BY_FOLLOWER,
    UNBUILT,
    BUILT_BY_LEADER,
    BUILT_BY_OTHER_FOLLOWER
  }

  private record TeamReaders(
      String team, Affinity affinity, long workMicros, List<ReaderBacklog.Entry> entries) {}

  public ReaderBalancer(
      EventLoop loop,
      PeerRpc rpc,
      ClusterView view,
      int shardCount,
      NodeBacklog nodeBacklog,
      PartitionTable<PartitionReplica> replicas,
      SharedBuilds builds,
      BulkWriteScheduler bulkWrites,
      AdmissionQueue changePages,
      AdmissionQueue resyncPages) {
    this.loop = loop;
    this.view = view;
    this.builds = builds;
    changeBacklog =
        new ReaderBacklog(loop, bulkWrites, changePages, nodeBacklog.changeMicros, null);
    resyncBacklog =
        new ReaderBacklog(loop, bulkWrites, resyncPages, nodeBacklog.resyncMicros, changeBacklog);
    offers = new ReaderOffers(rpc, view, shardCount, replicas, changeBacklog, resyncBacklog);
    loop.schedule(INTERVAL_MILLIS, this::offerReaders);
  }

  /** Returns whether catch-ups wait for this shard's builds or for the node's link. */
  public boolean hasWaitingReaders() {
    return changeBacklog.isContended() || resyncBacklog.isContended();
  }

  /** Returns the readers that this shard has redirected to a follower since it started. */
  public long getMovedReaderCount() {
    return movedReaderCount;
  }

  UnsentWork registerPull(PullSession session) {
    return new UnsentWork(changeBacklog.new Entry(session), resyncBacklog.new Entry(session));
  }

  /**
   * Returns the 421 that ends the response of {@code reader}, or null if {@code move} is outdated.
   * If {@code hasResponseStarted}, the status cannot be sent, so the reader's next pull gets it.
   */
  @Nullable ApiException commitMove(ReaderKey reader, Move move, boolean hasResponseStarted) {
    ApiException redirection = createRedirection(move);
    if (redirection == null
        || loop.getMonotonicMillis() - move.grantMillis > GRANT_LIFETIME_MILLIS) {
      return null;
    }
    movedReaderCount++;
    movesByReader.putLast(reader, move);
    if (hasResponseStarted) {
      returningReaders.add(reader);
    }
    return redirection;
  }

  /**
   * Returns the 421 for the first pull after {@link #commitMove} has ended a stream, or for one
   * that starts on a slow node. Returns null for any other.
   */
  @Nullable ApiException takeRedirection(ReaderKey reader, int partition) {
    if (!returningReaders.isEmpty() && returningReaders.remove(reader)) {
      return createRedirection(requireNonNull(movesByReader.get(reader)));
    }
    OptionalInt leader =
        view.isSlow(view.getLocalNode()) ? view.findOtherLeader(partition) : OptionalInt.empty();
    return leader.isEmpty() || movesByReader.containsKey(reader)
        ? null
        : commitMove(reader, new Move(leader.getAsInt(), loop.getMonotonicMillis()), false);
  }

  private @Nullable ApiException createRedirection(Move move) {
    if (!view.getNodes().contains(move.follower)) {
      return null;
    }
    int localNode = view.getLocalNode();
    return new ApiException(
        ErrorCode.WRONG_NODE,
        "node " + move.follower + " has a shorter backlog of pulls than node " + localNode,
        List.of(view.getClientUrl(move.follower), view.getClientUrl(localNode)));
  }

  private void offerReaders() {
    loop.schedule(INTERVAL_MILLIS, this::offerReaders);
    dropOldMoves();
    offerRoundCount++;
    offerBacklog(changeBacklog);
    offerBacklog(resyncBacklog);
  }

  /** The leaders take the readers of a slow node without an offer, and balance them again. */
  private void evacuateBacklog(ReaderBacklog backlog) {
    for (ReaderBacklog.Entry entry : List.copyOf(backlog.getEntries())) {
      if (isMovable(entry)) {
        view.findOtherLeader(entry.session.replica.partition)
            .ifPresent(
                leader -> entry.session.startMove(new Move(leader, loop.getMonotonicMillis())));
      }
    }
  }

  private void offerBacklog(ReaderBacklog backlog) {
    if (view.isSlow(view.getLocalNode())) {
      evacuateBacklog(backlog);
    }
    if (!offers.hasExcess(backlog)) {
      return;
    }
    Map<Integer, Long> microsByPartition = new TreeMap<>();
    for (ReaderBacklog.Entry entry : backlog.getEntries()) {
      if (isMovable(entry)) {
        microsByPartition.merge(entry.session.replica.partition, entry.estimateMicros(), Long::sum);
      }
    }
    // The same readers go to one follower in a round, so the followers take turns to be first.
    List<Integer> followers =
        microsByPartition.keySet().stream()
            .flatMap(partition -> view.getVoterNodes(partition).stream())
            .distinct()
            .filter(node -> node != view.getLocalNode() && !view.isSlow(node))
            .filter(node -> !decidingFollowers.contains(node))
            .collect(toCollection(ArrayList::new));
    Collections.rotate(followers, offerRoundCount);
    for (int follower : followers) {
      // A follower applies a partition's postponed entries for its first offer, so it keeps it.
      Integer previousPartition = partitionsByFollower.get(follower);
      microsByPartition.keySet().stream()
          .filter(partition -> view.getVoterNodes(partition).contains(follower))
          .max(
              Comparator.comparing((Integer partition) -> partition.equals(previousPartition))
                  .thenComparing(partition -> microsByPartition.getOrDefault(partition, 0L)))
          .ifPresent(
              partition -> {
                microsByPartition.remove(partition);
                sendOffer(backlog, follower, partition);
              });
    }
  }

  private void dropOldMoves() {
    long expiryMillis = loop.getMonotonicMillis() - MOVE_RETENTION_MILLIS;
    while (!movesByReader.isEmpty()
        && movesByReader.firstEntry().getValue().grantMillis < expiryMillis) {
      returningReaders.remove(movesByReader.pollFirstEntry().getKey());
    }
    if (movesByReader.isEmpty()) {
      followersByTeam.clear();
    }
  }

  private boolean isMovable(ReaderBacklog.Entry entry) {
    return entry.isLong()
        && entry.session.isMovable()
        && !movesByReader.containsKey(entry.session.readerKey);
  }

  private void sendOffer(ReaderBacklog backlog, int follower, int partition) {
    long workMicros =
        listMovableTeams(backlog, partition, follower).stream()
            .mapToLong(TeamReaders::workMicros)
            .sum();
    if (workMicros == 0) {
      partitionsByFollower.remove(follower);
      return;
    }
    decidingFollowers.add(follower);
    Futures.onComplete(
        loop,
        offers.sendOffer(backlog, follower, partition, workMicros),
        grantedMicros -> {
          if (grantedMicros == 0) {
            loop.schedule(DECLINE_MILLIS, () -> decidingFollowers.remove(follower));
          } else {
            decidingFollowers.remove(follower);
            partitionsByFollower.put(follower, partition);
            moveReaders(backlog, partition, follower, grantedMicros);
          }
        },
        _ -> decidingFollowers.remove(follower));
  }

  private void moveReaders(ReaderBacklog backlog, int partition, int follower, long grantedMicros) {
    long remainingMicros = grantedMicros;
    for (TeamReaders team : listMovableTeams(backlog, partition, follower)) {
      if (remainingMicros <= 0) {
        return;
      }
      followersByTeam.put(team.team, follower);
      int movedCount = 0;
      // The latest readers would wait longest.
      for (ReaderBacklog.Entry entry : team.entries.reversed()) {
        if (remainingMicros <= 0 && movedCount >= MIN_READERS_TO_SPLIT_TEAM) {
          return;
        }
        movedCount++;
        remainingMicros -= entry.estimateMicros();
        entry.session.startMove(new Move(follower, loop.getMonotonicMillis()));
      }
    }
  }

  private List<TeamReaders> listMovableTeams(ReaderBacklog backlog, int partition, int follower) {
    // Only the leader and its successor keep their bundles current.
    boolean keepsBundles = view.getReplicaNodes(partition).indexOf(follower) <= 1;
    Map<String, List<ReaderBacklog.Entry>> entriesByTeam = new TreeMap<>();
    for (ReaderBacklog.Entry entry : backlog.getEntries()) {
      if (entry.session.replica.partition == partition
          && isMovable(entry)
          && (keepsBundles || !backlog.isOfResyncs() || !hasBundles(entry.session))) {
        entriesByTeam
            .computeIfAbsent(entry.session.readerKey.team, _ -> new ArrayList<>())
            .add(entry);
      }
    }
    // The follower would finish a team that is most of this node's work later than this node.
    long maxTeamMicros = backlog.measureNodeMicros() / 2;
    return entriesByTeam.entrySet().stream()
        .map(
            team ->
                new TeamReaders(
                    team.getKey(),
                    findAffinity(
                        team.getValue().getFirst().session.replica, team.getKey(), follower),
                    team.getValue().stream().mapToLong(ReaderBacklog.Entry::estimateMicros).sum(),
                    team.getValue()))
        .filter(
            team ->
                team.entries.size() >= MIN_READERS_TO_SPLIT_TEAM
                    || (team.affinity != Affinity.BUILT_BY_OTHER_FOLLOWER
                        && team.workMicros <= maxTeamMicros))
        .sorted(
            Comparator.comparing(TeamReaders::affinity).thenComparingLong(team -> -team.workMicros))
        .toList();
  }

  private static boolean hasBundles(PullSession session) {
    Team team = session.replica.getState().findTeam(session.readerKey.team);
    return team != null && team.getBundles().hasFinishedPass();
  }

  private Affinity findAffinity(PartitionReplica replica, String teamName, int follower) {
    Integer previousFollower = followersByTeam.get(teamName);
    if (previousFollower != null) {
      return previousFollower == follower
          ? Affinity.BUILT_BY_FOLLOWER
          : Affinity.BUILT_BY_OTHER_FOLLOWER;
    }
    // Every long pull needs the newest block.
    Team team = replica.getState().findTeam(teamName);
    SharedBuild<?> block = team == null ? null : team.getFeed().getSealedBlocks().findNewestBlock();
    return block != null && builds.isCurrent(block) ? Affinity.BUILT_BY_LEADER : Affinity.UNBUILT;
  }
}
