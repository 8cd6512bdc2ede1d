package io.epochsync.client;

import java.util.Set;

/**
 * Ends the wait of the copies that are older than a removed copy of their patient. Such a copy
 * normally reaches that version, but a restore may have lost it. So the wait also ends when every
 * team has been pulled by a later request.
 */
final class OutdatedCopies {
  private final SyncContext context;

  /** The generation of the latest removal that has outdated a copy, or {@code MAX_VALUE}. */
  private long removalGeneration;

  OutdatedCopies(SyncContext context) {
    this.context = context;
    removalGeneration = context.generation;
  }

  /** Returns whether a removal has made a later request necessary since the last call. */
  boolean takePullRequest() {
    boolean isRequested = context.store.takeOutdatedCopyFlag();
    if (isRequested) {
      removalGeneration = context.generation;
    }
    return isRequested;
  }

  /** Shows the copies again if they were outdated before {@code pulledGeneration}. */
  void settleCopies(long pulledGeneration) {
    if (removalGeneration < pulledGeneration) {
      if (context.store.hasOutdatedCopies()) {
        Set<String> patients = context.store.runTransaction(context.store::clearMinVersions);
        context.notifyPatientsChanged(patients);
      }
      removalGeneration = Long.MAX_VALUE;
    }
  }
}
