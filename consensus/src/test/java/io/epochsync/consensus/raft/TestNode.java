package io.epochsync.consensus.raft;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaListener;
import io.epochsync.consensus.runtime.MetadataFile;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedMachine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A simulated machine with one replica of each group of a {@link TestCluster}. */
final class TestNode {
  final int id;
  final SimulatedMachine machine;
  final List<String> rebuildReasons = new ArrayList<>();
  long generation;

  /** Whether this node may apply entries that the others have lost. */
  boolean mayDiverge;

  boolean hasCopiedFiles;

  /** Whether a start opens only the hosts, and leaves group 0 to {@link #openDeferredReplica}. */
  boolean defersReplicas;

  private final TestCluster cluster;
  private final Map<Integer, RaftReplica> replicas = new TreeMap<>();
  private final Map<Integer, HashChainStateMachine> stateMachines = new TreeMap<>();
  private List<RaftHost> hosts;
  private int startCount;

  TestNode(TestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    this.machine = cluster.network.addMachine("node" + id + ":1");
  }

  /** Returns the host of group 0. */
  RaftHost getHost() {
    return getHost(0);
  }

  RaftHost getHost(int group) {
    return hosts.get(hosts.getFirst().getShard().getOwnerIndex(group));
  }

  Member getMember() {
    return new Member(id, generation);
  }

  /** Returns the replica of group 0, which most tests use. */
  RaftReplica getReplica() {
    return getReplica(0);
  }

  RaftReplica getReplica(int group) {
    return replicas.get(group);
  }

  HashChainStateMachine getStateMachine() {
    return getStateMachine(0);
  }

  HashChainStateMachine getStateMachine(int group) {
    return stateMachines.get(group);
  }

  boolean isOpen() {
    return machine.isRunning() && hosts != null;
  }

  /** Starts the process and waits until its replicas are open. */
  void start() {
    cluster.await(startProcess(List.of()));
  }

  /** Starts the process. It bootstraps the groups if it is among {@code initialVoters}. */
  CompletableFuture<Void> startProcess(List<Member> initialVoters) {
    hosts = null;
    // Nodes differ in their shard counts, and each restart changes that of a node.
    machine.startProcess(1 + (id + startCount++) % 3);
    cluster.nodes.forEach(
        node -> machine.getNetwork().setAddress(node.id, node.machine.getAddress()));
    Shard main =
        Shard.createMain(
            machine.getLoop().getShardLoops(),
            IntStream.range(0, cluster.groupCount).boxed().toList());
    return RaftHosts.open(
            main, machine.getDisk(), machine.getNetwork(), cluster.config, 1, id, hasCopiedFiles)
        .thenCompose(
            opened -> main.queryAllShards(index -> openReplicas(opened.get(index), initialVoters)))
        .thenAccept(opened -> hosts = opened);
  }

  void openDeferredReplica() {
    openReplica(getHost(), 0, List.of());
  }

  /** Replaces the replica of group 0 with an empty one that has a new identity. */
  void rejoinAsNewMember() {
    generation++;
    openReplica(getHost(), 0, List.of());
  }

  /** Returns whether any file of this node holds {@code text}. */
  boolean hasOnDisk(String text) {
    SimulatedDisk disk = machine.getDisk();
    return disk.listFiles().stream()
        .anyMatch(
            name -> new String(disk.readFile(name), StandardCharsets.ISO_8859_1).contains(text));
  }

  private RaftHost openReplicas(RaftHost host, List<Member> initialVoters) {
    IntStream.range(0, cluster.groupCount)
        .filter(group -> !defersReplicas && host.getShard().ownsGroup(group))
        .forEach(group -> openReplica(host, group, initialVoters));
    return host;
  }

  private void openReplica(RaftHost host, int group, List<Member> initialVoters) {
    Member member = group == 0 ? getMember() : new Member(id, 0);
    HashChainStateMachine stateMachine =
        new HashChainStateMachine(
            host.getShard().getLoop(),
            new MetadataFile(machine.getDisk(), "state-" + group),
            state -> {
              if (!mayDiverge) {
                cluster.checkAgreement(group, state);
              }
            });
    stateMachines.put(group, stateMachine);
    ReplicaListener listener = createListener(host, group);
    if (member.equals(host.getStoredGroups().get(group))) {
      replicas.put(group, host.reopenGroup(group, stateMachine, listener));
    } else if (initialVoters.contains(member)) {
      replicas.put(group, host.bootstrapGroup(group, initialVoters, stateMachine, listener));
    } else {
      host.deleteGroup(group);
      replicas.put(group, host.joinGroup(group, member, stateMachine, listener));
    }
  }

  private ReplicaListener createListener(RaftHost host, int group) {
    return new ReplicaListener() {
      @Override
      public void onRebuildRequired(String reason) {
        rebuildReasons.add(reason);
        host.deleteGroup(group);
        machine.getDisk().deleteFile("state-" + group);
        openReplica(host, group, List.of());
      }

      @Override
      public void onDiverged(String reason) {
        if (!mayDiverge) {
          cluster.scheduler.reportFailure(new AssertionError("node " + id + ": " + reason));
        }
      }

      @Override
      public void onRemoved() {
        cluster.removedNodes.add(id);
      }
    };
  }
}
