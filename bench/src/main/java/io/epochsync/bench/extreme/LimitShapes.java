package io.epochsync.bench.extreme;

import static io.epochsync.bench.extreme.ApiClient.checkEqual;
import static io.epochsync.bench.extreme.ShapeContext.createAssignment;
import static io.epochsync.bench.extreme.ShapeContext.createMemberCall;
import static io.epochsync.bench.extreme.ShapeContext.createOperation;
import static io.epochsync.bench.extreme.ShapeContext.mapIds;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Tries each limit at its value and just past it. The values are those of docs/reference/api.md,
 * and deliberately not the server's constants.
 */
final class LimitShapes {
  private static final int MEBIBYTE = 1 << 20;

  /** Size limits count encoded bytes, which exceed the text of a write by less than this. */
  private static final int MARGIN_BYTES = 256;

  private LimitShapes() {}

  static void checkRequestBytes(ShapeContext shape) {
    String push =
        ApiClient.formatJson(Map.of("mutations", List.of(shape.createWrite("chart", "value", 1))));
    String pullPath = "teams/" + shape.team + "/pull";
    checkLimit(
        8 * MEBIBYTE,
        413,
        size -> shape.api.sendRequest(shape.token, "POST", "push", padJson(push, size)));
    checkLimit(
        16 << 10,
        413,
        size -> shape.api.sendRequest(shape.token, "POST", pullPath, padJson("{}", size)));
    checkLimit(
        8 * MEBIBYTE,
        400,
        size -> shape.api.sendRequest(shape.token, "POST", pullPath, Map.of("maxBytes", size)));
    int pathLength = 2048 - "GET /v1/ HTTP/1.1".length();
    checkStatus(shape.api.sendRequest(shape.token, "GET", "a".repeat(pathLength), ""), 404);
    checkStatus(shape.api.sendRequest(shape.token, "GET", "a".repeat(pathLength + 1), ""), 413);
    checkStatus(shape.api.sendRequest("a".repeat(8192 - MARGIN_BYTES), "GET", "teams", ""), 401);
    checkStatus(shape.api.sendRequest("a".repeat(8192), "GET", "teams", ""), 413);
  }

  static void checkNamesAndNesting(ShapeContext shape) {
    shape.writeField("r".repeat(128), "é".repeat(64), 1, "applied");
    shape.writeField("r".repeat(129), "value", 1, "invalid");
    shape.writeField("chart", "é".repeat(64) + "a", 1, "invalid");
    shape.writeField("chart", "", 1, "invalid");
    Object value = 1;
    for (int depth = 0; depth < 64; depth++) {
      value = List.of(value);
    }
    shape.writeField("chart", "value", value, "applied");
    shape.writeField("chart", "value", List.of(value), "invalid");
    shape.exercisePatient(2);
  }

  static void checkPushLength(ShapeContext shape) {
    checkLimit(
        5_000,
        413,
        count ->
            shape.api.sendRequest(
                shape.token,
                "POST",
                "push",
                Map.of(
                    "mutations",
                    mapIds(shape.drawIds(count), id -> shape.createWrite(id, "value", 1)))));
    checkLimit(
        5_000,
        413,
        count ->
            shape.api.sendRequest(
                shape.token,
                "POST",
                "writes/status",
                Map.of(
                    "writes",
                    mapIds(shape.drawIds(count), id -> Map.of("patient", id, "key", id)))));
    shape.exercisePatient(5_000);
  }

  static void checkBatchLength(ShapeContext shape) {
    List<Object> calls =
        mapIds(shape.drawIds(5_001), id -> createAssignment(id, List.of(shape.team)));
    checkLimit(
        5_000,
        413,
        count -> sendAdmin(shape, "POST", "batch", Map.of("requests", calls.subList(0, count))));
    checkLimit(
        10_000,
        400,
        count -> sendAdmin(shape, "GET", "teams/" + shape.team + "/patients?limit=" + count, ""));
    checkEqual("the number of gained patients", shape.pullEvents("state").size(), 5_000);
  }

  static void checkPatientTeams(ShapeContext shape) {
    shape.writeField("chart", "value", shape.drawText(MEBIBYTE - MARGIN_BYTES), "applied");
    checkLimit(
        64,
        413,
        count ->
            sendAdmin(
                shape,
                "PUT",
                "patients/" + shape.patient + "/teams",
                Map.of("teams", shape.createTeams(count))));
    Object write = shape.createWrite("chart", "value", shape.drawText(MEBIBYTE - MARGIN_BYTES));
    shape.api.pushMutations(shape.api.adminToken, List.of(write), "applied");
    shape.assignPatients(List.of(shape.patient), List.of(shape.team));
    shape.exercisePatient(1);
  }

