package io.epochsync.bench.extreme;

import static io.epochsync.bench.extreme.ApiClient.checkEqual;
import static io.epochsync.bench.extreme.ApiClient.createCall;
import static io.epochsync.bench.extreme.ShapeContext.createAssignment;
import static io.epochsync.bench.extreme.ShapeContext.createMemberCall;
import static io.epochsync.bench.extreme.ShapeContext.createOperation;
import static io.epochsync.bench.extreme.ShapeContext.mapIds;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.load.Tasks;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Builds a multiple of the usual size of each quantity without a limit, and reads it back. */
final class QuantityShapes {
  private static final int PUSH_SIZE = 1_000;
  private static final int CONCURRENT_PULLS = 8;
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private QuantityShapes() {}

  static void checkPatients(ShapeContext shape) {
    int count = importPatients(shape, shape.scaleCount(1_500)).size();
    shape.checkCursorIsBehind();
    checkEqual("the number of gained patients", shape.pullEvents("state").size(), count);
    checkListing(shape, "teams/" + shape.team + "/patients?limit=10000", "patients", count + 1);
  }

  static void checkMembers(ShapeContext shape) {
    List<String> users = shape.drawIds(shape.scaleCount(200));
    String path = "teams/" + shape.team + "/members?limit=10000";
    shape.api.runCalls(mapIds(users, user -> createMemberCall("PUT", shape.team, user)));
    checkListing(shape, path, "members", users.size() + 1);
    shape.api.runCalls(mapIds(users, user -> createMemberCall("DELETE", shape.team, user)));
    checkListing(shape, path, "members", 1);
  }

  static void checkUserTeams(ShapeContext shape) {
    List<String> teams = shape.createTeams(shape.scaleCount(10));
    shape.api.runCalls(mapIds(teams, team -> createMemberCall("PUT", team, shape.user)));
    JsonNode listed = shape.api.callApi(shape.token, "GET", "teams", "").path("teams");
    checkEqual("the number of the user's teams", listed.size(), teams.size() + 1);
    shape.api.callAdmin("DELETE", "users/" + shape.user + "/devices/tablet", "");
    checkEqual("the number of removals", shape.pullEvents("remove").size(), 1);
  }

  static void checkDevices(ShapeContext shape) {
    List<String> devices = shape.drawIds(shape.scaleCount(200));
    Tasks.runAll(
        devices,
        CONCURRENT_PULLS,
        device ->
            shape.api.callApi(
                shape.api.createToken(shape.user, device),
                "POST",
                "teams/" + shape.team + "/pull",
                Map.of()));
    shape.assignPatients(List.of(shape.patient), shape.createTeams(1));
    String path = "patients/" + shape.patient + "/pending-devices";
    waitUntilEqual(
        "the number of pending devices",
        () -> shape.api.callAdmin("GET", path, "").path("pendingDevices").size(),
        devices.size() + 1);
  }

  static void checkRemovals(ShapeContext shape) {
    List<String> patients = importPatients(shape, shape.scaleCount(10_000));
    shape.assignPatients(patients, shape.createTeams(1));
    shape.checkCursorIsBehind();
    shape.api.callAdmin("GET", "patients/" + patients.getFirst() + "/pending-devices", "");
    shape.api.callAdmin("POST", "truncate", Map.of("before", Instant.now().toString()));
    checkEqual("the number of removals", shape.pullEvents("remove").size(), patients.size());
  }

  static void checkRecords(ShapeContext shape) {
    List<String> records = shape.drawIds(shape.scaleCount(1_000));
    pushAll(shape, mapIds(records, id -> shape.createWrite(id, "note", shape.drawText(200))));
    shape.exercisePatient(records.size());
  }

  static void checkFields(ShapeContext shape) {
    List<String> fields = shape.drawIds(shape.scaleCount(1_000));
    pushAll(shape, mapIds(fields, field -> shape.createWrite("chart", field, 1)));
    JsonNode stored = shape.api.callAdmin("GET", "patients/" + shape.patient, "");
    checkEqual("the number of fields", stored.at("/records/0/fields").size(), fields.size());
    shape.exercisePatient(1);
  }

