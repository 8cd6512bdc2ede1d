package io.epochsync.cluster.control.state;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.ClusterStatus;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.consensus.LevelRange;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.runtime.Checksums;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The controller's replicated state, and each node's copy of it. Not thread-safe.
 *
 * <p>The state is a compacted log of {@link StateRecord}s: each record takes the next version and
 * supersedes the earlier one with its key. The changes since any version are therefore a suffix of
 * that log, and heartbeats, snapshots and the cache file all use the same encoding.
 */
public final class ClusterState {
  private record RecordId(StateRecord.Type type, String key) {}

  private final NavigableMap<Long, StateRecord> recordsByVersion = new TreeMap<>();
  private final Map<RecordId, Long> versionsById = new HashMap<>();
  private final NavigableMap<Integer, NodeRecord> nodes = new TreeMap<>();
  private final Map<Integer, LevelRange> levelsByNode = new HashMap<>();
  private final NavigableMap<Integer, Placement> placements = new TreeMap<>();
  private final Map<Integer, List<Integer>> hostsByGroup = new HashMap<>();
  private final Map<String, TeamRef> teams = new ConcurrentHashMap<>();
  private final NavigableMap<String, TeamRef> sortedTeams = new TreeMap<>();
  private final int[] teamCounts = new int[RaftHost.CONTROLLER_GROUP + 1];
  private @Nullable ClusterSettings settings;
  private @Nullable CursorKeyRing cursorKeys;
  private RecentCalls recentCalls = RecentCalls.EMPTY;
  private long version;
  private long topologyVersion;
  private long digest;
  private volatile List<String> clientUrls = List.of();
  private volatile HistoryRecord history = HistoryRecord.INITIAL;
  private volatile @Nullable InconsistencyRecord inconsistency;
  private volatile @Nullable OriginRecord origin;

  /** Any thread may call this method. */
  public HistoryRecord getHistory() {
    return history;
  }

  public @Nullable OriginRecord findOrigin() {
    return origin;
  }

  /** Any thread may call this method. */
  public @Nullable InconsistencyRecord findInconsistency() {
    return inconsistency;
  }

  /** Returns whether a restore must still fill the cluster. Any thread may call this method. */
  public boolean isAwaitingRestore() {
    OriginRecord current = origin;
    return current != null && !current.progress().isFinished();
  }

  public long getDataId() {
    return origin == null ? getSettings().clusterId() : origin.dataId();
  }

  public ClusterManifest createManifest() {
    return new ClusterManifest(
        getDataId(),
        getSettings().partitionCount(),
        getCursorKeys().keys(),
        history.restores().stream()
            .map(
                restore ->
                    new ClusterManifest.Restore(restore.id(), restore.name(), restore.isLogical()))
            .toList(),
        List.copyOf(sortedTeams.values()),
        origin == null ? null : origin.progress(),
        null,
        history.isClosed());
  }

  /** Returns the base URLs of the nodes that were not removed. Any thread may call this method. */
  public List<String> getClientUrls() {
    return clientUrls;
  }

  /** Returns {@code config} for the number of nodes that were not removed. */
  public ControlConfig scaleConfig(ControlConfig config) {
    return config.scaleToCluster(clientUrls.size());
  }

  /** A cluster that release 0.1.0 created has no record, and all its nodes upgrade at once. */
  private int featureLevel = FeatureLevel.ROLLING_UPGRADES;

  /** Returns the version of the latest record, or 0 if the state is empty. */
  public long getVersion() {
    return version;
  }

  /** Returns a hash of the current records, which is equal in all copies of one version. */
  public long getDigest() {
    return digest;
  }

  /** Returns the version of the latest node or placement record. */
  public long getTopologyVersion() {
    return topologyVersion;
  }

  /** Returns the version of {@code record}, which must be a current one. */
  public long getVersionOf(StateRecord record) {
    return requireNonNull(versionsById.get(new RecordId(record.getType(), record.getKey())));
  }

  public boolean isEmpty() {
    return version == 0;
  }

