package io.epochsync.consensus.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.consensus.ConsensusConfig;
import io.epochsync.consensus.Member;
import io.epochsync.consensus.netty.NettyEventLoop;
import io.epochsync.consensus.runtime.Disk;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.FileDisk;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedDisk;
import io.epochsync.consensus.simulated.SimulatedMachine;
import io.epochsync.consensus.simulated.SimulatedNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteAheadLogTest {
  private static final ConsensusConfig CONFIG =
      new ConsensusConfig(200, 1_000, 1_024, 4_096, 1_000, 3, 16, 0, 1_024, 128 << 20);
  private static final List<Member> VOTERS =
      List.of(new Member(0, 0), new Member(1, 0), new Member(2, 0));

  private Scheduler scheduler;
  private SimulatedMachine machine;
  private SplittableRandom random;
  private WriteAheadLog wal;
  private final List<Content> history = new ArrayList<>();
  private int syncedVersion;

  /** A group's log, with a hash in place of each payload. */
  private record Content(int term, long baseIndex, List<Integer> payloadHashes) {}

  @Property(tries = 300, seed = "1")
  void powerLossKeepsPrefixThatIncludesAllSyncedChanges(@ForAll long seed) {
    createLog(seed);
    for (int round = 0; round < 4; round++) {
      machine.cutPowerAfter(random.nextInt(80));
      while (machine.isRunning()) {
        changeLog(true);
      }
      Content recovered = recoverContent();
      assertThat(history.subList(syncedVersion, history.size())).contains(recovered);
      syncedVersion = history.size();
      history.add(recovered);
    }
  }

  @Property(tries = 300, seed = "2")
  void flippedBitNeverYieldsContentThatWasNotWritten(@ForAll long seed) {
    createLog(seed);
    for (int count = 0; count < 40; count++) {
      changeLog(false);
    }
    await(wal.awaitSync());
    machine.killProcess();
    List<String> names = machine.getDisk().listFiles();
    String name = names.get(1 + random.nextInt(names.size() - 1));
    machine.getDisk().flipBit(name, random.nextInt(machine.getDisk().readFile(name).length));
    assertThat(history).contains(recoverContent());
  }

  @Test
  void missingSegmentCutsTheLogBeforeIt() {
    createLog(1);
    while (wal.getCurrentSegment() < 4) {
      changeLog(false);
    }
    await(wal.awaitSync());
    machine.killProcess();
    machine.getDisk().deleteFile(SegmentFiles.getName(2));
    assertThat(recoverContent()).isIn(history).isNotEqualTo(history.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void onlyCopyWithMissingSegmentIsRefusedUnchanged(int segment) throws IOException {
    createLog(1, VOTERS.subList(0, 1));
    while (wal.getCurrentSegment() < 4) {
      changeLog(false);
    }
    await(wal.awaitSync());
    machine.killProcess();
    SimulatedDisk disk = machine.getDisk();
    disk.renameFile(SegmentFiles.getName(segment), "moved");
    List<String> names = disk.listFiles();
    machine.startProcess();
    CompletableFuture<WriteAheadLog> opening = openLog(machine.getLoop(), disk);
    scheduler.runUntil("the log is read", 60_000, opening::isDone);
    assertThat(opening.exceptionNow()).hasMessageContaining("the files are left unchanged");
    assertThat(disk.listFiles()).isEqualTo(names);

    machine.killProcess();
    disk.renameFile("moved", SegmentFiles.getName(segment));
    assertThat(recoverContent()).isEqualTo(history.getLast());
  }

  /** On a full disk, checkpoints block their threads until the log has released space. */
  @Test
  void deletesSegmentsWhileEveryMaintenanceThreadIsBlocked(@TempDir Path directory)
      throws Exception {
    FileDisk disk = new FileDisk(directory);
    CompletableFuture<Void> freeSpace = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop(1, _ -> {})) {
      CompletableFuture.supplyAsync(
              () -> {
                for (int count = 0; count < 64; count++) {
                  loop.runInBackground(EventLoop.Priority.MAINTENANCE, freeSpace::join, _ -> {});
                }
                return openLog(loop, disk)
                    .thenCompose(
                        opened -> {
                          opened.endSegment(1);
                          return opened.releaseSegmentsBefore(2).thenCompose(_ -> opened.close());
                        });
              },
              loop::execute)
          .thenCompose(deletion -> deletion)
          .orTimeout(60, TimeUnit.SECONDS)
          .whenComplete((_, _) -> freeSpace.complete(null))
          .get();
    }
    assertThat(disk.listFiles()).containsExactly(SegmentFiles.getName(2));
  }

  private void createLog(long seed) {
    createLog(seed, VOTERS);
  }

  private void createLog(long seed, List<Member> voters) {
    scheduler = new Scheduler(seed);
    random = scheduler.createRandom();
    machine = new SimulatedNetwork(scheduler).addMachine("node:1");
    openLog();
    wal.createGroup(0, voters.getFirst(), voters);
    await(wal.awaitSync());
    history.clear();
    history.add(new Content(0, 0, List.of()));
    syncedVersion = 0;
  }

  private void openLog() {
    machine.startProcess();
    wal = await(openLog(machine.getLoop(), machine.getDisk()));
  }

  private static CompletableFuture<WriteAheadLog> openLog(EventLoop loop, Disk disk) {
    return WriteAheadLog.open(
            Shard.createMain(List.of(loop), List.of()), disk, CONFIG, new SyncCycle())
        .thenApply(List::getFirst);
  }

  private void changeLog(boolean compacts) {
    GroupLog log = wal.findGroup(0);
    List<Integer> hashes = new ArrayList<>(history.getLast().payloadHashes());
    int term = history.getLast().term();
    long baseIndex = history.getLast().baseIndex();
    int choice = random.nextInt(10);
    if (choice == 0) {
      log.saveTerm(++term, null);
    } else if (choice == 1 && compacts) {
      int segment = wal.getCurrentSegment();
      long index = log.findLastIndexBefore(segment);
      hashes.subList(0, (int) (index - baseIndex)).clear();
      baseIndex = index;
      log.compactThrough(index);
      wal.releaseSegmentsBefore(segment);
    } else {
      if (choice == 2) {
        hashes.subList(random.nextInt(hashes.size() + 1), hashes.size()).clear();
      }
      byte[] payload = new byte[random.nextInt(300)];
      random.nextBytes(payload);
      hashes.add(Arrays.hashCode(payload));
      log.append(baseIndex + hashes.size(), new Entry(1, Entry.Kind.COMMAND, payload));
    }
    int version = history.size();
    history.add(new Content(term, baseIndex, hashes));
    wal.awaitSync().thenRun(() -> syncedVersion = version);
    scheduler.runFor(random.nextInt(3));
  }

  private Content recoverContent() {
    openLog();
    GroupLog log = wal.findGroup(0);
    List<Entry> entries = await(log.readEntries(log.getBaseIndex() + 1, log.getLastIndex()));
    return new Content(
        log.getCurrentTerm(),
        log.getBaseIndex(),
        entries.stream().map(entry -> Arrays.hashCode(entry.payload())).toList());
  }

  private <T> T await(CompletableFuture<T> future) {
    return scheduler.awaitResult(future, 60_000);
  }
}
