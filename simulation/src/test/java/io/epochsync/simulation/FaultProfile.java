package io.epochsync.simulation;

import io.epochsync.simulation.FaultInjector.Fault;
import io.epochsync.simulation.cluster.ClusterShape;
import io.epochsync.simulation.cluster.LeaderEvent;
import io.epochsync.simulation.workload.Choices;
import java.util.List;

/**
 * The faults of one seed. Few kinds per seed reach states that a uniform mix of all kinds does not.
 *
 * @param timedFaults the faults that start at random times; repetition gives weight
 * @param triggeredFaults the faults that start at a {@link LeaderEvent}
 */
record FaultProfile(
    List<Fault> timedFaults,
    int maxIntervalMillis,
    List<Fault> triggeredFaults,
    double commitProbability,
    double roleChangeProbability) {
  static FaultProfile createRandom(Choices choices, ClusterShape shape) {
    List<Fault> allFaults = List.of(Fault.values());
    if (shape.nodeCount() > shape.replicationFactor() && choices.drawBoolean(0.4)) {
      return new FaultProfile(
          List.of(
              Fault.DRAIN, Fault.DRAIN, Fault.DRAIN, Fault.DRAIN, choices.selectElement(allFaults)),
          3_000,
          List.of(Fault.PARTITION),
          0,
          choices.random().nextDouble(0.3, 0.7));
    }
    if (choices.drawBoolean(0.2)) {
      List<Fault> faults =
          List.of(
              Fault.POWER_LOSS_OF_ALL,
              Fault.OLD_DISK,
              Fault.SLOW_JOBS,
              Fault.SLOW_JOBS,
              choices.selectElement(allFaults));
      return new FaultProfile(faults.subList(1, faults.size()), 5_000, faults, 0.02, 0.2);
    }
    List<Fault> faults =
        choices.selectElements(allFaults, choices.drawLogUniform(3, 2 * allFaults.size()));
    return new FaultProfile(
        faults,
        choices.drawLogUniform(2_000, 12_000),
        faults,
        choices.random().nextDouble(0.01),
        choices.random().nextDouble(0.5));
  }

  double getProbability(LeaderEvent event) {
    return event == LeaderEvent.COMMIT ? commitProbability : roleChangeProbability;
  }
}
