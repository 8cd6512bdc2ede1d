package io.epochsync.core.page;

import io.epochsync.core.memory.Payload;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.StateSource;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.Team;
import org.jspecify.annotations.Nullable;

/**
 * The payload of the frame that holds the whole state of a patient copy. The stamp is a feed offset
 * below which the state includes every change.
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
    StateSource source = new StateSource(copy, getRequiredStamp());
    return new Job<>(
        Math.min(team.getFeed().getHeadOffset(), source.getEndOffset()),
        store -> {
          byte[] payload = source.readPayload(store);
          return payload == null ? null : Payload.wrap(payload);
        });
  }
}
