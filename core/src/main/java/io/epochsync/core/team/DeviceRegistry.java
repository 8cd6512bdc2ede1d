package io.epochsync.core.team;

import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stores that have pulled one team. For each it keeps the access epoch up to which the store
 * holds no removed data, and the time of its last pull. Every method can miss; see {@link
 * PagedMap}. Owned by the state thread.
 */
public final class DeviceRegistry {
  /** A pull that confirms nothing new is recorded only after this time. */
  private static final long SYNC_TIME_RESOLUTION_MILLIS = 240_000;

  /** The further stores of a device share one row, so that a device cannot fill the registry. */
  private static final int MAX_STORES_PER_DEVICE = 256;

  /** The first rows, in order of user, stand for all of a larger team. */
  private static final int MAX_SAMPLED_STORES = 1_000;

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
   * Returns the last syncs after {@code position}, in order of user, device and store. It includes
   * the stores that have removed the team.
   */
  public Stream<DeviceSync> streamDevicesAfter(String position) {
    return devices.streamValuesAfter(position).map(RowValue::getRow);
  }

  /** As {@link #streamDevicesAfter}, for the stores of {@code user}. */
  public Stream<DeviceSync> streamUserStores(String user) {
    return streamDevicesAfter(user).takeWhile(sync -> sync.reader().user().equals(user));
  }

  /** Returns the ascending times of the last pulls of the stores that have a copy. */
  long[] sampleSyncTimesMillis() {
    return streamDevicesAfter("")
        .limit(MAX_SAMPLED_STORES)
        .filter(DeviceSync::hasCopy)
        .mapToLong(DeviceSync::timeMillis)
        .sorted()
        .toArray();
  }

  /** Returns whether {@code sync} differs enough from the registry to be worth a log entry. */
  public boolean isSignificant(DeviceSync sync) {
    DeviceSync known = findStoreWithCopy(limitStores(sync));
    return known == null
        || computeEpoch(known, sync) > known.accessEpoch()
        || !selectUploadHashes(known, sync).equals(known.uploadHashes())
        || sync.timeMillis() - known.timeMillis() >= SYNC_TIME_RESOLUTION_MILLIS
        || (sync.hasCaughtUp() && !known.hasCaughtUp())
        || !Objects.equals(known.client(), sync.client());
  }

  /** Looks up every row that {@link #recordSync} reads. */
  public boolean loadRows(DeviceSync sync) {
    devices.find(DeviceSync.formatDevicePosition(sync.reader()));
    return isSignificant(sync);
  }

  /** Adds a row of a backup. Its store has confirmed no removal of the new history. */
  public void restoreRow(DeviceSync row) {
    devices.put(
        createValue(
            new DeviceSync(
                team,
                row.reader(),
                row.kind(),
                0,
                row.timeMillis(),
                row.store(),
                row.client(),
                row.uploadHashes(),
                null)));
  }

  /**
   * Returns the changed rows, and a deleted one with the kind {@code TEAM_REMOVED}. Replicas report
   * pulls in any order, so neither the epoch nor the time goes back.
   */
  public List<DeviceSync> recordSync(DeviceSync reported, int featureLevel) {
    DeviceSync sync = limitStores(reported);
    if (sync.kind() == DeviceSync.Kind.REMOVAL_CONFIRMED && !mayHaveData(sync)) {
      // Any user can send such a pull for any team.
      return List.of();
    }
    // A store that arrives with a cursor has pulled before, when its client sent no store ID.
    // From feature level 4 on, that row stays, because other stores of the device can share it.
    boolean isUpgraded =
        featureLevel < FeatureLevel.ATOMIC_CALLS
            && sync.store() != null
            && sync.kind() != DeviceSync.Kind.STARTED
            && devices.find(sync.formatPosition()) == null;
    List<DeviceSync> changedRows = new ArrayList<>(1);
    String devicePosition = DeviceSync.formatDevicePosition(sync.reader());
    if ((isUpgraded || sync.kind() == DeviceSync.Kind.TEAM_REMOVED)
        && devices.find(devicePosition) != null) {
      devices.remove(devicePosition);
      changedRows.add(
          new DeviceSync(
              team, sync.reader(), DeviceSync.Kind.TEAM_REMOVED, 0, sync.timeMillis(), null, null));
    }
    if (sync.kind() != DeviceSync.Kind.TEAM_REMOVED) {
      DeviceSync known = findStoreWithCopy(sync);
      DeviceSync row =
          known == null
              ? sync
              : new DeviceSync(
                  team,
                  known.reader(),
                  sync.kind(),
                  computeEpoch(known, sync),
                  Math.max(known.timeMillis(), sync.timeMillis()),
                  known.store(),
                  sync.client(),
                  selectUploadHashes(known, sync),
                  (sync.timeMillis() >= known.timeMillis() ? sync : known).missingChangeCount());
      devices.put(createValue(row));
      changedRows.add(row);
    }
    return changedRows;
  }

  /** Returns whether the store of {@code sync} has confirmed the team's removal after that pull. */
  boolean hasErasedSince(DeviceSync sync) {
    RowValue<DeviceSync> value = devices.find(sync.formatPosition());
    return value != null
        && value.getRow().kind() == DeviceSync.Kind.REMOVAL_CONFIRMED
        && value.getRow().timeMillis() > sync.timeMillis();
  }

  private DeviceSync limitStores(DeviceSync sync) {
    return sync.store() == null
            || devices.find(sync.formatPosition()) != null
            || streamStores(sync.reader()).count() < MAX_STORES_PER_DEVICE
        ? sync
        : sync.withoutStore();
  }

  private Stream<DeviceSync> streamStores(Author device) {
    return streamDevicesAfter(DeviceSync.formatDevicePosition(device))
        .takeWhile(sync -> sync.reader().equals(device));
  }

  private @Nullable DeviceSync findStoreWithCopy(DeviceSync sync) {
    RowValue<DeviceSync> value = devices.find(sync.formatPosition());
    return value != null && value.getRow().hasCopy() ? value.getRow() : null;
  }

  private boolean mayHaveData(DeviceSync sync) {
    RowValue<DeviceSync> value = devices.find(sync.formatPosition());
    return value != null && (value.getRow().hasCopy() || !value.getRow().uploadHashes().isEmpty());
  }

  /** The hashes limit what a pull has confirmed, so they are those of the highest epoch. */
  private static List<Integer> selectUploadHashes(DeviceSync known, DeviceSync sync) {
    boolean isReplaced =
        sync.kind() == DeviceSync.Kind.REMOVAL_CONFIRMED
            || (sync.kind() == DeviceSync.Kind.CONFIRMED
                && sync.accessEpoch() >= known.accessEpoch());
    return isReplaced ? sync.uploadHashes() : known.uploadHashes();
  }

  private static RowValue<DeviceSync> createValue(DeviceSync sync) {
    return new RowValue<>(sync.formatPosition(), sync);
  }

  /** A known device that starts again keeps its old copy until the first page arrives. */
  private static long computeEpoch(DeviceSync known, DeviceSync sync) {
    return sync.kind() == DeviceSync.Kind.CONFIRMED
        ? Math.max(known.accessEpoch(), sync.accessEpoch())
        : known.accessEpoch();
  }
}
