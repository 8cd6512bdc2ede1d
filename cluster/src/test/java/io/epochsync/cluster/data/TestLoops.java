package io.epochsync.cluster.data;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.consensus.simulated.SimulatedNetwork;

/** Event loops for tests of single components. */
public final class TestLoops {
  private TestLoops() {}

  /** Returns the loop of a new simulated machine, which runs as {@code scheduler} advances. */
  public static EventLoop startLoop(Scheduler scheduler) {
    SimulatedMachine machine = new SimulatedNetwork(scheduler).addMachine("node:1");
    machine.startProcess();
    return machine.getLoop();
  }
}
