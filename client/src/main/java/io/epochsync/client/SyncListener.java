package io.epochsync.client;

import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Upload;
import io.epochsync.client.wire.Problem;
import io.epochsync.protocol.Event;
import java.util.Set;

/**
 * Receives what a client has done, after it is durable. Calls come in order from one thread. They
 * may call the client and wait for its futures. That of {@link SyncClient#sync} follows the sync's
 * notifications, so a listener that waits for it waits until its timeout.
 */
public interface SyncListener {
  /** The views of these patients may have changed, appeared or disappeared. */
  default void onPatientsChanged(Set<String> patients) {}

  /**
   * A page was applied.
   *
   * @param eventCount the events applied since the team was last current
   * @param isCurrent whether the server had nothing more to send
   */
  default void onProgress(String team, long eventCount, boolean isCurrent) {}

  /** A removal or a resync was applied. The event names its reason. */
  default void onNotice(String team, Event notice) {}

  /** A write was applied, held or rejected. */
  default void onWriteResolved(LocalWrite write) {}

  /**
   * A page did not continue the stored data. The client downloads the team again.
   *
   * @param patient a hash of the ID if a restore has lost a removal that was saved on a full disk
   */
  default void onGap(String team, String patient, String detail) {}

  /**
   * The server has {@code storedBytes} of an attachment, which is all of it at its size, or its
   * {@link Upload#failure} is new.
   */
  default void onUploadProgress(Upload upload, int storedBytes) {}

  /** {@link SyncClient#getReferenceData} returns a new version. */
  default void onReferenceDataChanged(String name, long version) {}

  /** A request or the storage failed. The client retries for as long as it is syncing. */
  default void onProblem(Problem problem) {}
}
