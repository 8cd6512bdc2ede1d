package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.ReviewStep;
import io.epochsync.core.message.MessageEncoder;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Persistent;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a review that is applied in parts, so that a release of any size needs the memory
 * of one part. It is the only command of the entry after the applied index.
 *
 * <p>Checkpoints and snapshots can fall between two parts, and then have the progress. No reader
 * sees that state, and no other entry is applied to it. Replicas need not agree on the parts. Owned
 * by the state thread.
 */
final class PartialReview extends Persistent {
  private static final RecordCodec<Progress> CODEC = RecordCodec.of(Progress.class);

  /** About the memory of a step's journal entry, audit event and export record, without data. */
  private static final int STEP_BYTES = 1 << 10;

  private final CachedStore store;
  private final long maxPartBytes;
  private @Nullable Progress progress;

  /**
   * The first {@code stepCount} steps of {@code review} are applied.
   *
   * @param startVersion the patient's version before them
   */
  record Progress(
      Command.DecidedReview review, long timeMillis, int stepCount, long startVersion) {}

  PartialReview(CachedStore store, long maxPartBytes) {
    this.store = store;
    this.maxPartBytes = maxPartBytes;
  }

  /** Returns the review of {@code entry} if it may be applied in parts, or null. */
  static Command.@Nullable DecidedReview findReview(@Nullable LogEntry entry) {
    return entry != null
            && entry.featureLevel() >= FeatureLevel.ROLLING_UPGRADES
            && entry.commands().size() == 1
            && entry.commands().getFirst() instanceof Command.DecidedReview review
        ? review
        : null;
  }

  void load(Store rows) {
    Table.PARTIAL_REVIEW.loadRows(rows, CODEC, row -> progress = row);
    if (progress != null) {
      store.setIncomplete(true);
      store.changes.getDigest().clearHistory();
    }
  }

  @Nullable Progress getProgress() {
    return progress;
  }

  void setProgress(@Nullable Progress newProgress) {
    if (progress != null || newProgress != null) {
      progress = newProgress;
      store.setIncomplete(progress != null);
      store.changes.markDirty(this);
    }
  }

  /** Returns the steps of {@code review} that come next, and fit one part. It can miss. */
  List<ReviewStep> selectSteps(PatientCopy home, Command.DecidedReview review) {
    int start = progress == null ? 0 : progress.stepCount;
    int end = start;
    for (long byteCount = 0; end < review.steps().size() && byteCount < maxPartBytes; end++) {
      long writeBytes = StoredReleases.countWriteBytes(home, review.steps().get(end));
      byteCount +=
          STEP_BYTES
              + writeBytes
              + home.getMirrors().size() * MessageEncoder.countUnsharedBytes(writeBytes);
    }
    return review.steps().subList(start, end);
  }

  @Override
  protected void captureRows(Checkpoint checkpoint) {
    if (progress == null) {
      checkpoint.deleteRow(Table.PARTIAL_REVIEW.getPrefix());
    } else {
      checkpoint.putRow(Table.PARTIAL_REVIEW.getPrefix(), CODEC, progress);
    }
  }
}
