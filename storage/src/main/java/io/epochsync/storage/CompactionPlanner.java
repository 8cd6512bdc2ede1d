package io.epochsync.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Chooses tiered compactions, separately for each key range. journal/compaction.md compares them
 * with RocksDB's own.
 *
 * <p>A <em>run</em> is the files of one range in one level, and newer runs are in lower levels.
 * Level-0 files span all ranges, and are split into a free <em>recent</em> level. When none is
 * free, each range merges its recent runs with those older ones that are not much larger. A range
 * is merged whole when it has grown by a fraction of its oldest run, which bounds its garbage.
 */
final class CompactionPlanner {
  static final int LEVEL_COUNT = 16;
  static final int SPLIT_FILE_COUNT = 8;
  static final int LAST_RECENT_LEVEL = 4;

  private static final int LAST_LEVEL = LEVEL_COUNT - 1;
  private static final double MAX_SIZE_RATIO = 1.5;
  private static final double MIN_GROWTH_FRACTION = 1.0 / 3;

  /** The free space that an optional merge leaves to the write-ahead log and to flushes. */
  private static final long RESERVED_BYTES = 512L << 20;

  private final List<TableFile> files;
  private final long freeBytes;

  /** A compaction. RocksDB adds the files that overlap {@code inputs} down to the output level. */
  record Merge(List<TableFile> inputs, int outputLevel) {}

  CompactionPlanner(List<TableFile> files, long freeBytes) {
    this.files = files;
    this.freeBytes = freeBytes;
  }

  /** Returns the most urgent compaction that is due. */
  Optional<Merge> planBackgroundMerge() {
    int levelZeroCount = listLevelZero().size();
    boolean hasFreeLevel = findNewestLevel() > 1;
    if (hasFreeLevel && levelZeroCount >= SPLIT_FILE_COUNT) {
      return planSplit();
    }
    // The splits of a sweep leave level 0 short, so its ranges are not merged twice.
    boolean needsFreeLevel = !hasFreeLevel && levelZeroCount >= SPLIT_FILE_COUNT / 2;
    // The range that has grown most releases the most garbage for each byte that is written.
    return listRanges().stream()
        .filter(
            runs -> needsFreeLevel ? runs.firstKey() <= LAST_RECENT_LEVEL : isWholeMergeDue(runs))
        .max(Comparator.comparingDouble(CompactionPlanner::computeGrowth))
        .map(
            runs ->
                isWholeMergeDue(runs)
                    ? new Merge(joinRuns(runs), LAST_LEVEL)
                    : planRecentMerge(runs));
  }

  /** Returns the compaction that empties level 0. */
  Optional<Merge> planSplit() {
    return createMerge(listLevelZero(), Math.clamp(findNewestLevel() - 1, 1, LAST_RECENT_LEVEL));
  }

  /** Returns the compaction that leaves, below level 0, one version of the keys with a prefix. */
  Optional<Merge> planErasure(byte[] prefix) {
    return createMerge(
        files.stream().filter(file -> file.level() > 0 && file.overlapsPrefix(prefix)).toList(),
        LAST_LEVEL);
  }

  /** Returns whether {@code merge} does the work of {@link #planErasure}. */
  boolean isErasure(Merge merge, byte[] prefix) {
    return merge.outputLevel == LAST_LEVEL
        && planErasure(prefix)
            .filter(erasure -> merge.inputs.containsAll(erasure.inputs))
            .isPresent();
  }

  private boolean isWholeMergeDue(NavigableMap<Integer, List<TableFile>> runs) {
    return computeGrowth(runs) > 1 && hasSpaceFor(sumBytes(joinRuns(runs)));
  }

  private boolean hasSpaceFor(long outputBytes) {
    return outputBytes <= freeBytes - RESERVED_BYTES;
  }

  private Merge planRecentMerge(NavigableMap<Integer, List<TableFile>> runs) {
    List<TableFile> inputs = joinRuns(runs.headMap(LAST_RECENT_LEVEL, true));
    for (var older : runs.tailMap(LAST_RECENT_LEVEL, false).entrySet()) {
      int outputLevel = older.getKey() - 1;
      long inputBytes = sumBytes(inputs);
      long olderBytes = sumBytes(older.getValue());
      if (outputLevel > LAST_RECENT_LEVEL
          && (olderBytes > MAX_SIZE_RATIO * inputBytes || !hasSpaceFor(inputBytes + olderBytes))) {
        return new Merge(inputs, outputLevel);
      }
      inputs.addAll(older.getValue());
    }
    return new Merge(inputs, LAST_LEVEL);
  }

  /**
   * Returns the size of a range's newer runs, as a multiple of the size at which it is merged
   * whole. That size is up to twice the minimum, so that equal ranges are not merged together.
   */
  private static double computeGrowth(NavigableMap<Integer, List<TableFile>> runs) {
    List<TableFile> oldest = runs.lastEntry().getValue();
    int groupId = Keys.decodeGroupId(oldest.getFirst().firstKey());
    double spread = (double) (Integer.reverse(groupId) >>> 1) / Integer.MAX_VALUE;
    return sumBytes(joinRuns(runs.headMap(runs.lastKey(), false)))
        / (MIN_GROWTH_FRACTION * (1 + spread) * sumBytes(oldest));
  }

  /** Returns the runs of each range by level. */
  private Collection<NavigableMap<Integer, List<TableFile>>> listRanges() {
    Map<byte[], NavigableMap<Integer, List<TableFile>>> ranges =
        new TreeMap<>(Arrays::compareUnsigned);
    for (TableFile file : files) {
      if (file.level() > 0) {
        ranges
            .computeIfAbsent(file.getRangePrefix(), _ -> new TreeMap<>())
            .computeIfAbsent(file.level(), _ -> new ArrayList<>())
            .add(file);
      }
    }
    return ranges.values();
  }

  private List<TableFile> listLevelZero() {
    return files.stream().filter(file -> file.level() == 0).toList();
  }

  /** Returns the lowest level after 0 that has a file. */
  private int findNewestLevel() {
    return files.stream()
        .mapToInt(TableFile::level)
        .filter(level -> level > 0)
        .min()
        .orElse(LEVEL_COUNT);
  }

  private static Optional<Merge> createMerge(List<TableFile> inputs, int outputLevel) {
    return inputs.isEmpty() ? Optional.empty() : Optional.of(new Merge(inputs, outputLevel));
  }

  private static List<TableFile> joinRuns(Map<Integer, List<TableFile>> runs) {
    List<TableFile> joined = new ArrayList<>();
    runs.values().forEach(joined::addAll);
    return joined;
  }

  private static long sumBytes(List<TableFile> run) {
    return run.stream().mapToLong(TableFile::byteCount).sum();
  }
}
