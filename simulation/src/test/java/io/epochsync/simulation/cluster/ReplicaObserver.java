package io.epochsync.simulation.cluster;

import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.PeerRpc;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.core.store.Store;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.check.Violations;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Observes the partition replicas of one process through proxies that change no behavior. */
final class ReplicaObserver {
  private final int node;
  private final Checkers checkers;
  private final Map<Integer, RaftReplica> replicas = new TreeMap<>();
  private final Map<Integer, PartitionReplica> partitionReplicas = new TreeMap<>();
  private final Map<Integer, Long> configurationTimes = new HashMap<>();
  private final Set<Integer> postponingPartitions = new HashSet<>();
  private final Consumer<LeaderEvent> leaderListener;

  /** Sees a call that has returned, and gives the result that the caller gets. */
  private interface CallListener {
    Object onReturn(String methodName, Object[] arguments, Object result);
  }

  ReplicaObserver(int node, Checkers checkers, Consumer<LeaderEvent> leaderListener) {
    this.leaderListener = leaderListener;
    this.node = node;
    this.checkers = checkers;
  }

  /** Returns the latest replica of each partition. Some may have stopped. */
  Map<Integer, RaftReplica> getReplicas() {
    return replicas;
  }

  List<PartitionReplica> listPartitionReplicas() {
    return List.copyOf(partitionReplicas.values());
  }

  /** Returns {@code host} with handlers whose responses pass the editor of their request type. */
  static RaftHost editResponses(RaftHost host, Map<Integer, UnaryOperator<byte[]>> editors) {
    PeerRpc rpc =
        createProxy(
            PeerRpc.class,
            host.getRpc(),
            (methodName, arguments) -> {
              if (methodName.equals("registerHandler") && editors.containsKey(arguments[0])) {
                UnaryOperator<byte[]> editor = editors.get(arguments[0]);
                PeerRpc.Handler handler = (PeerRpc.Handler) arguments[1];
                arguments[1] =
                    (PeerRpc.Handler)
                        (source, request) ->
                            handler.handleRequest(source, request).thenApply(editor);
              }
            },
            (_, _, result) -> result);
    return createProxy(
        RaftHost.class,
        host,
        (methodName, _, result) -> methodName.equals("getRpc") ? rpc : result);
  }

  /** Reports the membership changes that leaders have appended since the previous call. */
  void pollMembershipChanges() {
    replicas.forEach(
        (partition, replica) -> {
          Long changeMillis = replica.getConfigurationChangeMillis();
          if (!changeMillis.equals(configurationTimes.put(partition, changeMillis))
              && replica.isLeader()) {
            checkers.statistics().countEvent("membership changes");
            leaderListener.accept(LeaderEvent.MEMBERSHIP_CHANGE);
          }
        });
  }

  DataPlane observeDataPlane(DataPlane dataPlane) {
    return createProxy(
        DataPlane.class,
        dataPlane,
        (methodName, arguments) -> {
          if (methodName.equals("openReplica")) {
            arguments[1] = observeStore((Store) arguments[1]);
          }
        },
        (methodName, arguments, result) ->
            methodName.equals("openReplica")
                ? ((CompletableFuture<?>) result)
                    .thenApply(
                        replica -> observeReplica((int) arguments[0], (DataPlane.Replica) replica))
                : result);
  }

  private Store observeStore(Store store) {
    Violations violations = checkers.violations();
    return createProxy(
        Store.class,
        store,
        (methodName, _, result) -> {
          violations.require(
              !violations.scheduler().isRunningLoopTask(),
              "a state thread has used the store",
              methodName,
              node);
          return result;
        });
  }

  private DataPlane.Replica observeReplica(int partition, DataPlane.Replica replica) {
    ReplicatedStateMachine stateMachine =
        observeStateMachine(partition, (PartitionReplica) replica);
    return createProxy(
        DataPlane.Replica.class,
        replica,
        (methodName, arguments, result) -> {
          if (methodName.equals("start")) {
            replicas.put(partition, (RaftReplica) arguments[0]);
            partitionReplicas.put(partition, (PartitionReplica) replica);
          }
          return methodName.equals("getStateMachine") ? stateMachine : result;
        });
  }

  private ReplicatedStateMachine observeStateMachine(int partition, PartitionReplica replica) {
    return createProxy(
        ReplicatedStateMachine.class,
        replica.getStateMachine(),
        (methodName, arguments, result) -> {
          switch (methodName) {
            case "applyEntry" -> {
              if (ReplicatedStateMachine.UNFINISHED.equals(result)) {
                checkers.statistics().countEvent("parts of entries");
                return result;
              }
              checkers
                  .log()
                  .checkEntry(
                      node,
                      partition,
                      (long) arguments[0],
                      (byte[]) arguments[1],
                      (List<?>) result);
              checkers
                  .log()
                  .checkDigest(
                      node,
                      partition,
                      (long) arguments[0],
                      replica.getState().findDigest((long) arguments[0]));
              countPostponement(partition);
              if (replicas.get(partition).isLeader()) {
                leaderListener.accept(LeaderEvent.COMMIT);
              }
            }
            case "getApplyUrgency" -> {
              if (result == ReplicatedStateMachine.ApplyUrgency.POSTPONED) {
                postponingPartitions.add(partition);
              }
            }
            case "receiveSnapshot" -> checkers.statistics().countEvent("snapshot transfers");
            case "createLeaderEntry" -> {
              checkers.statistics().countEvent("elections");
              leaderListener.accept(LeaderEvent.ELECTION);
            }
            default -> {}
          }
          return result;
        });
  }

  private void countPostponement(int partition) {
    if (postponingPartitions.remove(partition)) {
      checkers.statistics().countEvent("postponements");
      if (replicas.get(partition).getLeaderNode() == RaftReplica.NO_LEADER) {
        checkers.statistics().countEvent("postponements ended by the loss of a leader");
      }
    }
  }

  private static <T> T createProxy(Class<T> type, T target, CallListener listener) {
    return createProxy(type, target, (_, _) -> {}, listener);
  }

  private static <T> T createProxy(
      Class<T> type, T target, BiConsumer<String, Object[]> argumentEditor, CallListener listener) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              argumentEditor.accept(method.getName(), arguments);
              try {
                return listener.onReturn(
                    method.getName(), arguments, method.invoke(target, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
