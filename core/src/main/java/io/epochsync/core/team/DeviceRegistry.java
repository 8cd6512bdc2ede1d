package io.epochsync.core.team;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The devices that have pulled one team. For each it keeps the access epoch up to which the device
 * holds no removed data, and the time of its last pull. Every method can miss; see {@link
 * PagedMap}. Owned by the state thread.
 */
public final class DeviceRegistry {
  /** A pull that confirms nothing new is recorded only after this time. */
  private static final long SYNC_TIME_RESOLUTION_MILLIS = 300_000;

  private static final RecordCodec<DeviceSync> CODEC = RecordCodec.of(DeviceSync.class);

  private final String team;
  private final PagedMap<DeviceSync, RowValue<DeviceSync>> devices;

  DeviceRegistry(String team, CachedStore store) {
    this.team = team;
    devices =
        new PagedMap<>(store, Table.DEVICE, team, CODEC, DeviceRegistry::createValue, _ -> {});
  }

  static void loadRegistries(
      Store store, ChangeTracker changes, Function<String, DeviceRegistry> registries) {
    PagedMap.loadBoundaries(store, Table.DEVICE, team -> registries.apply(team).devices);
    Table.DEVICE.migrateRows(
        store,
        CODEC,
        changes,
        sync -> registries.apply(sync.team()).devices.add(createValue(sync)));
  }

  /**
   * Returns the last syncs of the devices after {@code reader}, or of all if it is null, in order
   * of user and device. It includes the devices that were told to remove the team.
   */
  public Stream<DeviceSync> streamDevicesAfter(@Nullable Author reader) {
    return devices.streamValuesAfter(reader == null ? "" : formatKey(reader)).map(RowValue::getRow);
  }

  public boolean hasEverPulled(Author reader) {
    return devices.find(formatKey(reader)) != null;
  }

  /** Returns whether {@code sync} differs enough from the registry to be worth a log entry. */
  public boolean isSignificant(DeviceSync sync) {
    DeviceSync known = findDeviceWithCopy(sync.reader());
    return known == null
        || computeEpoch(known, sync) > known.accessEpoch()
        || sync.timeMillis() - known.timeMillis() >= SYNC_TIME_RESOLUTION_MILLIS;
  }

  /** Replicas report pulls in any order, so neither the epoch nor the time goes back. */
  public void recordSync(DeviceSync sync) {
    if (sync.kind() != DeviceSync.Kind.TEAM_REMOVED) {
      DeviceSync known = findDeviceWithCopy(sync.reader());
      devices.put(
          createValue(
              known == null
                  ? sync
                  : new DeviceSync(
                      team,
                      known.reader(),
                      sync.kind(),
                      computeEpoch(known, sync),
                      Math.max(known.timeMillis(), sync.timeMillis()))));
    } else if (hasEverPulled(sync.reader())) {
      devices.remove(formatKey(sync.reader()));
    }
  }

  private @Nullable DeviceSync findDeviceWithCopy(Author reader) {
    RowValue<DeviceSync> value = devices.find(formatKey(reader));
    return value != null && value.getRow().hasCopy() ? value.getRow() : null;
  }

  private static RowValue<DeviceSync> createValue(DeviceSync sync) {
    return new RowValue<>(formatKey(sync.reader()), sync);
  }

  /** A space sorts before every character of an ID. */
  private static String formatKey(Author reader) {
    return reader.user() + " " + reader.device();
  }

  /** A known device that starts again keeps its old copy until the first page arrives. */
  private static long computeEpoch(DeviceSync known, DeviceSync sync) {
    return sync.kind() == DeviceSync.Kind.CONFIRMED
        ? Math.max(known.accessEpoch(), sync.accessEpoch())
        : known.accessEpoch();
  }
}
