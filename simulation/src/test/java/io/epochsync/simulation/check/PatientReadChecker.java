package io.epochsync.simulation.check;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.core.partition.HeldReview;
import io.epochsync.core.partition.ReleasePlan;
import io.epochsync.core.patient.ConflictFinder;
import io.epochsync.core.patient.OutdatedImageException;
import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operations;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks an administrator's read of a patient or of one of its held writes. */
record PatientReadChecker(Checkers checkers, String patient, long requestTime)
    implements ResponseChecker {
  @Override
  public FenceChecker checkResponse(GatedResponse response) {
    FenceChecker fence = new FenceChecker(checkers, this);
    if (response instanceof GatedResponse.Patient state) {
      long version = state.version();
      Operations records =
          Operations.encode(
              state.records().stream().flatMap(chunk -> chunk.decode().stream()).toList());
      new ContentChecker(checkers, this)
          .checkState(new Event.State(patient, version, true, true, version, records));
      checkers
          .violations()
          .require(
              version >= checkers.writes().getVersionAcknowledgedBefore(patient, requestTime),
              "I3: a read lacks an acknowledged write",
              this);
      fence.addPatientData(patient, records);
    } else {
      checkers
          .violations()
          .scheduler()
          .runAsWorker(() -> readReview((GatedResponse.HeldWrite) response, fence));
    }
    return fence;
  }

  /** As the server's encoder, this reads the store for a large review. */
  private void readReview(GatedResponse.HeldWrite held, FenceChecker fence) {
    ReleasePlan plan = held.review().plan();
    fence.addPatientData(patient, held.review().held().operations());
    try {
      checkReview(checkers.writes().getTrace(held.summary().key()), held);
      fence.addPatientData(patient, joinRecords(plan, ReleasePlan.RecordChange::current));
      fence.addPatientData(patient, joinRecords(plan, ReleasePlan.RecordChange::result));
      plan.getSteps().forEach(step -> fence.addPatientData(patient, plan.readOperations(step)));
    } catch (OutdatedImageException failure) {
      if (!plan.isLarge()) {
        throw failure;
      }
      checkers.statistics().countEvent("large reviews that a fold has ended");
    }
  }

  private void checkReview(WriteTrace write, GatedResponse.HeldWrite held) {
    checkers.statistics().countEvent("reviews of held writes");
    HeldReview review = held.review();
    Violations violations = checkers.violations();
    Set<String> purgedRecords = checkers.access().getPurgedRecords(patient);
    violations.require(
        review
            .held()
            .operations()
            .excludeRecords(purgedRecords)
            .equals(write.mutation.operations().excludeRecords(purgedRecords)),
        "I6: a held write differs from its mutation",
        write,
        this);
    ReleaseModel model = new ReleaseModel(checkers.writes(), patient, review.version());
    PatientModel expected = new PatientModel(0);
    expected.getRecords().putAll(checkers.writes().computeRecords(patient, review.version()));
    expected
        .getRecords()
        .keySet()
        .retainAll(review.plan().streamRecords().map(ReleasePlan.RecordChange::record).toList());
    checkRecords(
        joinRecords(review.plan(), ReleasePlan.RecordChange::current),
        expected,
        "I13: a review shows the wrong current values");
    for (ReleasePlan.Step step : review.plan().getSteps()) {
      Operations operations = review.plan().readOperations(step);
      Map<MutationResult.Conflict, Long> conflicts =
          model.applyWrite(checkers.writes().getTrace(step.getKey()), operations.decode());
      conflicts.replaceAll(
          (_, version) ->
              version > ReleaseModel.PLANNED_VERSION
                  ? version - ReleaseModel.PLANNED_VERSION + review.version()
                  : version);
      violations.require(
          conflicts.equals(
              step.conflicts().stream()
                  .collect(
                      Collectors.toMap(
                          ConflictFinder.Finding::conflict, ConflictFinder.Finding::version))),
          "I13: a held write shows the wrong conflicts",
          write,
          step,
          conflicts);
      expected.applyOperations(PatientModel.convertUpdatesToCreates(operations));
    }
    checkRecords(
        joinRecords(review.plan(), ReleasePlan.RecordChange::result),
        expected,
        "I13: a review shows the wrong result");
  }

  private static Operations joinRecords(
      ReleasePlan plan, Function<ReleasePlan.RecordChange, Operations> getCreation) {
    return Operations.encode(
        plan.streamRecords()
            .flatMap(change -> Stream.ofNullable(getCreation.apply(change)))
            .flatMap(creation -> creation.decode().stream())
            .toList());
  }

  private void checkRecords(Operations creations, PatientModel expected, String rule) {
    PatientModel shown = new PatientModel(0);
    shown.applyOperations(creations);
    checkers
        .violations()
        .require(
            shown.getRecords().equals(expected.getRecords()),
            rule,
            this,
            shown.getRecords(),
            expected.getRecords());
  }

  @Override
  public void checkRefusal(ApiException refusal) {}

  @Override
  public String toString() {
    return "read of " + patient + " at " + requestTime + " us";
  }
}