  static void checkOperations(ShapeContext shape) {
    List<String> records = shape.drawIds(shape.scaleCount(100));
    List<Object> mutations =
        mapIds(
            shape.drawIds(10),
            value ->
                shape.createMutation(
                    shape.patient,
                    mapIds(records, id -> createOperation(id, Map.of("value", value)))));
    pushAll(shape, mutations);
    checkEqual("the number of changes", shape.pullEvents("change").size(), mutations.size());
    shape.exercisePatient(records.size());
  }

  static void checkKeys(ShapeContext shape) {
    List<Object> mutations =
        mapIds(
            shape.drawIds(shape.scaleCount(10_000)),
            value -> shape.createWrite("chart", "value", value));
    pushAll(shape, mutations);
    pushAll(shape, List.of(mutations.getFirst(), mutations.getLast()));
    checkEqual("the number of changes", shape.pullEvents("change").size(), mutations.size());
    shape.exercisePatient(1);
  }

  static void checkHeldPatients(ShapeContext shape) {
    List<String> patients = importPatients(shape, shape.scaleCount(1_500));
    List<Object> update =
        List.of(Map.of("op", "update", "record", "absent", "set", Map.of("value", 1)));
    patients.stream()
        .gather(Gatherers.windowFixed(PUSH_SIZE))
        .forEach(
            group ->
                shape.api.pushMutations(
                    shape.api.createToken(shape.user, shape.drawId()),
                    mapIds(group, id -> shape.createMutation(id, update)),
                    "record_not_found"));
    checkListing(shape, "held?team=" + shape.team, "held", patients.size());
    checkListing(shape, "held?team=" + shape.createTeams(1).getFirst(), "held", 0);
  }

  static void checkPurges(ShapeContext shape) {
    List<String> patients = importPatients(shape, shape.scaleCount(300));
    int earlierCount = shape.api.listItems("purges?limit=10000", "purges").size();
    shape.api.runCalls(
        mapIds(
            patients,
            id -> createCall("POST", "purges", Map.of("scope", "patient", "patient", id))));
    shape.api.callAdmin("POST", "erasure-sweeps", "");
    waitUntilEqual(
        "the status of the last purge",
        () -> shape.api.callAdmin("GET", "purges?limit=1", "").at("/purges/0/status").asText(),
        "erased");
    checkListing(shape, "purges?limit=10000", "purges", earlierCount + patients.size());
    checkListing(shape, "audit?patient=" + patients.getLast(), "events", 2);
    checkEqual("the number of removals", shape.pullEvents("remove").size(), patients.size());
  }

  static void checkTeams(ShapeContext shape) {
    int earlierCount = shape.api.listItems("teams?limit=10000", "teams").size();
    List<String> teams = shape.createTeams(shape.scaleCount(2_000));
    shape.api.runCalls(mapIds(teams, team -> createAssignment(shape.drawId(), List.of(team))));
    checkListing(shape, "teams?limit=10000", "teams", earlierCount + teams.size());
    shape.api.callAdmin("POST", "truncate", Map.of("before", Instant.now().toString()));
  }

  private static List<String> importPatients(ShapeContext shape, int count) {
    List<String> patients = shape.drawIds(count);
    List<Object> records = List.of(Map.of("record", "chart", "fields", Map.of("value", 1)));
    for (List<String> group : patients.stream().gather(Gatherers.windowFixed(10_000)).toList()) {
      String lines =
          group.stream()
              .map(
                  id ->
                      ApiClient.formatJson(
                          Map.of("patient", id, "teams", List.of(shape.team), "records", records)))
              .collect(Collectors.joining("\n"));
      checkEqual(
          "the import's errors",
          shape.api.callAdmin("POST", "import", lines).path("errors").toString(),
          "[]");
    }
    return patients;
  }

  private static void pushAll(ShapeContext shape, List<Object> mutations) {
    mutations.stream()
        .gather(Gatherers.windowFixed(PUSH_SIZE))
        .forEach(push -> shape.api.pushMutations(shape.token, push, "applied"));
  }

  private static void checkListing(
      ShapeContext shape, String path, String member, int expectedCount) {
    checkEqual("the length of " + path, shape.api.listItems(path, member).size(), expectedCount);
  }

  private static void waitUntilEqual(String name, Supplier<Object> actual, Object expected) {
    long startNanos = System.nanoTime();
    while (!actual.get().equals(expected)
        && System.nanoTime() - startNanos < WAIT_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    checkEqual(name, actual.get(), expected);
  }
}
