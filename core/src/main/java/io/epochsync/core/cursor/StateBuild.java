package io.epochsync.core.cursor;

import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.FrameCodec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The current records of a patient copy, converted by {@code converter}. The stamp is the feed head
 * at which they were read.
 *
 * @param resumeOffset the reader's feed continues here, so the records must include every earlier
 *     change, but need not include later ones
 */
record StateBuild<T>(
    Object getKey,
    Team team,
    PatientCopy copy,
    long resumeOffset,
    Function<PatientImage, T> converter)
    implements SharedBuild<T> {
  private record ImageKey(PatientCopy copy) {}

  /** Returns the build of the payload of the frame that holds the whole state. */
  static SharedBuild<byte[]> ofFrame(Team team, PatientCopy copy, long resumeOffset) {
    String patient = copy.getPatient();
    return new StateBuild<>(
        copy,
        team,
        copy,
        resumeOffset,
        image ->
            FrameCodec.encodeState(
                    new Event.State(
                        patient,
                        image.getVersion(),
                        true,
                        true,
                        image.getVersion(),
                        image.getRecords().encodeAll()))
                .payload());
  }

  /** Returns the build of the image from which chunks are cut. Nothing may modify it. */
  static SharedBuild<PatientImage> ofImage(Team team, PatientCopy copy, long resumeOffset) {
    return new StateBuild<>(new ImageKey(copy), team, copy, resumeOffset, image -> image);
  }

  @Override
  public long getRequiredStamp() {
    return Math.max(copy.getPurgeEndOffset(), Math.min(resumeOffset, copy.getChangeEndOffset()));
  }

  @Override
  public boolean isShortLived() {
    return false;
  }

  @Override
  public Job<T> createJob(@Nullable Stamped<T> outdated) {
    ContentSnapshot snapshot = copy.createSnapshot();
    return new Job<>(
        team.getFeed().getHeadOffset(),
        store -> {
          PatientImage image = snapshot.loadImage(store, PatientImage.Scope.RECORDS);
          return image == null ? null : converter.apply(image);
        });
  }
}
