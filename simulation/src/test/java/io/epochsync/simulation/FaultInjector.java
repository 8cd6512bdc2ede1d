package io.epochsync.simulation;

import io.epochsync.cluster.api.AdminCall;
import io.epochsync.cluster.api.ClusterService;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedClock;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedEventLoop;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import io.epochsync.core.model.Lists;
import io.epochsync.simulation.cluster.LeaderEvent;
import io.epochsync.simulation.cluster.SimulatedCluster;
import io.epochsync.simulation.cluster.SimulatedNode;
import io.epochsync.simulation.workload.Choices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects overlapping faults, each of which ends after a random time. Only a fixed set of nodes, a
 * minority of every group, ever loses its disks.
 */
public final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);

  /** Two clocks differ by up to 10.5%, which is within the drift margin of leases. */
  private static final double MAX_CLOCK_DRIFT = 0.05;

  private static final int CPU_PERIOD_MILLIS = 100;

  public enum Fault {
    KILL,
    GRACEFUL_STOP,
    POWER_LOSS,
    POWER_LOSS_DURING_WRITE,
    POWER_LOSS_OF_ALL,
    EMPTY_DISK,
    OLD_DISK,
    CORRUPT_LOG,
    FAILED_SYNC,
    FULL_DISK,
    SLOW_JOBS,
    SLOW_CPU,
    SLOW_DISK,
    SLOW_NETWORK,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    UNRELIABLE_LINKS,
    CLOCK_DRIFT,
    CLOCK_JUMP,
    DRAIN,
    NODE_REMOVAL,
    KEY_ROTATION
  }

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final Choices choices;
  private final FaultProfile profile;
  private final Set<Fault> excludedFaults;
  private final Map<SimulatedNode, List<SimulatedNode.Backup>> backups = new LinkedHashMap<>();
  private final Set<Runnable> repairs = new LinkedHashSet<>();
  private int partitionCount;
  private boolean isRunning;

  FaultInjector(SimulatedCluster cluster) {
    this(cluster, Set.of());
  }

  public FaultInjector(SimulatedCluster cluster, Set<Fault> excludedFaults) {
    this.excludedFaults = excludedFaults;
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    network = cluster.getNetwork();
    choices = new Choices(scheduler.createRandom());
    profile = FaultProfile.createRandom(choices, cluster.getShape());
    for (SimulatedNode node :
        choices.selectElements(cluster.getNodes(), cluster.getShape().replicationFactor() / 2)) {
      backups.put(node, new ArrayList<>());
    }
  }

  public void startFaults() {
    LOGGER.debug("{}", profile);
    isRunning = true;
    cluster.getNodes().forEach(node -> node.setLeaderListener(event -> triggerFault(node, event)));
    injectNextFault();
  }

  /** Ends every fault now, and starts every node. */
  public void stopFaults() {
    isRunning = false;
    List.copyOf(repairs).forEach(this::runRepair);
  }

  private void injectNextFault() {
    if (isRunning) {
      backups.forEach((node, copies) -> copies.add(node.createBackup()));
      Fault fault = choices.selectElement(profile.timedFaults());
      injectFault(fault, selectTarget(), choices.drawLogUniform(50, 12_000));
      scheduler.scheduleMillis(
          choices.drawLogUniform(20, profile.maxIntervalMillis()), this::injectNextFault);
    }
  }

  /** Starts a fault within about one round trip, so that some frames arrive and others do not. */
  private void triggerFault(SimulatedNode node, LeaderEvent event) {
    if (choices.drawBoolean(profile.getProbability(event))) {
      Fault fault = choices.selectElement(profile.triggeredFaults());
      scheduler.scheduleMicros(
          choices.drawLogUniform(30, 1_000),
          () -> injectFault(fault, node, choices.drawLogUniform(1_000, 6_000)));
    }
  }

  private SimulatedNode selectTarget() {
    List<SimulatedNode> leaders =
        cluster.getNodes().stream().filter(SimulatedNode::isLeader).toList();
    return choices.selectElement(
        !leaders.isEmpty() && choices.drawBoolean(0.4) ? leaders : cluster.getNodes());
  }

  private void injectFault(Fault fault, SimulatedNode target, long durationMillis) {
    if (!isRunning || excludedFaults.contains(fault)) {
      return;
    }
    boolean losesDisk =
        fault == Fault.EMPTY_DISK || fault == Fault.OLD_DISK || fault == Fault.CORRUPT_LOG;
    SimulatedNode node =
        losesDisk && !backups.containsKey(target)
            ? choices.selectElement(List.copyOf(backups.keySet()))
            : target;
    LOGGER.debug("Fault {} on {}", fault, node);
    cluster.getCheckers().statistics().countEvent("faults " + fault);
    Runnable undo = applyFault(fault, node);
    Runnable repair =
        () -> {
          LOGGER.debug("End of fault {} on {}", fault, node);
          undo.run();
        };
    repairs.add(repair);
    scheduler.scheduleMillis(durationMillis, () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
    }
  }

  /** Returns the action that ends the fault. */
  private Runnable applyFault(Fault fault, SimulatedNode node) {
    SimulatedDisk disk = node.getMachine().getDisk();
    SimulatedClock clock = node.getMachine().getClock();
    RandomGenerator random = choices.random();
    return switch (fault) {
      case KILL -> stopNode(node, node::killProcess);
      case GRACEFUL_STOP -> stopGracefully(node);
      case POWER_LOSS -> stopNode(node, node::cutPower);
      case POWER_LOSS_DURING_WRITE ->
          stopNode(node, () -> disk.interruptAfter(random.nextInt(12), node::cutPower));
      case POWER_LOSS_OF_ALL -> cutAllPower();
      case EMPTY_DISK -> stopNode(node, node::wipeDisks);
      case OLD_DISK -> stopNode(node, () -> restoreOldDisk(node));
      case CORRUPT_LOG -> stopNode(node, () -> corruptLog(node));
      case FAILED_SYNC -> stopNode(node, disk::failNextSync);
      case FULL_DISK -> {
        disk.limitFreeBytes(random.nextInt(4096));
        yield disk::removeSpaceLimit;
      }
      case SLOW_JOBS -> slowJobs(node.getMachine().getLoop());
      case SLOW_CPU -> throttleProcess(node, random.nextInt(50, CPU_PERIOD_MILLIS));
      case SLOW_DISK -> {
        SimulatedEventLoop loop = node.getMachine().getLoop();
        loop.setSyncDelayMillis(choices.drawLogUniform(100, 4_000));
        yield () -> loop.setSyncDelayMillis(0);
      }
      case SLOW_NETWORK -> {
        network.setMachineDelay(node.getMachine(), choices.drawLogUniform(10, 1_000));
        yield () -> network.setMachineDelay(node.getMachine(), 0);
      }
      case PAUSE -> {
        node.pauseProcess();
        yield node.getMachine().getLoop()::resume;
      }
      case PARTITION, ONE_WAY_PARTITION -> partitionNetwork(node, fault == Fault.ONE_WAY_PARTITION);
      case UNRELIABLE_LINKS -> degradeLinks();
      case CLOCK_DRIFT -> {
        clock.setRate(random.nextBoolean() ? 1 + MAX_CLOCK_DRIFT : 1 - MAX_CLOCK_DRIFT);
        yield () -> {};
      }
      case CLOCK_JUMP -> {
        long jumpMillis =
            choices.drawBoolean(0.2)
                ? Duration.ofDays(30).toMillis()
                : choices.drawLogUniform(100, 86_400_000);
        node.setClockError(random.nextBoolean() ? jumpMillis : -jumpMillis);
        yield () -> node.setClockError(0);
      }
      case DRAIN ->
          evacuateNode(node, (service, id) -> service.drainNodes(AdminCall.of("admin"), id));
      case NODE_REMOVAL -> {
        node.recordRemoval();
        yield evacuateNode(node, (service, id) -> service.removeNodes(AdminCall.of("admin"), id));
      }
      case KEY_ROTATION -> {
        callClusterService(service -> service.rotateCursorKey(AdminCall.of("admin")));
        yield () -> {};
      }
    };
  }

  private static Runnable stopNode(SimulatedNode node, Runnable stop) {
    stop.run();
    return () -> {
      node.getMachine().getDisk().clearFaults();
      node.startProcess();
    };
  }

  /** Like a service manager, kills the process if it has not stopped when the fault ends. */
  private static Runnable stopGracefully(SimulatedNode node) {
    CompletableFuture<Void> exit = node.getProcessExit();
    node.stopProcess();
    return () -> {
      if (!exit.isDone()) {
        node.killProcess();
      }
      node.startProcess();
    };
  }

  private Runnable cutAllPower() {
    cluster.getNodes().forEach(SimulatedNode::cutPower);
    if (profile.timedFaults().contains(Fault.OLD_DISK)) {
      backups.keySet().forEach(this::restoreOldDisk);
    }
    return () -> cluster.getNodes().forEach(SimulatedNode::startProcess);
  }

  private void restoreOldDisk(SimulatedNode node) {
    node.restoreBackup(choices.selectElement(backups.get(node)));
  }

  private void corruptLog(SimulatedNode node) {
    node.cutPower();
    SimulatedDisk disk = node.getMachine().getDisk();
    List<String> segments =
        disk.listFiles().stream()
            .filter(name -> name.startsWith("wal-") && disk.readFile(name).length > 0)
            .toList();
    for (String segment : choices.selectElements(segments, 1)) {
      disk.flipBit(segment, choices.random().nextInt(disk.readFile(segment).length));
    }
  }

  /** Stops the process for {@code stoppedMillis} of each period. */
  private Runnable throttleProcess(SimulatedNode node, int stoppedMillis) {
    AtomicBoolean isEnded = new AtomicBoolean();
    runThrottlePeriod(node, stoppedMillis, isEnded);
    return () -> isEnded.set(true);
  }

  private void runThrottlePeriod(SimulatedNode node, int stoppedMillis, AtomicBoolean isEnded) {
    if (isEnded.get()) {
      return;
    }
    SimulatedEventLoop loop = node.getMachine().getLoop();
    if (!loop.isPaused()) {
      node.pauseProcess();
      scheduler.scheduleMillis(stoppedMillis, loop::resume);
    }
    scheduler.scheduleMillis(
        CPU_PERIOD_MILLIS, () -> runThrottlePeriod(node, stoppedMillis, isEnded));
  }

  private Runnable slowJobs(SimulatedEventLoop loop) {
    EventLoop.Priority priority =
        choices.drawBoolean(0.4)
            ? EventLoop.Priority.LOG_WRITE
            : choices.selectElement(List.of(EventLoop.Priority.values()));
    loop.setJobDurationMicros(priority, choices.drawLogUniform(10_000, 1_000_000));
    return () -> loop.setJobDurationMicros(priority, 1_000);
  }

  private Runnable partitionNetwork(SimulatedNode node, boolean isOneWay) {
    List<SimulatedNode> side =
        Lists.union(
            List.of(node), choices.selectElements(cluster.getNodes(), choices.random().nextInt(3)));
    if (choices.drawBoolean(0.8)) {
      network.unblockLinks();
    }
    boolean blocksOutput = !isOneWay || choices.drawBoolean(0.5);
    for (SimulatedNode inside : side) {
      for (SimulatedNode outside : Lists.subtract(cluster.getNodes(), side)) {
        if (blocksOutput) {
          network.blockLink(inside.getMachine(), outside.getMachine());
        }
        if (!isOneWay || !blocksOutput) {
          network.blockLink(outside.getMachine(), inside.getMachine());
        }
      }
    }
    int partitionNumber = ++partitionCount;
    return () -> {
      if (partitionNumber == partitionCount) {
        network.unblockLinks();
      }
    };
  }

  private Runnable degradeLinks() {
    RandomGenerator random = choices.random();
    network.setConditions(
        new SimulatedNetwork.Conditions(
            choices.drawLogUniform(500, 100_000),
            random.nextDouble(0.3),
            random.nextDouble(0.2),
            random.nextDouble(0.3),
            choices.drawLogUniform(10, 10_000)));
    return () -> network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
  }

  private Runnable evacuateNode(
      SimulatedNode node, BiFunction<ClusterService, Integer, CompletableFuture<Boolean>> call) {
    callClusterService(service -> call.apply(service, node.getId()));
    return () ->
        callClusterService(service -> service.addNodes(AdminCall.of("admin"), node.getId()));
  }

  /** Makes one attempt. The cluster may refuse it, for example to drain a node that it needs. */
  private <T> void callClusterService(Function<ClusterService, CompletableFuture<T>> call) {
    cluster.callNode(
        choices.selectElement(cluster.getNodes()),
        process -> call.apply(process.getClusterService()));
  }
}
