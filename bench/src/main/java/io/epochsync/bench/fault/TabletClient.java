package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.ShownPatient;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A client library with a store of its own. Owned by one thread. */
interface TabletClient extends AutoCloseable {
  /** A queued write, and the version of the view that it is based on. */
  record QueuedWrite(String key, long baseVersion) {}

  /** What the client shows after a sync, and the first result of its latest write. */
  record SyncResult(List<ShownPatient> patients, @Nullable Outcome outcome) {}

  /** Queues a write of text fields to the chart of a visible patient. */
  QueuedWrite writeChart(String patient, Map<String, String> fields, boolean holdOnConflict);

  /** Returns null if the sync failed and must be repeated. Throws if the client found a gap. */
  @Nullable SyncResult runSync();

  @Override
  void close();
}
