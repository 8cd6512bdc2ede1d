package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code admin patient} commands. */
@Command(name = "patient", description = "Assign and read patients.")
final class PatientCommands extends AdminSubcommand {
  @Command(name = "assign", description = "Create a patient or replace its teams.")
  void assignPatient(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "TEAM") List<String> teams,
      @Mixin SourceVersionOption sourceVersion)
      throws IOException {
    ObjectNode body = sourceVersion.createBody().putPOJO("teams", teams);
    JsonNode response = getClient().send("PUT", buildPath("/patients/{}/teams", patient), body);
    String teamList = teams.isEmpty() ? "no team" : String.join(", ", teams);
    getOutput()
        .printResult(
            response, patient + " is assigned to " + teamList + sourceVersion.describeCondition());
  }

  @Command(name = "unassign", description = "Remove a patient from all teams and keep its records.")
  void unassignPatient(
      @Parameters(paramLabel = "PATIENT") String patient, @Mixin SourceVersionOption sourceVersion)
      throws IOException {
    assignPatient(patient, List.of(), sourceVersion);
  }

  @Command(name = "show", description = "Print a patient's teams, version and records.")
  void showPatient(@Parameters(paramLabel = "PATIENT") String patient) throws IOException {
    getOutput().printDocument(getClient().send("GET", buildPath("/patients/{}", patient)));
  }

  @Command(
      name = "pending-devices",
      description = "List the devices that have lost a patient and may still hold it.")
  void listPendingDevices(@Parameters(paramLabel = "PATIENT") String patient) throws IOException {
    getOutput()
        .printDocument(getClient().send("GET", buildPath("/patients/{}/pending-devices", patient)));
  }
}
