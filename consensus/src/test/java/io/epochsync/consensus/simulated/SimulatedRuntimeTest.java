package io.epochsync.consensus.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.MetadataFile;
import io.epochsync.consensus.runtime.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that the simulated runtime produces the faults that other tests rely on. */
final class SimulatedRuntimeTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final List<String> events = new ArrayList<>();
  private final SimulatedMachine first = startMachine(0);
  private final SimulatedMachine second = startMachine(1);

  @Test
  void powerLossKeepsSyncedBytesAndDropsOrTearsOthers() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    SimulatedDisk disk = first.getDisk();
    for (int attempt = 0; attempt < 200; attempt++) {
      disk.wipe();
      Disk.File file = disk.openFile("log");
      disk.syncDirectory();
      file.write(0, new byte[] {1}, 0, 1);
      file.sync();
      file.write(1, new byte[] {2, 3}, 0, 2);
      disk.simulatePowerLoss();
      outcomes.add(Arrays.toString(disk.readFile("log")));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("[1]", "[1, 2]", "[1, 2, 3]");
  }

  @Test
  void powerLossAtEachOperationLeavesOldOrNewMetadata() throws IOException {
    MetadataFile file = new MetadataFile(first.getDisk(), "metadata");
    Set<Byte> outcomes = new TreeSet<>();
    for (int attempt = 0; attempt < 120; attempt++) {
      file.write(new byte[] {1});
      first.cutPowerAfter(attempt % 6);
      assertThatThrownBy(() -> file.write(new byte[] {2}))
          .isInstanceOf(SimulatedDisk.InterruptedOperationError.class);
      first.startProcess();
      outcomes.add(file.read().orElseThrow()[0]);
    }
    assertThat(outcomes).containsExactly((byte) 1, (byte) 2);
  }

  @Test
  void onlyLogJobsKeepTheirOrder() {
    List<Integer> logResults = new ArrayList<>();
    List<Integer> readResults = new ArrayList<>();
    List<Integer> indexes = IntStream.range(0, 20).boxed().toList();
    for (int index : indexes) {
      first.getLoop().runInBackground(EventLoop.Priority.LOG_WRITE, () -> index, logResults::add);
      first.getLoop().runInBackground(EventLoop.Priority.READ, () -> index, readResults::add);
    }
    scheduler.runFor(1000);
    assertThat(logResults).isEqualTo(indexes);
    assertThat(readResults).isNotEqualTo(indexes).hasSameElementsAs(indexes);
  }

  @Test
  void pausedProcessReceivesFramesAfterResuming() {
    second.getLoop().pause();
    first.getNetwork().send(1, new byte[1], 1);
    scheduler.runFor(100);
    assertThat(events).isEmpty();
    second.getLoop().resume();
    scheduler.runFor(100);
    assertThat(events).containsExactly("frame from 0");
  }

  @Test
  void blockedLinkDropsOneDirection() {
    network.blockLink(first, second);
    first.getNetwork().send(1, new byte[1], 1);
    second.getNetwork().send(0, new byte[1], 1);
    scheduler.runFor(100);
    assertThat(events).containsExactly("frame from 1");
  }

  @Test
  void onlyPoweredMachineRefusesConnections() {
    second.killProcess();
    first.getNetwork().send(1, new byte[1], 1);
    scheduler.runFor(100);
    second.cutPower();
    first.getNetwork().send(1, new byte[1], 1);
    scheduler.runFor(100);
    assertThat(events).containsExactly("failure of 1, refused: true");
  }

  private SimulatedMachine startMachine(int node) {
    SimulatedMachine machine = network.addMachine("node" + node + ":1");
    machine.startProcess();
    machine.getNetwork().setAddress(1 - node, "node" + (1 - node) + ":1");
    machine
        .getNetwork()
        .start(
            7,
            node,
            new Network.Receiver() {
              @Override
              public void onFrame(int sourceNode, byte[] frame) {
                events.add("frame from " + sourceNode);
              }

              @Override
              public void onConnectionFailure(int peer, boolean isRefused) {
                events.add("failure of " + peer + ", refused: " + isRefused);
              }
            });
    return machine;
  }
}
