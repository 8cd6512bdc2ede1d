package io.epochsync.core.directory;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.RowValue;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;

/**
 * One partition's copy of the suspensions of all directories, which is read while a user's own
 * directory is down. Every method can miss; see {@link PagedMap}. Owned by the state thread.
 */
public final class SuspendedUsers {
  private static final RecordCodec<Row> CODEC = RecordCodec.of(Row.class);

  private final PagedMap<Row, RowValue<Row>> users;

  private record Row(String user) {}

  SuspendedUsers(CachedStore store) {
    users =
        new PagedMap<>(
            store, Table.SUSPENDED_USER, "", CODEC, SuspendedUsers::createValue, _ -> {});
  }

  void load(Store store) {
    PagedMap.loadBoundaries(store, Table.SUSPENDED_USER, _ -> users);
  }

  public boolean containsUser(String user) {
    return users.find(user) != null;
  }

  public void setSuspended(String user, boolean isSuspended) {
    if (isSuspended) {
      users.put(createValue(new Row(user)));
    } else if (containsUser(user)) {
      users.remove(user);
    }
  }

  private static RowValue<Row> createValue(Row row) {
    return new RowValue<>(row.user, row);
  }
}
