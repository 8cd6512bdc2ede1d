package io.epochsync.core.access;

import io.epochsync.core.model.TeamRef;
import java.util.List;

/**
 * What the caller of an operation is told, also when it repeats the call.
 *
 * @param teams the patient's teams after the operation. For a membership, its team if the user is
 *     then a member, and otherwise none. For a suspension or its end, the teams that it affects.
 * @param missingRecords the records of a purge that the patient has never had. A retained result
 *     lacks them; see {@code PurgeLedger.createResultReader}.
 */
public record AccessResult(
    AccessOutcome outcome, List<TeamRef> teams, List<String> missingRecords) {
  public AccessResult withMissingRecords(List<String> records) {
    return new AccessResult(outcome, teams, records);
  }
}
