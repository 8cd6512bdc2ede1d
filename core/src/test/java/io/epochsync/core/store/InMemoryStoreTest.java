package io.epochsync.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InMemoryStoreTest extends StoreContract {
  private final InMemoryStoreProvider disk = new InMemoryStoreProvider();
  private final Random random = new Random(1);

  @Override
  protected StoreProvider openProvider() {
    return disk;
  }

  @Override
  protected void crashProvider() {
    disk.simulatePowerLoss(random);
  }

  @Override
  protected boolean isOnDisk(String value) {
    List<String> values = new ArrayList<>();
    disk.scanDisk(bytes -> values.add(decode(bytes)));
    return values.contains(value);
  }

  @Test
  void powerLossCanDropAnySuffixOfACopy() {
    writeRows(store, "a", "1");
    writeRows(store, "b", "2");
    Set<String> outcomes = new HashSet<>();
    for (int attempt = 0; attempt < 50; attempt++) {
      InMemoryStoreProvider copy = disk.copy();
      copy.simulatePowerLoss(random);
      outcomes.add(readRows(copy.openStore(1)).toString());
    }
    assertThat(outcomes).containsExactlyInAnyOrder("{}", "{a=1}", "{a=1, b=2}");
    assertThat(readRows(store)).hasSize(2);
  }

  @Test
  void powerLossKeepsTheRowsWithWhichACopyWasOpened() {
    writeRows(store, "a", "1");
    Set<String> outcomes = new HashSet<>();
    for (int attempt = 0; attempt < 50; attempt++) {
      InMemoryStoreProvider copy = disk.copy();
      writeRows(copy.openStore(1), "b", "2");
      copy.openStore(1);
      copy.simulatePowerLoss(random);
      outcomes.add(readRows(copy.openStore(1)).toString());
    }
    assertThat(outcomes).containsExactlyInAnyOrder("{a=1}", "{a=1, b=2}");
  }

  @Test
  void wipeRemovesSyncedRows() {
    writeRows(store, "a", "1");
    store.sync();
    disk.wipe();
    assertThat(readRows(disk.openStore(1))).isEmpty();
  }
}
