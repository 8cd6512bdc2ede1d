package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the responses with status 200 whose call did not do what its caller intended. */
final class ResultCheck {
  /** What the caller must be told. A failure makes the exit code 1, and a warning does not. */
  record Finding(boolean isFailure, String detail) {}

  private ResultCheck() {}

  /** Checks the {@code response} to a member, device, assignment or purge call. */
  static Optional<Finding> checkResult(String method, JsonNode body, JsonNode response) {
    String reason = response.path("reason").asText();
    if (method.equals("DELETE") && response.path("isMember").asBoolean()) {
      return Optional.of(
          new Finding(true, "the user is still a member: the source version is outdated"));
    }
    if (method.equals("DELETE") && response.path("isSuspended").asBoolean()) {
      return Optional.of(
          new Finding(
              true, "the user becomes a member when resumed: the source version is outdated"));
    }
    List<String> retainedTeams = new ArrayList<>(listTexts(response.path("teams")));
    retainedTeams.removeAll(listTexts(body.path("teams")));
    if (!retainedTeams.isEmpty()) {
      return Optional.of(
          new Finding(
              true,
              "the patient is still assigned to "
                  + String.join(", ", retainedTeams)
                  + ": the source version is outdated"));
    }
    if (reason.equals("outdated_source_version")) {
      return Optional.of(new Finding(false, "nothing changed: the source version is outdated"));
    }
    if (response.path("created").asBoolean() && response.path("teams").isEmpty()) {
      return Optional.of(
          new Finding(false, "the patient did not exist, so no access has ended; check the ID"));
    }
    if (!response.path("missingRecords").isEmpty()) {
      return Optional.of(
          new Finding(
              response.path("missingRecords").size()
                  == Set.copyOf(listTexts(body.path("records"))).size(),
              "the purge blocks the IDs, but the patient has never had these records: "
                  + String.join(", ", listTexts(response.path("missingRecords")))));
    }
    if (response.path("isSuspended").asBoolean()) {
      return Optional.of(
          new Finding(false, "the user is suspended, and becomes a member only when resumed"));
    }
    if (response.has("affectedTeams") && response.path("affectedTeams").isEmpty()) {
      return Optional.of(new Finding(false, "the user has no team; check the ID"));
    }
    return response.path("wasSeen").asBoolean(true)
        ? Optional.empty()
        : Optional.of(new Finding(false, "this device has never pulled a team; check each ID"));
  }

  static List<String> listTexts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
