package io.epochsync.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.store.Table;
import io.epochsync.storage.RocksStoreProvider;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows with a handwritten format are pinned by the archive that {@link ReleasedDataIT} opens. */
final class ReleasedRowsTest {
  /**
   * These name a paged map, have only rows of earlier releases, or are usually empty. Their values
   * are empty, fragments of a message, or records that {@link GoldenBytesTest} pins.
   */
  private static final Set<Table> OTHER_TABLES =
      EnumSet.of(
          Table.PATIENT_DIRECTORY,
          Table.USER_DIRECTORY,
          Table.REMOVAL,
          Table.PATIENT_HEADER,
          Table.DEVICE,
          Table.ADMISSION,
          Table.HELD_PATIENT,
          Table.PENDING_FENCE,
          Table.HANDOFF,
          Table.HANDOFF_ANNOUNCEMENT,
          Table.HANDOFF_PROGRESS,
          Table.EXPORT_PURGE,
          Table.RESTORE_END,
          Table.DEVICE_DIRECTORY,
          Table.REVOKED_DEVICE,
          Table.PENDING_FOLD,
          Table.INBOX_FRAGMENT,
          Table.SUSPENDED_USER,
          Table.OLD_DISKS,
          Table.PARTIAL_REVIEW);

  @ParameterizedTest
  @ValueSource(strings = {"level-5", "0.5.0"})
  void archiveOfEachSupportedLevelHasARowOfEveryTable(String release, @TempDir Path directory)
      throws Exception {
    ReleaseFixture.extractArchive(release, directory);
    Set<Table> missingTables = EnumSet.allOf(Table.class);
    for (int node = 0; node < ReleaseFixture.NODE_COUNT; node++) {
      try (var stores =
          RocksStoreProvider.open(directory.resolve("node-" + node + "/data/store"))) {
        for (int partition : stores.listGroups()) {
          var store = stores.openStore(partition);
          for (Table table : Table.values()) {
            store.scanPrefix(table.getPrefix(), (_, _) -> missingTables.remove(table));
          }
        }
      }
    }
    assertThat(missingTables).isSubsetOf(OTHER_TABLES);
  }
}
