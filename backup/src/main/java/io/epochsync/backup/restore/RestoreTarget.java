package io.epochsync.backup.restore;

import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.RestoreBatch;
import java.io.IOException;

/** The cluster that a restore fills. Every call can be repeated. Thread-safe. */
public interface RestoreTarget {
  ClusterManifest readManifest() throws IOException;

  /** Returns the manifest after {@code step}. */
  ClusterManifest advanceRestore(ClusterManifest.Step step) throws IOException;

  void writeBatch(RestoreBatch batch) throws IOException;
}
