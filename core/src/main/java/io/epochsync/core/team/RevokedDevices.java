package io.epochsync.core.team;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The devices that are revoked for all users. Every partition has all of them, so the IDs are
 * interned and a replica needs only one reference for each. Owned by the state thread.
 */
public final class RevokedDevices {
  private static final RecordCodec<Row> CODEC = RecordCodec.of(Row.class);

  private final ChangeTracker changes;
  private final List<String> sortedDevices = new ArrayList<>();

  private record Row(String device) {}

  public RevokedDevices(ChangeTracker changes) {
    this.changes = changes;
  }

  public void load(Store store) {
    Table.REVOKED_DEVICE.loadRows(store, CODEC, row -> sortedDevices.add(row.device.intern()));
    Collections.sort(sortedDevices);
  }

  public boolean isEmpty() {
    return sortedDevices.isEmpty();
  }

  public boolean containsDevice(String device) {
    return Collections.binarySearch(sortedDevices, device) >= 0;
  }

  public void addDevice(String device) {
    int index = Collections.binarySearch(sortedDevices, device);
    if (index < 0) {
      sortedDevices.add(-index - 1, device.intern());
      changes.getDigest().add(index, sortedDevices.size());
      changes
          .getNextCheckpoint()
          .putRow(Table.REVOKED_DEVICE.createKey(device), CODEC, new Row(device));
    }
  }
}
