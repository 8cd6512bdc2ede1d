package io.epochsync.cli.admin;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code admin team} commands. */
@Command(name = "team", description = "Create and list teams, and grant or revoke memberships.")
final class TeamCommands extends AdminSubcommand {
  @Command(name = "create", description = "Create a team.")
  void createTeam(@Parameters(paramLabel = "TEAM") String team) throws IOException {
    getOutput()
        .printResult(
            getClient().send("PUT", buildPath("/teams/{}", team)), "Team " + team + " exists.");
  }

  @Command(name = "grant", description = "Make a user a member of a team.")
  int grantMembership(
      @Parameters(paramLabel = "TEAM") String team,
      @Parameters(paramLabel = "USER") String user,
      @Mixin SourceVersionOption sourceVersion)
      throws IOException {
    return setMembership("PUT", team, user, sourceVersion);
  }

  @Command(name = "revoke", description = "End a user's membership of a team.")
  int revokeMembership(
      @Parameters(paramLabel = "TEAM") String team,
      @Parameters(paramLabel = "USER") String user,
      @Mixin SourceVersionOption sourceVersion)
      throws IOException {
    return setMembership("DELETE", team, user, sourceVersion);
  }

  @Command(
      name = "late-notes",
      description = "Show or set whether a team accepts late notes without review.")
  void setLateNotes(
      @Parameters(paramLabel = "TEAM") String team,
      @Option(
              names = "--accept",
              arity = "1",
              paramLabel = "true|false",
              description = "The new setting.")
          @Nullable Boolean isEnabled)
      throws IOException {
    String path = buildPath("/teams/{}/late-notes", team);
    if (isEnabled == null) {
      getOutput().printDocument(getClient().send("GET", path));
    } else {
      getOutput()
          .printResult(
              getClient().send(isEnabled ? "PUT" : "DELETE", path),
              "Team " + team + (isEnabled ? " accepts" : " holds") + " late notes.");
    }
  }

  @Command(name = "list", description = "List teams.")
  void listTeams() throws IOException {
    printListing("/teams", "teams");
  }

  @Command(name = "members", description = "List a team's members.")
  void listMembers(@Parameters(paramLabel = "TEAM") String team) throws IOException {
    printListing(buildPath("/teams/{}/members", team), "members");
  }

  @Command(name = "patients", description = "List a team's patients.")
  void listPatients(@Parameters(paramLabel = "TEAM") String team) throws IOException {
    printListing(buildPath("/teams/{}/patients", team), "patients");
  }

  @Command(
      name = "devices",
      description = "List the stores that sync a team, with their client versions.")
  void listDevices(@Parameters(paramLabel = "TEAM") String team) throws IOException {
    printListing(buildPath("/teams/{}/devices", team), "devices");
  }

  private int setMembership(
      String method, String team, String user, SourceVersionOption sourceVersion)
      throws IOException {
    return sendChange(
        method,
        buildPath("/teams/{}/members/{}", team, user),
        sourceVersion.createBody(),
        response ->
            user
                + (response.path("isMember").asBoolean() ? " is" : " is not")
                + " a member of "
                + team
                + ".");
  }
}
