package io.epochsync.consensus.simulated;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** The machines of a simulation and the one-way links between them. */
public final class SimulatedNetwork {
  /**
   * The behavior of all links. Packets keep their order unless they are delayed or duplicated.
   *
   * @param latencyMicros the upper bound of the usual one-way latency
   * @param delayProbability the share of packets that take up to {@code maxDelayMillis} longer
   */
  public record Conditions(
      long latencyMicros,
      double lossProbability,
      double duplicationProbability,
      double delayProbability,
      long maxDelayMillis) {
    public static final Conditions RELIABLE = new Conditions(500, 0, 0, 0, 0);
  }

  /** Decides at the time of sending whether a frame is dropped. */
  public interface FrameFilter {
    boolean shouldDrop(int sourceNode, int targetNode, byte[] frame);
  }

  private static final class Link {
    private boolean isBlocked;
    private boolean isStalled;
    private long delayMicros;
    private long lastArrivalMicros;
  }

  private record LinkKey(String sourceAddress, String targetAddress) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
  private final Map<LinkKey, Link> links = new HashMap<>();
  private final Map<SimulatedMachine, Long> delayMicrosByMachine = new HashMap<>();
  private Conditions conditions = Conditions.RELIABLE;
  private FrameFilter frameFilter = (_, _, _) -> false;
  private int processCount;

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
  }

  /** Adds a machine that listens on {@code address}. It runs no process yet. */
  public SimulatedMachine addMachine(String address) {
    SimulatedMachine machine = new SimulatedMachine(scheduler, this, address);
    if (machines.putIfAbsent(address, machine) != null) {
      throw new IllegalArgumentException("a machine already has the address " + address);
    }
    return machine;
  }

  public void setConditions(Conditions conditions) {
    this.conditions = conditions;
  }

  /** Makes the packets from and to {@code machine} take {@code delayMillis} longer. */
  public void setMachineDelay(SimulatedMachine machine, long delayMillis) {
    delayMicrosByMachine.put(machine, 1_000 * delayMillis);
  }

  public void setFrameFilter(FrameFilter frameFilter) {
    this.frameFilter = frameFilter;
  }

  /** Drops the packets from {@code source} to {@code target}, those in flight included. */
  public void blockLink(SimulatedMachine source, SimulatedMachine target) {
    getLink(source, target).isBlocked = true;
  }

  /** Drops the packets from {@code source} to {@code target} until either resets the connection. */
  public void stallConnection(SimulatedMachine source, SimulatedMachine target) {
    getLink(source, target).isStalled = true;
  }

  public void setLinkDelay(SimulatedMachine source, SimulatedMachine target, long delayMillis) {
    getLink(source, target).delayMicros = 1_000 * delayMillis;
  }

  /** Blocks both directions between the machines of {@code side} and all others. */
  public void isolateMachines(Collection<SimulatedMachine> side) {
    for (SimulatedMachine other : machines.values()) {
      if (!side.contains(other)) {
        side.forEach(machine -> blockLink(machine, other));
        side.forEach(machine -> blockLink(other, machine));
      }
    }
  }

  public void unblockLinks() {
    links.values().forEach(link -> link.isBlocked = false);
  }

  SimulatedEndpoint createEndpoint(SimulatedMachine machine, SimulatedEventLoop loop) {
    return new SimulatedEndpoint(this, machine, loop, ++processCount);
  }

  SimulatedMachine findMachine(String address) {
    return machines.get(address);
  }

  void resetConnection(SimulatedMachine source, SimulatedMachine target) {
    getLink(source, target).isStalled = false;
    getLink(target, source).isStalled = false;
  }

  FrameFilter getFrameFilter() {
    return frameFilter;
  }

  /** Runs {@code onArrival} zero, one or two times, when a packet reaches {@code target}. */
  void sendPacket(SimulatedMachine source, SimulatedMachine target, Runnable onArrival) {
    Link link = getLink(source, target);
    if (link.isBlocked || link.isStalled || random.nextDouble() < conditions.lossProbability) {
      return;
    }
    Runnable delivery =
        () -> {
          if (!link.isBlocked && target.isPowered()) {
            onArrival.run();
          }
        };
    long nowMicros = scheduler.getTimeMicros();
    long latencyMicros =
        random.nextLong(conditions.latencyMicros / 5, conditions.latencyMicros + 1)
            + link.delayMicros
            + delayMicrosByMachine.getOrDefault(source, 0L)
            + delayMicrosByMachine.getOrDefault(target, 0L);
    link.lastArrivalMicros = Math.max(link.lastArrivalMicros, nowMicros + latencyMicros);
    long delayMicros = link.lastArrivalMicros - nowMicros;
    boolean isDelayed = random.nextDouble() < conditions.delayProbability;
    scheduler.scheduleMicros(delayMicros + (isDelayed ? drawExtraDelayMicros() : 0), delivery);
    if (random.nextDouble() < conditions.duplicationProbability) {
      scheduler.scheduleMicros(delayMicros + drawExtraDelayMicros(), delivery);
    }
  }

  private Link getLink(SimulatedMachine source, SimulatedMachine target) {
    return links.computeIfAbsent(
        new LinkKey(source.getAddress(), target.getAddress()), _ -> new Link());
  }

  private long drawExtraDelayMicros() {
    // Cubing makes short delays, which reorder neighboring packets, the most frequent.
    double share = random.nextDouble();
    return (long) (share * share * share * conditions.maxDelayMillis * 1000);
  }
}
