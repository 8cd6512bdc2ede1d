package io.epochsync.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.PartitionConfig;
import io.epochsync.core.partition.PartitionListener;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.StoreProvider;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.BuildCache;
import io.epochsync.storage.RocksStoreProvider;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Closing a {@link RocksStoreProvider} drops its unsynced batches, as SIGKILL does. */
final class StoreMigrationTest {
  private static final List<Integer> PARTITIONS = List.of(0, 1, 2, 3);

  @TempDir private Path directory;

  @Test
  void migrationThatIsKilledAfterEachPartitionEndsWithTheSameRows() throws Exception {
    List<Map<String, String>> expectedRows;
    try (var stores = RocksStoreProvider.open(extractStore("uninterrupted"))) {
      PARTITIONS.forEach(partition -> migratePartition(stores, partition));
      expectedRows = readPartitions(stores);
    }

    Path storeDirectory = extractStore("killed");
    for (int partition : PARTITIONS) {
      try (var stores = RocksStoreProvider.open(storeDirectory)) {
        List<Integer> remaining = PARTITIONS.subList(partition, PARTITIONS.size());
        assertThat(listUnmigratedPartitions(stores)).isEqualTo(remaining);
        migratePartition(stores, partition);
        stores.openStore(partition).sync();
        remaining.stream().skip(1).forEach(unsynced -> migratePartition(stores, unsynced));
      }
    }

    try (var stores = RocksStoreProvider.open(storeDirectory)) {
      assertThat(listUnmigratedPartitions(stores)).isEmpty();
      PARTITIONS.forEach(partition -> migratePartition(stores, partition));
      assertThat(readPartitions(stores)).isEqualTo(expectedRows);
    }
  }

  private Path extractStore(String name) throws Exception {
    ReleaseFixture.extractArchive("0.1.0", directory.resolve(name));
    return directory.resolve(name).resolve("node-2/data/store");
  }

  private static void migratePartition(StoreProvider stores, int partition) {
    Store store = stores.openStore(partition);
    Partition.load(
            new PartitionConfig(partition, PARTITIONS.size(), new Hashes(1)),
            store,
            new StateCaches(new NativeMemory(0), 0, 0, 0),
            createNoOp(BuildCache.class),
            createNoOp(PartitionListener.class))
        .captureCheckpoint()
        .write(store);
  }

  private static List<Integer> listUnmigratedPartitions(StoreProvider stores) {
    return PARTITIONS.stream()
        .filter(
            partition ->
                Stream.of(Table.PATIENT_HEADER, Table.PATIENT_DIRECTORY, Table.USER_DIRECTORY)
                    .anyMatch(table -> !readRows(stores, partition, table.getPrefix()).isEmpty()))
        .toList();
  }

  private static List<Map<String, String>> readPartitions(StoreProvider stores) {
    return PARTITIONS.stream().map(partition -> readRows(stores, partition, new byte[0])).toList();
  }

  private static Map<String, String> readRows(StoreProvider stores, int partition, byte[] prefix) {
    HexFormat hex = HexFormat.of();
    Map<String, String> rows = new TreeMap<>();
    stores
        .openStore(partition)
        .scanPrefix(prefix, (key, value) -> rows.put(hex.formatHex(key), hex.formatHex(value)));
    return rows;
  }

  private static <T> T createNoOp(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> null));
  }
}