  static void checkPurgeRecords(ShapeContext shape) {
    List<String> records = shape.drawIds(10_001);
    List<Object> operations = mapIds(records, id -> createOperation(id, Map.of("value", 1)));
    shape.api.pushMutations(
        shape.token, List.of(shape.createMutation(shape.patient, operations)), "applied");
    JsonNode purge =
        checkLimit(
            10_000,
            413,
            count ->
                sendAdmin(
                    shape,
                    "POST",
                    "purges",
                    Map.of(
                        "scope",
                        "records",
                        "patient",
                        shape.patient,
                        "records",
                        records.subList(0, count))));
    JsonNode status = shape.api.callAdmin("GET", "purges/" + purge.path("purge").asText(), "");
    checkEqual("the number of purged records", status.path("records").size(), 10_000);
    checkEqual("the number of removals", shape.pullEvents("remove").size(), 10_000);
    shape.exercisePatient(1);
  }

  static void checkRecordBytes(ShapeContext shape) {
    shape.writeField("chart", "value", shape.drawText(MEBIBYTE), "too_large");
    for (String field : shape.drawIds(4)) {
      shape.writeField("chart", field, shape.drawText(MEBIBYTE - MARGIN_BYTES), "applied");
    }
    shape.writeField("chart", "value", shape.drawText(4 * MARGIN_BYTES), "too_large");
    shape.exercisePatient(1);
  }

  static void checkPatientBytes(ShapeContext shape) {
    for (String record : shape.drawIds(64)) {
      shape.writeField(record, "value", shape.drawText(MEBIBYTE - MARGIN_BYTES), "applied");
    }
    shape.writeField("chart", "value", shape.drawText(64 * MARGIN_BYTES), "too_large");
    shape.exercisePatient(64);
  }

  static void checkHeldCount(ShapeContext shape) {
    setMembership(shape, "DELETE");
    for (int push = 0; push < 100; push++) {
      pushFromNewDevice(shape, 1_000, 8, "access_revoked");
    }
    pushFromNewDevice(shape, 1, 8, "held_write_quota");
    List<String> keys =
        shape.api.listItems("held?patient=" + shape.patient, "held").stream()
            .map(write -> write.path("key").asText())
            .toList();
    checkEqual("the number of held writes", keys.size(), 100_000);
    String path = "patients/" + shape.patient + "/held/";
    shape.api.callAdmin("GET", path + keys.getLast(), "");
    checkEqual(
        "the status of a release with too many keys",
        sendAdmin(
                shape,
                "POST",
                path + "release",
                Map.of("keys", Stream.concat(keys.stream(), Stream.of("excess")).toList()))
            .status(),
        413);
    checkEqual(
        "the status of a release",
        sendAdmin(shape, "POST", path + "release", Map.of("keys", keys.subList(0, 5_000))).status(),
        200);
    setMembership(shape, "PUT");
    shape.exercisePatient(5_000);
  }

  static void checkHeldBytes(ShapeContext shape) {
    setMembership(shape, "DELETE");
    for (int push = 0; push < 64; push++) {
      pushFromNewDevice(shape, 1, MEBIBYTE - MARGIN_BYTES, "access_revoked");
    }
    pushFromNewDevice(shape, 1, 64 * MARGIN_BYTES, "held_write_quota");
    setMembership(shape, "PUT");
    shape.exercisePatient(0);
  }

  /** A new device keeps the writes below the quotas of one device. */
  private static void pushFromNewDevice(
      ShapeContext shape, int writeCount, int textLength, String expected) {
    shape.api.pushMutations(
        shape.api.createToken(shape.user, shape.drawId()),
        mapIds(
            shape.drawIds(writeCount),
            id -> shape.createWrite(id, "value", shape.drawText(textLength))),
        expected);
  }

  private static void setMembership(ShapeContext shape, String method) {
    shape.api.runBatch(List.of(createMemberCall(method, shape.team, shape.user)));
  }

  /** Returns the body of the response to the request of size {@code limit}. */
  private static JsonNode checkLimit(
      int limit, int statusPastLimit, IntFunction<ApiClient.Reply> sendRequest) {
    ApiClient.Reply reply = sendRequest.apply(limit);
    checkStatus(reply, 200);
    checkStatus(sendRequest.apply(limit + 1), statusPastLimit);
    return reply.body();
  }

  private static void checkStatus(ApiClient.Reply reply, int expected) {
    checkEqual("the status of " + reply.body(), reply.status(), expected);
  }

  private static ApiClient.Reply sendAdmin(
      ShapeContext shape, String method, String path, Object body) {
    return shape.api.sendRequest(shape.api.adminToken, method, "admin/" + path, body);
  }

  private static String padJson(String json, int length) {
    return json + " ".repeat(length - json.length());
  }
}
