package io.epochsync.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The calls on a patient that does not exist yet. Its team has the same ID, and members in the
 * roles "nurse" and "colleague", whose user IDs are the patient's ID, a hyphen and the role.
 */
final class TestPatient {
  final String id = UUID.randomUUID().toString();

  private final TestNode node;

  TestPatient(TestNode node) throws Exception {
    this.node = node;
    node.callAsAdmin("PUT /v1/admin/teams/" + id, "");
    node.callAsAdmin("PUT " + getMemberPath("nurse"), "");
    node.callAsAdmin("PUT " + getMemberPath("colleague"), "");
  }

  void importChart() throws Exception {
    node.createTeam(id, id + "-colleague", id, "imported");
  }

  void revokeMembership(String role) throws Exception {
    node.callAsAdmin("DELETE " + getMemberPath(role), "");
  }

  void purge(String members) throws Exception {
    node.callAsAdmin("POST /v1/admin/purges", "{'patient':'" + id + "'," + members + "}");
  }

  /** Each of {@code members} ends with a comma. */
  String formatMutation(String key, String members, String... operations) {
    return "{'key':'%s','patient':'%s','team':'%s',%s'operations':%s}"
        .formatted(key, id, id, members, List.of(operations));
  }

  JsonNode push(String role, String key, String members, String... operations) throws Exception {
    return pushMutations(role, formatMutation(key, members, operations)).get(0);
  }

  JsonNode pushMutations(String role, String... mutations) throws Exception {
    return callAsTablet(role, "POST /v1/push", "{'mutations':" + List.of(mutations) + "}")
        .get("results");
  }

  JsonNode readStatuses(String role, String records, String... keys) throws Exception {
    List<String> writes =
        Stream.of(keys)
            .map(key -> "{'patient':'%s','key':'%s','records':%s}".formatted(id, key, records))
            .toList();
    return callAsTablet(role, "POST /v1/writes/status", "{'writes':" + writes + "}").get("results");
  }

  JsonNode pullTeam() throws Exception {
    return callAsTablet("colleague", "POST /v1/teams/" + id + "/pull", "");
  }

  List<String> readNotes() throws Exception {
    return callAsAdmin("GET", "", "").findValuesAsText("note");
  }

  /** {@code path} is relative to the patient. */
  JsonNode callAsAdmin(String method, String path, String body) throws Exception {
    return node.callAsAdmin(method + " /v1/admin/patients/" + id + path, body);
  }

  HttpResponse<String> sendAsAdmin(String method, String path, String body) throws Exception {
    return node.sendRequest(
        method + " /v1/admin/patients/" + id + path, body, node.createAdminToken("admin"));
  }

  private JsonNode callAsTablet(String role, String methodAndPath, String body) throws Exception {
    return node.callSuccessfully(
        methodAndPath, body, node.createDeviceToken(id + "-" + role, "tablet"));
  }

  private String getMemberPath(String role) {
    return "/v1/admin/teams/" + id + "/members/" + id + "-" + role;
  }
}
