package io.epochsync.cli.admin;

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
  int assignPatient(
      @Parameters(index = "0", paramLabel = "PATIENT") String patient,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "TEAM") List<String> teams,
      @Mixin SourceVersionOption sourceVersion)
      throws IOException {
    ObjectNode body = sourceVersion.createBody();
    teams.forEach(body.putArray("teams")::add);
    return sendChange(
        "PUT",
        buildPath("/patients/{}/teams", patient),
        body,
        response -> {
          List<String> current = ResultCheck.listTexts(response.path("teams"));
          return patient
              + " is assigned to "
              + (current.isEmpty() ? "no team" : String.join(", ", current))
              + ".";
        });
  }

  @Command(name = "unassign", description = "Remove a patient from all teams and keep its records.")
  int unassignPatient(
      @Parameters(paramLabel = "PATIENT") String patient, @Mixin SourceVersionOption sourceVersion)
      throws IOException {
    return assignPatient(patient, List.of(), sourceVersion);
  }

  @Command(name = "list", description = "List all patients, including those without a team.")
  void listPatients() throws IOException {
    printListing("/patients", "patients");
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
