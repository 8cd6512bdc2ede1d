package io.epochsync.core.team;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The devices that hold a copy of one team. For each it keeps the access epoch up to which the
 * device holds no removed data, and the time of its last pull. Owned by the state thread.
 */
public final class DeviceRegistry extends Persistent {
  /** A pull that confirms nothing new is recorded only after this time. */
  private static final long SYNC_TIME_RESOLUTION_MILLIS = 300_000;

  private static final RecordCodec<DeviceSync> CODEC = RecordCodec.of(DeviceSync.class);

  private final String team;
  private final ChangeTracker changes;
  private final Map<Author, DeviceSync> devices = new HashMap<>();

  /** The devices that were told to remove the team and have not pulled it since. */
  private final Map<Author, DeviceSync> formerDevices = new HashMap<>();

  private final Set<Author> changedDevices = new HashSet<>();

  DeviceRegistry(String team, ChangeTracker changes) {
    this.team = team;
    this.changes = changes;
  }

  static void loadRegistries(Store store, Function<String, DeviceRegistry> registries) {
    Table.DEVICE.loadRows(store, CODEC, sync -> registries.apply(sync.team()).indexSync(sync));
  }

  /** Returns the devices in no particular order. */
  public Collection<DeviceSync> getDevices() {
    return Collections.unmodifiableCollection(devices.values());
  }

  public boolean hasEverPulled(Author reader) {
    return devices.containsKey(reader) || formerDevices.containsKey(reader);
  }

  /** Returns whether {@code sync} differs enough from the registry to be worth a log entry. */
  public boolean isSignificant(DeviceSync sync) {
    DeviceSync known = devices.get(sync.reader());

    return known == null
        || computeEpoch(known, sync) > known.accessEpoch()
        || sync.timeMillis() - known.timeMillis() >= SYNC_TIME_RESOLUTION_MILLIS;
  }

  /** Replicas report pulls in any order, so neither the epoch nor the time goes back. */
  public void recordSync(DeviceSync sync) {
    DeviceSync known = devices.remove(sync.reader());
    formerDevices.remove(sync.reader());
    if (sync.kind() != DeviceSync.Kind.TEAM_REMOVED) {
      indexSync(
          known == null
              ? sync
              : new DeviceSync(
                  team,
                  known.reader(),
                  sync.kind(),
                  computeEpoch(known, sync),
                  Math.max(known.timeMillis(), sync.timeMillis())));
    }
    changedDevices.add(sync.reader());
    changes.markDirty(this);
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    for (Author reader : changedDevices) {
      byte[] key =
          Table.DEVICE
              .startKey()
              .writeString(team)
              .writeString(reader.user())
              .writeString(reader.device())
              .toByteArray();
      DeviceSync sync = (devices.containsKey(reader) ? devices : formerDevices).get(reader);
      if (sync == null) {
        checkpoint.deleteRow(key);
      } else {
        checkpoint.putRow(key, CODEC, sync);
      }
    }
    changedDevices.clear();
  }

  private void indexSync(DeviceSync sync) {
    (sync.kind() == DeviceSync.Kind.REMOVAL_SENT ? formerDevices : devices)
        .put(sync.reader(), sync);
  }

  /** A known device that starts again keeps its old copy until the first page arrives. */
  private static long computeEpoch(DeviceSync known, DeviceSync sync) {
    return sync.kind() == DeviceSync.Kind.CONFIRMED
        ? Math.max(known.accessEpoch(), sync.accessEpoch())
        : known.accessEpoch();
  }
}
