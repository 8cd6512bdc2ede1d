package io.epochsync.bench.extreme;

import static io.epochsync.bench.extreme.ApiClient.checkEqual;
import static io.epochsync.bench.extreme.ApiClient.createCall;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One shape's own team, patient and tablet, and the seeded source of its IDs and values. Not
 * thread-safe.
 */
final class ShapeContext {
  final ApiClient api;
  final String team;
  final String user;
  final String patient;
  final String token;

  private final SplittableRandom random;
  private final double factor;
  private Map<String, String> nextPull = Map.of();

  ShapeContext(ApiClient api, String name, long seed, double factor) {
    this.api = api;
    this.factor = factor;
    random = new SplittableRandom(seed ^ ((long) name.hashCode() << 32));
    team = name;
    user = name + "-user";
    patient = name + "-patient";
    token = api.createToken(user, "tablet");
  }

  private ShapeContext(ShapeContext owner, String token, String team) {
    api = owner.api;
    factor = owner.factor;
    random = owner.random;
    user = owner.user;
    patient = owner.patient;
    this.team = team;
    this.token = token;
  }

  /** Creates the team with its member and its patient. */
  void createTeam() {
    api.runCalls(
        List.of(
            createCall("PUT", "teams/" + team, null),
            createMemberCall("PUT", team, user),
            createAssignment(patient, List.of(team))));
  }

  int scaleCount(double usualCount) {
    return (int) Math.ceil(usualCount * factor);
  }

  String drawId() {
    return Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX);
  }

  List<String> drawIds(int count) {
    return Stream.generate(this::drawId).limit(count).toList();
  }

  /** Returns ASCII text that compresses poorly. */
  String drawText(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes).substring(0, length);
  }

  static List<Object> mapIds(List<String> ids, Function<String, Object> function) {
    return ids.stream().map(function).toList();
  }

  static Object createMemberCall(String method, String team, String user) {
    return createCall(method, "teams/" + team + "/members/" + user, null);
  }

  static Object createAssignment(String patient, List<String> teams) {
    return createCall("PUT", "patients/" + patient + "/teams", Map.of("teams", teams));
  }

  static Object createOperation(String record, Map<String, ?> fields) {
    return Map.of("op", "create", "record", record, "set", fields);
  }

  Object createMutation(String target, List<?> operations) {
    return Map.of("key", drawId(), "patient", target, "operations", operations);
  }

  /** Returns a mutation of {@link #patient} that sets one field. */
  Object createWrite(String record, String field, Object value) {
    return createMutation(patient, List.of(createOperation(record, Map.of(field, value))));
  }

  void writeField(String record, String field, Object value, String expected) {
    api.pushMutations(token, List.of(createWrite(record, field, value)), expected);
  }

  List<String> createTeams(int count) {
    List<String> teams = drawIds(count);
    api.runCalls(mapIds(teams, name -> createCall("PUT", "teams/" + name, null)));
    return teams;
  }

  void assignPatients(List<String> patients, List<String> teams) {
    api.runCalls(mapIds(patients, id -> createAssignment(id, teams)));
  }

  /** Returns the events of {@code type} that the tablet gets since its last pull. */
  List<JsonNode> pullEvents(String type) {
    List<JsonNode> events = new ArrayList<>();
    JsonNode page;
    do {
      page = api.callApi(token, "POST", "teams/" + team + "/pull", nextPull);
      page.path("events")
          .valueStream()
          .filter(event -> event.path("type").asText().equals(type))
          .forEach(events::add);
      nextPull = Map.of("cursor", page.path("cursor").asText());
    } while (page.path("hasMore").asBoolean());
    return events;
  }

  /** Returns the number of records in the states that the tablet gets since its last pull. */
  int countPulledRecords() {
    return pullEvents("state").stream().mapToInt(state -> state.path("records").size()).sum();
  }

  /** As {@link #countPulledRecords()}, for the first sync of another tablet. Thread-safe. */
  int countFirstSyncRecords(String readerToken, String readTeam) {
    return new ShapeContext(this, readerToken, readTeam).countPulledRecords();
  }

  /** Checks that the explanation of the tablet's cursor announces a catch-up. */
  void checkCursorIsBehind() {
    Object query =
        Map.of("team", team, "user", user, "cursor", nextPull.getOrDefault("cursor", ""));
    JsonNode explanation = api.callAdmin("POST", "explain-cursor", query);
    checkEqual("the next pull", explanation.at("/nextPull/action").asText(), "catch_up");
  }

  /** Writes to {@link #patient}, moves it away and back, reads it both ways, and purges it. */
  void exercisePatient(int recordCount) {
    String record = drawId();
    for (int value = 0; value < 20; value++) {
      writeField(record, "value", value, "applied");
    }
    assignPatients(List.of(patient), createTeams(1));
    assignPatients(List.of(patient), List.of(team));
    writeField(record, "value", 0, "applied");
    checkEqual("the number of pulled records", countPulledRecords(), recordCount + 1);
    JsonNode stored = api.callAdmin("GET", "patients/" + patient, "");
    checkEqual("the number of stored records", stored.path("records").size(), recordCount + 1);
    api.callAdmin("POST", "purges", Map.of("scope", "patient", "patient", patient));
    checkEqual("the number of removals", pullEvents("remove").size(), 1);
  }
}
