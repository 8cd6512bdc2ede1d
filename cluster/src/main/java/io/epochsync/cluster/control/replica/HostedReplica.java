package io.epochsync.cluster.control.replica;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.control.state.DiskHealth;
import io.epochsync.cluster.control.state.Placement;
import io.epochsync.cluster.control.state.ReplicaReport;
import io.epochsync.cluster.control.state.ShardStateCache;
import io.epochsync.cluster.runtime.ControlConfig;
import io.epochsync.cluster.runtime.DivergenceException;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.cluster.spi.DataPlane;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.RaftHost;
import io.epochsync.consensus.RaftReplica;
import io.epochsync.consensus.ReplicaListener;
import io.epochsync.consensus.ReplicatedStateMachine;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.protocol.ByteWriter;
import io.epochsync.protocol.MalformedDataException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one member of one group on this node. Runs on the event loop.
 *
 * <pre>
 * OPENING --&gt; RUNNING --&gt; CLOSING --&gt; CLOSED      the placement drops the member, or the node stops
 * OPENING, RUNNING --&gt; DAMAGED --&gt; CLOSING        the other replicas have a leader
 * OPENING, RUNNING --&gt; STOPPED --&gt; CLOSING        as from RUNNING
 * </pre>
 *
 * <p>Damaged data is deleted only after a leader has confirmed a majority without this replica, so
 * a fault that stops every replica never deletes the last copy. The {@link ReplicaManager} then
 * opens the member again, empty. Any other failure, such as an unknown format or a divergence,
 * stops the replica and deletes nothing.
 */
