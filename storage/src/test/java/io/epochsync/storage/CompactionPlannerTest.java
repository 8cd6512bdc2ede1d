package io.epochsync.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.storage.CompactionPlanner.Merge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the planner on a model with one file for each run, in which no row replaces another. */
class CompactionPlannerTest {
  private static final int GROUP_COUNT = 16;
  private static final long FLUSH_BYTES = 32 << 20;

  private final List<TableFile> files = new ArrayList<>();
  private long writtenBytes;
  private long freeBytes = Long.MAX_VALUE;

  @Test
  void boundsTheRunsAndTheWrittenBytesOfAGrowingStore() {
    int flushCount = 500;
    for (int flush = 0; flush < flushCount; flush++) {
      addFile(0, 0, FLUSH_BYTES);
      runDueMerges();
      assertThat(files.stream().filter(file -> file.level() == 0))
          .hasSizeLessThan(CompactionPlanner.SPLIT_FILE_COUNT);
      assertThat(listRuns(3)).hasSizeLessThanOrEqualTo(8);
    }

    assertThat(writtenBytes).isLessThan(8L * flushCount * FLUSH_BYTES);
  }

  @Test
  void mergesEqualRangesWholeAtDifferentSizes() {
    for (int group = 0; group < GROUP_COUNT; group++) {
      addFile(group, CompactionPlanner.LEVEL_COUNT - 1, 1_000);
      addFile(group, 5, 500);
    }

    runDueMerges();

    assertThat(IntStream.range(0, GROUP_COUNT).filter(group -> listRuns(group).size() == 1))
        .hasSize(GROUP_COUNT / 2);
  }

  @Test
  void keepsEmptyingLevelZeroWithoutSpaceForAWholeMerge() {
    freeBytes = 2L << 30;
    addFile(0, CompactionPlanner.LEVEL_COUNT - 1, 4L << 30);
    addFile(0, CompactionPlanner.LEVEL_COUNT - 2, 4L << 30);
    List<TableFile> largeRuns = listRuns(0);

    for (int flush = 0; flush < 10 * CompactionPlanner.SPLIT_FILE_COUNT; flush++) {
      addFile(0, 0, FLUSH_BYTES);
      runDueMerges();
    }

    assertThat(files).containsAll(largeRuns).noneMatch(file -> file.level() == 0);
  }

  @Test
  void freesTheRecentLevelsOfALeveledStore() {
    for (int level = 1; level < 7; level++) {
      addFile(0, level, 1L << (4 * level));
    }
    for (int flush = 0; flush < CompactionPlanner.SPLIT_FILE_COUNT; flush++) {
      addFile(0, 0, GROUP_COUNT);
    }

    runDueMerges();

    assertThat(listRuns(0).stream().map(TableFile::level)).containsExactlyInAnyOrder(4, 5, 6);
  }

  private void runDueMerges() {
    Optional<Merge> merge;
    while ((merge = new CompactionPlanner(files, freeBytes).planBackgroundMerge()).isPresent()) {
      applyMerge(merge.get());
    }
  }

  private void applyMerge(Merge merge) {
    files.removeAll(merge.inputs());
    Map<Integer, Long> outputBytes = new HashMap<>();
    for (TableFile input : merge.inputs()) {
      assertThat(input.level()).isLessThanOrEqualTo(merge.outputLevel());
      for (int group = 0; group < GROUP_COUNT; group++) {
        if (input.level() == 0 || Keys.decodeGroupId(input.firstKey()) == group) {
          outputBytes.merge(
              group, input.byteCount() / (input.level() == 0 ? GROUP_COUNT : 1), Long::sum);
        }
      }
    }
    outputBytes.forEach(
        (group, byteCount) -> {
          assertThat(listRuns(group))
              .as("runs that RocksDB would add to the merge")
              .noneMatch(run -> run.level() <= merge.outputLevel());
          addFile(group, merge.outputLevel(), byteCount);
        });
  }

  private void addFile(int group, int level, long byteCount) {
    byte[] key = Keys.encodeRowPrefix(group, 0);
    writtenBytes += byteCount;
    files.add(new TableFile(writtenBytes + ".sst", level, byteCount, 0, key, key));
  }

  private List<TableFile> listRuns(int group) {
    return files.stream()
        .filter(file -> file.level() > 0 && Keys.decodeGroupId(file.firstKey()) == group)
        .toList();
  }
}
