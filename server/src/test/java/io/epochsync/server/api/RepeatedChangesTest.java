package io.epochsync.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.testing.Conditions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls that an operator repeats while the cluster is closed after a restore. */
class RepeatedChangesTest {
  private static final String TEAMS = "PUT /v1/admin/patients/p1/teams";
  private static final String MEMBER = " /v1/admin/teams/north/members/nurse";

  private final TestNode node;

  private record Call(String methodAndPath, String body) {}

  RepeatedChangesTest(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    node.callAsAdmin("PUT /v1/admin/teams/north", "");
    node.callAsAdmin("PUT /v1/admin/teams/south", "");
  }

  @AfterEach
  void stopNode() {
    node.close();
  }

  @Test
  void repeatOfVersionedAndUnversionedCallsEndsInTheRestoredAccess() throws Exception {
    Call[] calls = {
      new Call(TEAMS, "{'teams':['south']}"),
      new Call(TEAMS, "{'teams':['north','south'],'sourceVersion':5}"),
      new Call(TEAMS, "{'teams':['north'],'sourceVersion':5}"),
      new Call(TEAMS, "{'teams':['north','south'],'sourceVersion':5}")
    };
    runCalls(calls);
    closeCluster();

    runCalls(calls[0], calls[1]);
    assertThat(sendAssignment(calls[2], "admin")).isEqualTo(409);
    runCalls(new Call(TEAMS, "{'teams':['north']}"), calls[3]);

    assertThat(readTeams()).isEqualTo("[\"north\"]");
  }

