package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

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
      GatedResponse.HeldWrite held = (GatedResponse.HeldWrite) response;
      checkReview(checkers.writes().getTrace(held.summary().key()), held);
      fence.addPatientData(patient, held.operations());
      fence.addPatientData(patient, held.review().current());
    }
    return fence;
  }

  private void checkReview(WriteTrace write, GatedResponse.HeldWrite held) {
    checkers.statistics().countEvent("reviews of held writes");
    HeldReview review = held.review();
    Violations violations = checkers.violations();
    Set<String> purgedRecords = checkers.access().getPurgedRecords(patient);
    violations.require(
        held.operations()
            .excludeRecords(purgedRecords)
            .equals(write.mutation.operations().excludeRecords(purgedRecords)),
        "I6: a held write differs from its mutation",
        write,
        this);
    Set<MutationResult.Conflict> conflicts =
        checkers
            .writes()
            .getHistory(patient)
            .findConflicts(
                held.operations().decode(),
                review.version(),
                revision -> revision.version() > write.getReleaseBaseVersion(),
                true);
    violations.require(
        conflicts.equals(Set.copyOf(review.conflicts())),
        "I13: a held write shows the wrong conflicts",
        write,
        review,
        conflicts);
    var records = checkers.writes().computeRecords(patient, review.version());
    Map<String, Map<String, String>> expected = new TreeMap<>();
    for (Operation operation : held.operations().decode()) {
      Map<String, String> fields = records.get(operation.record());
      if (fields != null) {
        if (operation.kind() != Operation.Kind.DELETE) {
          fields.keySet().retainAll(RecordModel.listFields(operation).keySet());
        }
        expected.put(operation.record(), fields);
      }
    }
    PatientModel shown = new PatientModel(review.version());
    shown.applyOperations(review.current());
    violations.require(
        shown.getRecords().equals(expected),
        "I13: a held write shows the wrong current values",
        write,
        shown.getRecords(),
        expected);
  }

  @Override
  public void checkRefusal(ApiException refusal) {}

  @Override
  public String toString() {
    return "read of " + patient + " at " + requestTime + " us";
  }
}
