package io.epochsync.simulation.workload;

import io.epochsync.simulation.cluster.SimulatedSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices from one generator. */
public record Choices(RandomGenerator random) {
  public <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns {@code count} distinct elements in random order, or all if there are fewer. */
  public <T> List<T> selectElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  /** Returns true with {@code probability}. */
  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a value of which each order of magnitude in the range is equally likely. */
  public int drawLogUniform(int minimum, int maximum) {
    return (int) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  SimulatedSocket.Speed drawSpeed(double slowProbability) {
    return drawBoolean(slowProbability)
        ? new SimulatedSocket.Speed(drawLogUniform(30, 1000), drawLogUniform(20, 2000))
        : SimulatedSocket.Speed.FAST;
  }
}
