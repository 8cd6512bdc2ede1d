package io.epochsync.cluster.data.fence;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The administrators and reviewers whom the user directory has reported as not suspended, since one
 * replica last applied the fence of their suspension. Owned by the event loop.
 */
public final class AdministratorCache {
  private static final int MAX_USER_COUNT = 256;

  private final SequencedMap<String, Entry> entriesByUser = new LinkedHashMap<>();

  /** Exists before its directory lookup starts, so an invalidation also discards a late result. */
  public static final class Entry {
    public boolean isAuthorized;
  }

  public Entry getOrCreateEntry(String user) {
    if (entriesByUser.size() == MAX_USER_COUNT && !entriesByUser.containsKey(user)) {
      entriesByUser.pollFirstEntry();
    }
    return entriesByUser.computeIfAbsent(user, _ -> new Entry());
  }

  public boolean isAuthorized(String user) {
    Entry entry = entriesByUser.get(user);
    return entry != null && entry.isAuthorized;
  }

  /** Returns whether {@code entry} has been neither invalidated nor evicted. */
  public boolean containsEntry(String user, Entry entry) {
    return entry.equals(entriesByUser.get(user));
  }

  void invalidateUser(String user) {
    entriesByUser.remove(user);
  }

  void invalidateAll() {
    entriesByUser.clear();
  }
}
