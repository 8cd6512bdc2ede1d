package io.epochsync.storage;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.SstPartitionerFixedPrefixFactory;

/**
 * The RocksDB options; journal/storage-engine.md has the measurements behind them. Memory is at
 * most three memtables and the block cache, which also holds the indexes and filters.
 */
final class Tuning implements AutoCloseable {
  private static final long MIB = 1 << 20;
  static final long MEMTABLE_BYTES = 64 * MIB;

  private final Cache blockCache =
      new LRUCache(
          128 * MIB,
          /* numShardBits= */ 3,
          /* strictCapacityLimit= */ false,
          /* highPriPoolRatio= */ 0.95);
  private final SstPartitionerFixedPrefixFactory filePartitioner =
      new SstPartitionerFixedPrefixFactory(Keys.GROUP_KEY_LENGTH);
  private final BloomFilter filter = new BloomFilter(10);
  private final CompactionThrottle throttle = new CompactionThrottle();
  private final Options options = new Options();

  Tuning() {
    options.setCreateIfMissing(true);
    options.setAvoidFlushDuringShutdown(true);
    options.setAllowFAllocate(false);
    options.setInfoLogLevel(InfoLogLevel.WARN_LEVEL).setMaxLogFileSize(MIB).setKeepLogFileNum(2);
    options.setStatsDumpPeriodSec(0).setStatsPersistPeriodSec(0);

    options
        .setMaxBackgroundJobs(2)
        .setMaxFileOpeningThreads(2)
        .setMaxOpenFiles(RocksStoreProvider.getOpenFileLimit());
    // Steady writeback, so that an fsync of the Raft log does not wait behind a whole table file.
    options.setBytesPerSync(MIB);
    options.setRateLimiter(throttle.getLimiter());

    // Large values arrive compressed. Blob files mix groups, so erasing one would rewrite them all.
    options.setCompressionType(CompressionType.NO_COMPRESSION);
    options.setWriteBufferSize(MEMTABLE_BYTES).setMaxWriteBufferNumber(3);
    // After each deletion of a range, the next read sorts all those of the memtable.
    options.setMemtableMaxRangeDeletions(8_192);
    // The Compactor starts all compactions, and delays writes if they fall behind.
    options.setDisableAutoCompactions(true).setNumLevels(CompactionPlanner.LEVEL_COUNT);
    options.setLevelCompactionDynamicLevelBytes(false);
    // Below level 0, a file holds one key range, so merging a range rewrites no neighbor.
    options.setSstPartitionerFactory(filePartitioner);
    // Without filters, reading a patient costs one block of every level-0 file.
    options.useCappedPrefixExtractor(Keys.FILTER_PREFIX_LENGTH);
    options.setMemtablePrefixBloomSizeRatio(0.01);
    // Nearly every read finds its row, so filters in the oldest run would exclude nothing.
    options.setOptimizeFiltersForHits(true);
    options.setTableFormatConfig(
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setFilterPolicy(filter)
            .setBlockSize(8 * 1024)
            .setIndexType(IndexType.kBinarySearchWithFirstKey)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinL0FilterAndIndexBlocksInCache(true));
  }

  Options getOptions() {
    return options;
  }

  CompactionThrottle getThrottle() {
    return throttle;
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    throttle.close();
    blockCache.close();
    filePartitioner.close();
  }
}
