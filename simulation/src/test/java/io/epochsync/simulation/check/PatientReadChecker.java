package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Event;

/** Checks an administrator's read of a patient or of one of its held writes. */
record PatientReadChecker(Checkers checkers, String patient, long requestTime)
    implements ResponseChecker {
  @Override
  public FenceChecker checkResponse(GatedResponse response) {
    FenceChecker fence = new FenceChecker(checkers, this);
    if (response instanceof GatedResponse.Patient state) {
      long version = state.version();
      new ContentChecker(checkers, this)
          .checkState(new Event.State(patient, version, true, true, version, state.records()));
      checkers
          .violations()
          .require(
              version >= checkers.writes().getVersionAcknowledgedBefore(patient, requestTime),
              "I3: a read lacks an acknowledged write",
              this);
      fence.addPatientData(patient, state.records());
    } else {
      fence.addPatientData(patient, ((GatedResponse.HeldWrite) response).operations());
    }
    return fence;
  }

  @Override
  public void checkRefusal(ApiException refusal) {}

  @Override
  public String toString() {
    return "read of " + patient + " at " + requestTime + " us";
  }
}
