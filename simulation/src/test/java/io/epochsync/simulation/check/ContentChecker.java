package io.epochsync.simulation.check;

import io.epochsync.core.testing.PatientModel;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Operations;
import java.util.Set;

/** Compares the changes and states in responses with the model (I5). */
record ContentChecker(Checkers checkers, Object request) {
  void checkChange(Event.Change change) {
    Set<String> purgedRecords = checkers.access().getPurgedRecords(change.patient());
    Operations expected =
        checkers.writes().getHistory(change.patient()).getOperations(change.version());
    Operations actual = PatientModel.convertUpdatesToCreates(change.operations());
    checkers
        .violations()
        .require(
            actual.excludeRecords(purgedRecords).equals(expected.excludeRecords(purgedRecords)),
            "I5: a change differs from its mutation",
            change,
            request,
            actual.decode(),
            expected.decode());
  }

  void checkState(Event.State state) {
    boolean isWhole = state.first() && state.last();
    var expected =
        checkers
            .writes()
            .computeRecords(state.patient(), isWhole ? state.version() : state.throughVersion());
    PatientModel received = new PatientModel(state.version());
    received.applyOperations(state.records());
    var actual = received.getRecords();
    Set<String> purgedRecords = checkers.access().getPurgedRecords(state.patient());
    expected
        .keySet()
        .removeIf(
            record -> !actual.containsKey(record) && (!isWhole || purgedRecords.contains(record)));
    checkers
        .violations()
        .require(
            actual.equals(expected),
            "I5: a state differs from the model",
            state,
            request,
            actual,
            expected);
  }
}
