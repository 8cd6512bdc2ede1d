package io.epochsync.core.store;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The simulated store disk of one node. It outlives the node's process: {@link #close}, {@link
 * #simulatePowerLoss} and {@link #wipe} invalidate the open stores, and the restarted node calls
 * {@link #openStore} on the same provider. Deterministic and thread-safe.
 */
public final class InMemoryStoreProvider implements StoreProvider {
  private final Map<Integer, InMemoryStore> stores = new TreeMap<>();
  private volatile boolean isHung;

  /** Sets the result of {@link #isHung}. The stores keep working. */
  public void setHung(boolean isHung) {
    this.isHung = isHung;
  }

  @Override
  public boolean isHung() {
    return isHung;
  }

  @Override
  public synchronized InMemoryStore openStore(int groupId) {
    InMemoryStore store = stores.computeIfAbsent(groupId, _ -> new InMemoryStore());
    store.open();
    return store;
  }

  @Override
  public synchronized Set<Integer> listGroups() {
    return stores.keySet().stream()
        .filter(groupId -> stores.get(groupId).hasRows())
        .collect(Collectors.toSet());
  }

  @Override
  public synchronized void destroyStore(int groupId) {
    InMemoryStore store = stores.remove(groupId);
    if (store != null) {
      store.close();
    }
  }

  @Override
  public synchronized void close() {
    stores.values().forEach(InMemoryStore::close);
    stores.replaceAll((_, store) -> store.copy());
  }

  /** Drops a random suffix of each store's unsynced batches. Use it for a process crash too. */
  public synchronized void simulatePowerLoss(RandomGenerator random) {
    close();
    stores.values().forEach(store -> store.simulatePowerLoss(random));
  }

  /** Returns an independent copy of the disk, to restore an old disk later. */
  public synchronized InMemoryStoreProvider copy() {
    InMemoryStoreProvider copy = new InMemoryStoreProvider();
    stores.forEach((groupId, store) -> copy.stores.put(groupId, store.copy()));
    return copy;
  }

  /** Empties the disk. */
  public synchronized void wipe() {
    stores.values().forEach(InMemoryStore::close);
    stores.clear();
  }

  /** Visits every value on the disk: current ones, and old ones that are not erased. */
  public synchronized void scanDisk(Consumer<byte[]> visitor) {
    stores.values().forEach(store -> store.scanDisk(visitor));
  }
}
