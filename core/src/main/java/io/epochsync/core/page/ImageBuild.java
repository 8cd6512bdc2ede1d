package io.epochsync.core.page;

import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.SharedBuild;
import org.jspecify.annotations.Nullable;

/**
 * The image from which the chunks of a large state are cut. Nothing may modify it.
 *
 * <p>The stamp is a patient version that the image has at least. A job can read newer changes from
 * the store, so only the version of an image, not the feed head at its creation, orders chunks.
 *
 * @param resumeOffset the reader's feed offset, which precedes every purge since the first chunk
 */
record ImageBuild(PatientCopy copy, long resumeOffset, Cursor.@Nullable PartialState previous)
    implements SharedBuild<PatientImage> {
  /** Identifies the stored pages that the image reads. A takeover replaces the copy's content. */
  private record Key(Object copyIdentity, long contentId, int pageGeneration) {}

  @Override
  public Object getKey() {
    return new Key(copy.getIdentity(), copy.getContentId(), copy.getPageGeneration());
  }

  @Override
  public long getRequiredStamp() {
    return previous == null || copy.getPurgeEndOffset() > resumeOffset
        ? copy.getVersion()
        : previous.readVersion();
  }

  @Override
  public Retention getRetention() {
    return Retention.LONG;
  }

  @Override
  public Job<PatientImage> createJob(@Nullable Stamped<PatientImage> outdated) {
    ContentSnapshot snapshot = copy.createSnapshot();
    return new Job<>(
        copy.getVersion(), store -> snapshot.loadImage(store, PatientImage.Scope.RECORDS));
  }
}