final class HostedReplica implements ReplicaListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedReplica.class);
  private static final String LOADING_REASON = "loading its data";
  private static final String COPY_REASON =
      "on copied files, and waiting for more nodes to show whether the cluster was restored; start them. If one can never return, run 'epochsync admin node declare-lost'";
  private static final long CONFIRMATION_INTERVAL_MILLIS = 1_000;
  private static final long ACTIVATION_POLL_MILLIS = 50;

  /**
   * What the replicas of one shard share.
   *
   * @param mayOpenPartition never returns to false. While it is false, a stored replica is loaded
   *     but takes no part in Raft, so that {@code declare-lost} can check its caller's suspension.
   */
  record Context(
      EventLoop loop,
      RaftHost host,
      ShardStateCache cache,
      ControlConfig config,
      IntPredicate mayOpenPartition) {}

  private enum Phase {
    OPENING,
    RUNNING,
    DAMAGED,
    STOPPED,
    CLOSING,
    CLOSED
  }

  private final Context context;
  private final EventLoop loop;
  private final RaftHost host;
  private final int group;
  private final Member member;
  private final ReplicaStorage storage;
  private Phase phase = Phase.OPENING;
  private @Nullable RunningReplica running;
  private boolean hasDiverged;
  private boolean isInactive;
  private String waitReason = LOADING_REASON;

  /** Completes when no earlier step uses the storage any more. */
  private CompletableFuture<Void> storageRelease = completedFuture(null);

  HostedReplica(Context context, int group, Member member, ReplicaStorage storage) {
    this.context = context;
    this.group = group;
    this.member = member;
    this.storage = storage;
    loop = context.loop();
    host = context.host();
  }

  int getGroup() {
    return group;
  }

  Member getMember() {
    return member;
  }

  boolean isClosed() {
    return phase == Phase.CLOSED;
  }

  boolean isStopped() {
    return phase == Phase.STOPPED;
  }

  /**
   * Returns whether the replica's digest differs from a peer's, and no majority has confirmed it.
   */
  boolean hasDigestMismatch() {
    return hasDiverged || (running != null && running.hasDigestMismatch());
  }

  @Nullable RunningReplica findRunning() {
    return running;
  }

  Placement getPlacement() {
    return context.cache().getState().getPlacement(group);
  }

  @Nullable String findWaitReason(DiskHealth diskHealth) {
    if (running == null) {
      return waitReason;
    }
    return isInactive ? COPY_REASON : running.findWaitReason(diskHealth);
  }

  ReplicaReport createReport(DiskHealth diskHealth) {
    if (running == null) {
      return ReplicaReport.createWaiting(group, waitReason);
    }
    return isInactive
        ? ReplicaReport.createWaiting(group, COPY_REASON)
        : running.createReport(
            getPlacement(), host.getShard().getIndex(), diskHealth, loop.getMonotonicMillis());
  }

  void open() {
    if (phase != Phase.OPENING) {
      return;
    }
    if (!mayActivate() && !host.getStoredGroups().containsKey(group)) {
      waitReason = COPY_REASON;
      loop.schedule(ACTIVATION_POLL_MILLIS, this::open);
      return;
    }
    waitReason = LOADING_REASON;
    CompletableFuture<CompletableFuture<Void>> opening = new CompletableFuture<>();
    storageRelease = opening.thenCompose(release -> release);
    Futures.continueOnLoop(
        loop,
        storage.openReplica(this::handleFailure),
        data -> opening.complete(startReplica(data)),
        failure -> {
          if (failure instanceof CorruptStoreException
              || failure instanceof MalformedDataException
              || failure instanceof DivergenceException) {
            handleFailure((RuntimeException) failure);
            opening.complete(completedFuture(null));
          } else {
            loop.halt(failure);
          }
        });
  }

  /** Stops the replica and keeps its data. */
  CompletableFuture<Void> close() {
    phase = Phase.CLOSING;
    stopRunning();
    return storageRelease;
  }

  /** Deletes the log last, so that a deletion that a crash interrupts is repeated. */
  void delete() {
    if (phase == Phase.CLOSING || phase == Phase.CLOSED) {
      return;
    }
    LOGGER.info("Node {} deletes its replica of {}", member.node(), Placement.describeGroup(group));
    waitReason = "deleting its data";
    storageRelease =
        close().thenCompose(_ -> storage.deleteState()).thenCompose(_ -> host.deleteGroup(group));
    Futures.continueOnLoop(loop, storageRelease, _ -> phase = Phase.CLOSED, loop::halt);
  }

  void deleteOnceOthersLead(String reason) {
    phase = Phase.DAMAGED;
    waitReason = reason;
    stopRunning();
    requestRebuild();
  }

  @Override
  public void onRebuildRequired(String reason) {
    // The caller can be inside the replica that this closes.
    loop.execute(
        () -> {
          if (phase == Phase.OPENING || phase == Phase.RUNNING) {
            LOGGER.error(
                "The replica of {} on node {} is damaged, and is rebuilt once its peers have a leader: {}",
                Placement.describeGroup(group),
                member.node(),
                reason);
            host.markDamaged(group);
            deleteOnceOthersLead(
                "damaged, and waiting for a leader on another node to rebuild it: " + reason);
          }
        });
  }

  @Override
  public void onDiverged(String reason) {
    handleFailure(new DivergenceException(reason));
  }

  @Override
  public void onRemoved() {
    waitReason = "removed from its group, and waiting for the controller to record that";
    loop.execute(this::stopRunning);
  }

  private void handleFailure(RuntimeException failure) {
    if (failure instanceof CorruptStoreException) {
      onRebuildRequired(String.valueOf(failure.getMessage()));
    } else {
      loop.execute(() -> stopAndKeepData(failure));
    }
  }

  private void stopAndKeepData(RuntimeException failure) {
    if (phase != Phase.OPENING && phase != Phase.RUNNING) {
      return;
    }
    phase = Phase.STOPPED;
    waitReason =
        "stopped with its data kept, because "
            + switch (failure) {
              case DivergenceException _ -> failure.getMessage();
              case MalformedDataException _ ->
                  "this release cannot read a format: " + failure.getMessage();
              default -> "an entry failed: " + failure;
            };
    LOGGER.error(
        "The replica of {} on node {} has {}",
        Placement.describeGroup(group),
        member.node(),
        waitReason);
    stopRunning();
    if (failure instanceof DivergenceException divergence) {
      hasDiverged = true;
      storageRelease = storageRelease.thenCompose(_ -> storage.recordDivergence(divergence));
      Futures.continueOnLoop(loop, storageRelease, _ -> {}, loop::halt);
    }
  }

  /** Starts the Raft replica, or closes {@code data} if it must not run. */
  private CompletableFuture<Void> startReplica(DataPlane.Replica data) {
    if (phase != Phase.OPENING) {
      return data.close();
    }
    ReplicatedStateMachine stateMachine = data.getStateMachine();
    boolean hasLog = host.getStoredGroups().containsKey(group);

    isInactive = !mayActivate();
    RaftReplica raft =
        isInactive
            ? host.reopenInactiveGroup(group, stateMachine, this)
            : hasLog
                ? host.reopenGroup(group, stateMachine, this)
                : createRaftReplica(stateMachine);
    phase = Phase.RUNNING;
    running =
        new RunningReplica(
            group,
            raft,
            data,
            storage,
            new LoadMeter(context.config().loadWindowMillis(), loop.getMonotonicMillis()));
    data.start(raft);
    attemptActivation();
    return completedFuture(null);
  }

  private boolean mayActivate() {
    return group == RaftHost.CONTROLLER_GROUP || context.mayOpenPartition().test(group);
  }

  private void attemptActivation() {
    if (running == null || !isInactive) {
      return;
    }
    if (mayActivate()) {
      isInactive = false;
      running.getRaft().activate();
    } else {
      loop.schedule(ACTIVATION_POLL_MILLIS, this::attemptActivation);
    }
  }

  /**
   * A store that has lost its log joins at once, as one with a short log does. It must not wait for
   * a leader, because the restart guards of its peers can be waiting for it.
   */
  private RaftReplica createRaftReplica(ReplicatedStateMachine stateMachine) {
    Placement placement = getPlacement();
    return placement.revision() == 0
            && context.cache().canBootstrap()
            && stateMachine.getAppliedIndex() == 0
        ? host.bootstrapGroup(group, placement.voters(), stateMachine, this)
        : host.joinGroup(group, member, stateMachine, this);
  }

  private void stopRunning() {
    RunningReplica stopped = running;
    running = null;
    if (stopped != null) {
      storageRelease = stopped.close();
    }
  }

  private void requestRebuild() {
    if (phase != Phase.DAMAGED) {
      return;
    }
    byte[] request = new ByteWriter().writeVarint(group).toByteArray();
    for (int node : getPlacement().getHostedNodes()) {
      Futures.continueOnLoop(
          loop,
          host.getRpc()
              .call(node, group, RpcTypes.CONFIRM_LEADER, request, CONFIRMATION_INTERVAL_MILLIS),
          _ -> {
            if (phase == Phase.DAMAGED) {
              delete();
            }
          },
          _ -> {});
    }
    loop.schedule(CONFIRMATION_INTERVAL_MILLIS, this::requestRebuild);
  }
}
