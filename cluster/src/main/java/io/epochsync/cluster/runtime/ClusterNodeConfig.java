package io.epochsync.cluster.runtime;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.RaftHost;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The identity and settings of one node.
 *
 * @param nodeId unique in the cluster, from 0 to {@link #MAX_NODE_ID}
 * @param peerAddress the {@code host:port} at which other nodes reach this one
 * @param clientUrl the base URL at which clients reach this node
 * @param zone the failure domain. A partition's replicas are spread over zones.
 * @param isSpare whether the node, when it first joins, holds no replicas until it replaces another
 * @param seeds the peer addresses at which the node looks for its cluster. A new cluster consists
 *     of exactly these nodes.
 * @param partitionCount used only when the cluster is created
 * @param replicationFactor used only when the cluster is created
 * @param restoreDataId unless it is 0, a new cluster awaits the restore of a backup with this ID
 * @param restoreName the restore from copies of disks that this node belongs to
 */
public record ClusterNodeConfig(
    int nodeId,
    String peerAddress,
    String clientUrl,
    String zone,
    boolean isSpare,
    List<String> seeds,
    int partitionCount,
    int replicationFactor,
    long restoreDataId,
    @Nullable String restoreName,
    ControlConfig control,
    ConsensusConfig consensus) {

  public static final int MAX_NODE_ID = 65_535;
  public static final int MAX_PARTITION_COUNT = RaftHost.CONTROLLER_GROUP;

  public ClusterNodeConfig {
    seeds = List.copyOf(seeds);
    require(
        nodeId >= 0 && nodeId <= MAX_NODE_ID,
        "nodeId must be from 0 to " + MAX_NODE_ID + ", but is " + nodeId);
    require(!peerAddress.isEmpty(), "peerAddress must not be empty");
    require(!clientUrl.isEmpty(), "clientUrl must not be empty");
    require(!seeds.isEmpty(), "seeds must list at least one peer address");
    require(
        seeds.stream().distinct().count() == seeds.size(),
        "seeds must not repeat an address, but is " + seeds);
    require(
        partitionCount >= 1 && partitionCount <= MAX_PARTITION_COUNT,
        "partitionCount must be from 1 to " + MAX_PARTITION_COUNT + ", but is " + partitionCount);
    require(
        replicationFactor == 1 || replicationFactor == 3 || replicationFactor == 5,
        "replicationFactor must be 1, 3 or 5, but is " + replicationFactor);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
