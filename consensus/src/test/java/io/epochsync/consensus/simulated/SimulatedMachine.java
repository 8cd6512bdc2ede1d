package io.epochsync.consensus.simulated;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Network;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * A host with a disk and clocks, which runs at most one process at a time. Create it with {@link
 * SimulatedNetwork#addMachine}, call {@link #startProcess}, and give {@link #getLoop}, {@link
 * #getDisk} and {@link #getNetwork} to the code under test.
 */
public final class SimulatedMachine {
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final String address;
  private final SplittableRandom random;
  private final SimulatedClock clock;
  private final SimulatedDisk disk;
  private Consumer<Throwable> haltHandler;
  private SimulatedEventLoop loop;
  private SimulatedEndpoint endpoint;
  private boolean isPowered = true;

  SimulatedMachine(Scheduler scheduler, SimulatedNetwork network, String address) {
    this.scheduler = scheduler;
    this.network = network;
    this.address = address;
    random = scheduler.createRandom();
    clock = new SimulatedClock(scheduler);
    disk = new SimulatedDisk(scheduler.createRandom());
    haltHandler =
        cause -> scheduler.reportFailure(new AssertionError(address + " halted: " + cause, cause));
  }

  /** Creates a new event loop and network endpoint, and turns the power on if it is off. */
  public void startProcess() {
    startProcess(1);
  }

  /** As {@link #startProcess()}, with a loop for each of {@code shardCount} shards. */
  public void startProcess(int shardCount) {
    if (isRunning()) {
      throw new IllegalStateException("a process is already running on " + address);
    }
    isPowered = true;
    disk.clearFaults();
    clock.setMonotonicOffset(random.nextLong(1L << 32));
    loop = new SimulatedEventLoop(scheduler, clock, cause -> haltHandler.accept(cause), shardCount);
    endpoint = network.createEndpoint(this, loop);
  }

  /** Ends the process as SIGKILL does: unsynced writes stay, and connections are refused. */
  public void killProcess() {
    if (isRunning()) {
      loop.terminate();
      endpoint.closeConnections();
    }
  }

  /** Ends the process and loses unsynced writes. Peers get no answer, not even a refusal. */
  public void cutPower() {
    if (isRunning()) {
      loop.terminate();
    }
    isPowered = false;
    disk.simulatePowerLoss();
  }

  /** Cuts the power in the middle of a job, after {@code operationCount} more disk operations. */
  public void cutPowerAfter(int operationCount) {
    disk.interruptAfter(operationCount, this::cutPower);
  }

  /** Replaces the default handler of {@link EventLoop#halt}, which fails the test. */
  public void setHaltHandler(Consumer<Throwable> haltHandler) {
    this.haltHandler = haltHandler;
  }

  public boolean isRunning() {
    return loop != null && !loop.isTerminated();
  }

  public String getAddress() {
    return address;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the main loop of the latest process. */
  public SimulatedEventLoop getLoop() {
    return loop;
  }

  /** Returns the network endpoint of the latest process. */
  public Network getNetwork() {
    return endpoint;
  }

  SimulatedEndpoint getEndpoint() {
    return endpoint;
  }

  boolean isPowered() {
    return isPowered;
  }

  @Override
  public String toString() {
    return address;
  }
}