  @Test
  void repeatOfALostMoveToAFormerTeamIsApplied() throws Exception {
    Call move = new Call(TEAMS, "{'teams':['south']}");
    runCalls(move, new Call(TEAMS, "{'teams':['north'],'sourceVersion':5}"));
    closeCluster();

    runCalls(move);
    node.callAsAdmin("POST /v1/admin/cluster/open", "");

    assertThat(readTeams()).isEqualTo("[\"south\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"admin", "records"})
  void duplicateUndoesNoMoveToAFormerTeam(String user) throws Exception {
    Call grant = new Call(TEAMS, "{'teams':['north'],'sourceVersion':5}");
    Call move = new Call(TEAMS, "{'teams':['south']}");
    runCalls(move, grant);
    closeCluster();
    assertThat(sendAssignment(move, "admin")).isEqualTo(200);

    assertThat(sendAssignment(grant, user)).isEqualTo(409);

    assertThat(readTeams()).isEqualTo("[\"south\"]");
  }

  @Test
  void equalVersionUndoesNoRevocation() throws Exception {
    Call[] calls = {
      new Call("PUT" + MEMBER, ""),
      new Call("DELETE" + MEMBER, "{'sourceVersion':5}"),
      new Call("PUT" + MEMBER, "{'sourceVersion':5}")
    };
    Call assignment = new Call(TEAMS, "{'teams':['north'],'sourceVersion':5}");
    runCalls(calls);
    runCalls(new Call(TEAMS, "{'teams':['south']}"), assignment);
    closeCluster();

    runCalls(calls);
    runCalls(new Call(TEAMS, "{'teams':['south']}"));
    node.callAsAdmin("POST /v1/admin/cluster/open", "");
    runCalls(assignment);

    assertThat(listMembers()).isEmpty();
    assertThat(readTeams()).isEqualTo("[\"south\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[\"south\"]"})
  void duplicateOfAVersionedGrantUndoesNoNewRemoval(String teams) throws Exception {
    Call[] grants = {
      new Call("PUT" + MEMBER, "{'sourceVersion':5}"),
      new Call(TEAMS, "{'teams':['north'],'sourceVersion':5}")
    };
    runCalls(grants);
    closeCluster();
    runCalls(new Call("DELETE" + MEMBER, ""), new Call(TEAMS, "{'teams':" + teams + "}"));

    runCalls(grants);

    assertThat(listMembers()).isEmpty();
    assertThat(readTeams()).isEqualTo(teams);
  }

  @Test
  void duplicateOfAVersionedGrantUndoesNoMoveOfAnEarlierRestore() throws Exception {
    Call grant = new Call(TEAMS, "{'teams':['north'],'sourceVersion':5}");
    Call move = new Call(TEAMS, "{'teams':['south']}");
    runCalls(move, grant);
    closeCluster();
    runCalls(move);
    node.callAsAdmin("POST /v1/admin/cluster/open", "");
    node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'second'}");

    runCalls(grant);

    assertThat(readTeams()).isEqualTo("[\"south\"]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void purgeOfALostPatientListsEachStoreUntilItHasSyncedAgain(boolean isAssigned) throws Exception {
    runCalls(new Call("PUT" + MEMBER, ""));
    String cursor = pullNorth(null);
    closeCluster();
    if (isAssigned) {
      runCalls(new Call(TEAMS, "{'teams':['south']}"));
    }
    String status =
        "GET /v1/admin/purges/"
            + node.callAsAdmin("POST /v1/admin/purges", "{'scope':'patient','patient':'p1'}")
                .get("purge")
                .asText();
    node.callAsAdmin("POST /v1/admin/cluster/open", "");

    assertThat(node.callAsAdmin(status, "").get("pendingDevices")).hasSize(1);
    cursor = pullNorth(cursor);
    assertThat(node.callAsAdmin(status, "").get("pendingDevices")).hasSize(1);
    pullNorth(cursor);
    Conditions.waitUntil(
        "the store has confirmed",
        () -> node.callAsAdmin(status, "").get("pendingDevices").isEmpty());
  }

  @Test
  void legalHoldOfALostPatientBlocksItsPurgeAfterTheAdmissionIsReplayed() throws Exception {
    runCalls(new Call("PUT" + MEMBER, ""));
    closeCluster();

    node.callAsAdmin("PUT /v1/admin/patients/p1/legal-hold", "");
    node.callAsAdmin("POST /v1/admin/cluster/open", "");

    assertThat(
            node.callSuccessfully(
                    "POST /v1/push",
                    "{'mutations':[{'key':'k','patient':'p1','team':'north','createPatient':true,"
                        + "'operations':[{'op':'create','record':'intake','set':{'note':'x'}}]}]}",
                    node.createDeviceToken("nurse", "tablet"))
                .at("/results/0/status")
                .asText())
        .isEqualTo("applied");
    assertThat(
            node.sendRequest(
                    "POST /v1/admin/purges",
                    "{'scope':'patient','patient':'p1'}",
                    node.createAdminToken("admin"))
                .body())
        .contains("legal_hold");
  }

  /** Returns the next cursor. */
  private String pullNorth(String cursor) throws Exception {
    return node.callSuccessfully(
            "POST /v1/teams/north/pull",
            "{'store':'s1'" + (cursor == null ? "" : ",'cursor':'" + cursor + "'") + "}",
            node.createDeviceToken("nurse", "tablet"))
        .get("cursor")
        .asText();
  }

  private void closeCluster() throws Exception {
    node.callAsAdmin("POST /v1/admin/cluster/restores", "{'name':'drill'}");
  }

  private void runCalls(Call... calls) throws Exception {
    for (Call call : calls) {
      node.callAsAdmin(call.methodAndPath, call.body);
    }
  }

  /** Returns the status of {@code call} by {@code user}. */
  private int sendAssignment(Call call, String user) throws Exception {
    return node.sendRequest(TEAMS, call.body, node.createAdminToken(user, "admin")).statusCode();
  }

  private String readTeams() throws Exception {
    return node.callAsAdmin("GET /v1/admin/patients/p1", "").get("teams").toString();
  }

  private List<String> listMembers() throws Exception {
    return node.callAsAdmin("GET /v1/admin/teams/north/members", "").findValuesAsText("user");
  }
}
