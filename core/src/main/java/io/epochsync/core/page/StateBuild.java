package io.epochsync.core.page;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.ContentSnapshot;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.patient.StoredRecords;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.FrameCodec;
import org.jspecify.annotations.Nullable;

/**
 * The payload of the frame that holds the whole state of a patient copy. The stamp is a feed offset
 * below which the state includes every change. If the stored image is recent enough, its records
 * are the frame's. Otherwise the journal is applied to it.
 *
 * @param resumeOffset the reader's feed continues here, so the records must include every earlier
 *     change, but need not include later ones
 */
record StateBuild(Team team, PatientCopy copy, long resumeOffset, boolean isForResync)
    implements SharedBuild<Payload> {
  @Override
  public Object getKey() {
    return copy.getIdentity();
  }

  @Override
  public long getRequiredStamp() {
    return copy.getRequiredStateOffset(resumeOffset);
  }

  @Override
  public Retention getRetention() {
    return isForResync ? Retention.SPARE : Retention.LONG;
  }

  @Override
  public Job<Payload> createJob(@Nullable Stamped<Payload> outdated) {
    ContentSnapshot snapshot = copy.createSnapshot();
    long headOffset = team.getFeed().getHeadOffset();
    long imageEndOffset = Math.min(headOffset, copy.getImageEndOffset());
    if (imageEndOffset < getRequiredStamp()) {
      return new Job<>(headOffset, store -> buildPayload(snapshot, store));
    }
    long imageVersion = copy.getImageVersion();
    return new Job<>(
        imageEndOffset,
        store -> {
          StoredRecords records = snapshot.readStoredRecords(store, imageVersion);
          return records == null
              ? buildPayload(snapshot, store)
              : Payload.wrap(
                  FrameCodec.encodeWholeState(
                          copy.getPatient(), records.version(), records.section())
                      .payload());
        });
  }

  private @Nullable Payload buildPayload(ContentSnapshot snapshot, Store store) {
    return snapshot.readImage(store, PatientImage.Scope.RECORDS, this::encodePayload);
  }

  private Payload encodePayload(PatientImage image) {
    return Payload.wrap(
        FrameCodec.encodeState(
                Event.State.ofWhole(
                    copy.getPatient(), image.getVersion(), image.getRecords().encodeAll()))
            .payload());
  }
}
