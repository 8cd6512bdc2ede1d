package io.epochsync.simulation.check;

import io.epochsync.core.model.Author;
import io.epochsync.protocol.OperationScanner;
import io.epochsync.protocol.Operations;
import java.util.LinkedHashMap;
import java.util.Map;

/** The periods of access that one response depends on. None may end while it is sent (I2, I10). */
public final class FenceChecker {
  private final Violations violations;
  private final AccessHistory access;
  private final Object request;
  private final Map<AccessPeriod, String> subjects = new LinkedHashMap<>();

  FenceChecker(Checkers checkers, Object request) {
    this.request = request;
    violations = checkers.violations();
    access = checkers.access();
  }

  /**
   * Call it when bytes of the response are written to the socket, and when they leave its queue.
   */
  public void checkTransfer() {
    subjects.forEach(
        (period, subject) ->
            violations.require(
                !period.isRevokeAcknowledged(),
                "I10: data is sent after its revoke or purge was acknowledged",
                subject,
                request));
  }

  void addTeamData(String team, Author reader, String patient, Operations operations) {
    subjects.put(access.getPeriod(team, patient), patient);
    subjects.put(access.getPeriod(team, reader.user()), reader.user());
    subjects.put(access.getLifetime(reader), reader.device());
    addPatientData(patient, operations);
  }

  void addPatientData(String patient, Operations operations) {
    subjects.put(access.getLifetime(patient), patient);
    for (OperationScanner scanner = operations.scan(); scanner.nextOperation(); ) {
      subjects.put(
          access.getLifetime(patient, scanner.getRecord()), patient + "/" + scanner.getRecord());
    }
  }
}
