package io.epochsync.server.files;

import io.epochsync.cluster.api.AttachmentService;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.patient.HeldWrite;
import io.epochsync.filestore.Tasks;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Deletes the attachments of purges, in the partitions that this node leads. A deletion can be
 * repeated, so only its end is recorded, and a new leader starts the unrecorded ones again. One
 * thread uses it.
 */
final class AttachmentEraser {
  private final Supplier<AttachmentService> service;
  private final AttachmentStore store;
  private final Duration delay;
  private volatile long overdueMillis;

  /**
   * The {@code delay} after a fence outlasts the uploads that have passed their check before it.
   */
  AttachmentEraser(Supplier<AttachmentService> service, AttachmentStore store, Duration delay) {
    this.service = service;
    this.store = store;
    this.delay = delay;
  }

  /** Returns the time since the first of the latest consecutive rounds that left a due purge. */
  long getOverdueMillis() {
    long sinceMillis = overdueMillis;
    return sinceMillis == 0 ? 0 : System.currentTimeMillis() - sinceMillis;
  }

  /** Throws {@link ApiException} while the cluster is unavailable or closed. */
  void runRound() throws IOException {
    String historyId = Tasks.awaitResult(service.get().readHistoryId());
    List<AttachmentService.Backlog> backlogs = Tasks.awaitResult(service.get().listBacklogs());
    boolean isComplete = backlogs.isEmpty();
    try {
      if (store.acquireDeletionPermit(historyId)) {
        deleteBacklogs(historyId, backlogs);
        isComplete = true;
      }
    } finally {
      if (isComplete || overdueMillis == 0) {
        overdueMillis = isComplete ? 0 : System.currentTimeMillis();
      }
    }
  }

  /** A purge whose files cannot be deleted delays the other partitions by one attempt only. */
  private void deleteBacklogs(String historyId, List<AttachmentService.Backlog> backlogs)
      throws IOException {
    IOException failure = null;
    for (AttachmentService.Backlog backlog : backlogs) {
      try {
        deleteBacklog(historyId, backlog);
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * Purges are listed by time, which a correction of the clock can order unlike their sequences.
   */
  private void deleteBacklog(String historyId, AttachmentService.Backlog backlog)
      throws IOException {
    long dueMillis = System.currentTimeMillis() - delay.toMillis();
    long endSequence = backlog.endSequence();
    long remainingCount = endSequence - backlog.startSequence();
    Purge last = null;
    while (remainingCount > 0) {
      List<Purge> purges = Tasks.awaitResult(service.get().listPurges(backlog.partition(), last));
      if (purges.isEmpty() || !historyId.equals(Tasks.awaitResult(service.get().readHistoryId()))) {
        return;
      }
      for (Purge purge : purges) {
        if (purge.sequence() >= backlog.startSequence()
            && purge.sequence() < backlog.endSequence()) {
          remainingCount--;
          if (purge.fencedAtMillis() > dueMillis) {
            endSequence = Math.min(endSequence, purge.sequence());
          } else if (HeldWrite.findPurgedKey(purge.records()) == null) {
            store.deleteAttachments(purge.patient(), purge.records());
          }
        }
      }
      last = purges.getLast();
    }
    if (endSequence > backlog.startSequence()) {
      Tasks.awaitResult(service.get().recordDeletion(backlog.partition(), endSequence));
    }
  }
}
