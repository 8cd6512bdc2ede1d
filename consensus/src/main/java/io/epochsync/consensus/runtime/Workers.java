package io.epochsync.consensus.runtime;

import java.util.concurrent.Executor;

/** Runs the jobs that would stall an event loop. Any thread may call its methods. */
public interface Workers {
  void execute(WorkClass workClass, Runnable job);

  /** Returns a meter for one event loop, to which bulk jobs then yield their cores. */
  StarvationMeter createStarvationMeter();

  default Executor getExecutor(WorkClass workClass) {
    return job -> execute(workClass, job);
  }
}
