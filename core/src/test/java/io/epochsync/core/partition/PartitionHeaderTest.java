package io.epochsync.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.core.store.RowBatch;
import io.epochsync.core.store.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PartitionHeaderTest {
  /**
   * The format may not depend on {@link FeatureLevel#LATEST}, or a node could not be rolled back.
   */
  @ParameterizedTest
  @CsvSource({"1, 5", "4, 5", "5, 5", "6, 6"})
  void formatHasTheLevelOfTheAppliedEntriesAndAtLeastThatOfTheMigration(
      int appliedLevel, byte expectedFormat) {
    InMemoryStore store = new InMemoryStore();
    RowBatch batch = new RowBatch();

    new PartitionHeader(appliedLevel, 1, 0, 0, 0).write(batch);

    store.write(batch);
    assertThat(store.get(Table.PARTITION.getPrefix())).startsWith(expectedFormat);
  }
}