  public ClusterSettings getSettings() {
    return requireNonNull(settings, "the cluster state is empty");
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Throws {@link IllegalStateException} unless {@code levels} contains the feature level. */
  public void requireSupportedLevel(LevelRange levels) {
    if (!isEmpty() && !levels.contains(featureLevel)) {
      throw new IllegalStateException(FeatureLevelRecord.describeRefusal(featureLevel, levels));
    }
  }

  public CursorKeyRing getCursorKeys() {
    return requireNonNull(cursorKeys, "the cluster state is empty");
  }

  public RecentCalls getRecentCalls() {
    return recentCalls;
  }

  /** Returns the nodes in ID order, removed ones included. */
  public Collection<NodeRecord> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  /** Returns the levels of the {@link SupportedLevelsRecord} of {@code node}, or null. */
  public @Nullable LevelRange findSupportedLevels(int node) {
    return levelsByNode.get(node);
  }

  public @Nullable NodeRecord findNode(int node) {
    return nodes.get(node);
  }

  public NodeRecord getNode(int node) {
    return requireNonNull(nodes.get(node), () -> "node " + node + " is unknown");
  }

  /** Returns the placements of the partitions in order, and then that of the controller. */
  public Collection<Placement> getPlacements() {
    return Collections.unmodifiableCollection(placements.values());
  }

  public Collection<Placement> getPartitionPlacements() {
    return Collections.unmodifiableCollection(
        placements.headMap(RaftHost.CONTROLLER_GROUP).values());
  }

  public Placement getPlacement(int group) {
    return requireNonNull(placements.get(group), () -> "group " + group + " is unknown");
  }

  /**
   * Returns the nodes that have ever had a replica of {@code group}, or null if they are unknown.
   */
  public @Nullable List<Integer> findHosts(int group) {
    Placement placement = getPlacement(group);
    return placement.revision() == 0 ? placement.getHostedNodes() : hostsByGroup.get(group);
  }

  /** Returns {@code records}, and the {@link HostsRecord}s that must be committed with them. */
  public List<StateRecord> addHostsRecords(List<StateRecord> records) {
    Map<Integer, List<Integer>> changes = new TreeMap<>();
    for (StateRecord record : records) {
      if (record instanceof Placement placement) {
        List<Integer> hosts = changes.getOrDefault(placement.group(), findHosts(placement.group()));
        if (hosts != null) {
          changes.put(placement.group(), Lists.union(hosts, placement.getHostedNodes()));
        }
      }
    }
    List<StateRecord> all = new ArrayList<>(records);
    changes.forEach((group, hosts) -> all.add(new HostsRecord(group, hosts)));
    return all;
  }

  /** Any thread may call this method. */
  public @Nullable TeamRef findTeam(String team) {
    return teams.get(team);
  }

  public int getTeamCount() {
    return teams.size();
  }

  public int getTeamCount(int group) {
    return teamCounts[group];
  }

  /** Returns up to {@code limit} teams whose IDs follow {@code after}, in ID order. */
  public List<TeamRef> listTeams(String after, long limit) {
    return sortedTeams.tailMap(after, false).values().stream().limit(limit).toList();
  }

  /** Returns the current records in version order. */
  public List<StateRecord> getRecords() {
    return List.copyOf(recordsByVersion.values());
  }

  /** Adds {@code records}, each with the next version. */
  public void appendRecords(List<StateRecord> records) {
    long oldVersion = version;
    for (StateRecord record : records) {
      putRecord(version + 1, record);
    }
    updateClientUrls(oldVersion);
  }

  /** Returns what a copy at {@code knownVersion} lacks. */
  public byte[] encodeChanges(long knownVersion) {
    return new ByteWriter()
        .writeList(
            recordsByVersion.tailMap(knownVersion, false).entrySet(),
            (entry, output) -> entry.getValue().write(output.writeVarint(entry.getKey())))
        .toByteArray();
  }

  /**
   * Applies the output of {@link #encodeChanges} for this version or an earlier one, and returns
   * whether anything was new. Malformed input changes nothing.
   */
  public boolean applyChanges(byte[] changes) {
    long oldVersion = version;
    for (Map.Entry<Long, StateRecord> change :
        new ByteReader(changes)
            .readList(input -> Map.entry(input.readVarint(), StateRecord.read(input)))) {
      if (change.getKey() > version) {
        putRecord(change.getKey(), change.getValue());
      }
    }
    updateClientUrls(oldVersion);
    return version != oldVersion;
  }

  private void updateClientUrls(long oldVersion) {
    if (topologyVersion > oldVersion) {
      clientUrls =
          nodes.values().stream()
              .filter(node -> node.mode() != ClusterStatus.NodeMode.REMOVED)
              .map(node -> node.descriptor().clientUrl())
              .toList();
    }
  }

  private static int hashRecord(StateRecord record) {
    ByteWriter writer = new ByteWriter(64);
    record.write(writer);
    return Checksums.computeCrc32c(writer.getArray(), 0, writer.size());
  }

  private void putRecord(long recordVersion, StateRecord record) {
    Long supersededVersion =
        versionsById.put(new RecordId(record.getType(), record.getKey()), recordVersion);
    if (supersededVersion != null) {
      digest -= hashRecord(requireNonNull(recordsByVersion.remove(supersededVersion)));
    }
    digest += hashRecord(record);
    recordsByVersion.put(recordVersion, record);
    version = recordVersion;
    switch (record) {
      case ClusterSettings newSettings -> settings = newSettings;
      case HistoryRecord newHistory -> history = newHistory;
      case InconsistencyRecord newInconsistency -> inconsistency = newInconsistency;
      case OriginRecord newOrigin -> origin = newOrigin;
      case RecentCalls calls -> recentCalls = calls;
      case CursorKeyRing ring -> cursorKeys = ring;
      // Releases 0.2.0 to 0.4.0 recorded these levels, and all their nodes upgrade at once too.
      case FeatureLevelRecord(int level) ->
          featureLevel =
              level >= FeatureLevel.CHECKED_WRITES && level <= FeatureLevel.ATOMIC_CALLS
                  ? FeatureLevel.ROLLING_UPGRADES
                  : level;
      case SupportedLevelsRecord(int node, LevelRange levels) -> levelsByNode.put(node, levels);
      case HostsRecord(int group, List<Integer> hosts) -> hostsByGroup.put(group, hosts);
      case NodeRecord node -> {
        nodes.put(node.getId(), node);

        topologyVersion = version;
      }
      case Placement placement -> {
        placements.put(placement.group(), placement);
        topologyVersion = version;
      }
      case TeamRecord(TeamRef team) -> {
        teams.put(team.name(), team);
        sortedTeams.put(team.name(), team);
        teamCounts[team.partition()]++;
      }
    }
  }
}
