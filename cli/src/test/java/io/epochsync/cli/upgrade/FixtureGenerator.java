package io.epochsync.cli.upgrade;

import static io.epochsync.cli.upgrade.ApiCall.ADMINISTRATOR;
import static io.epochsync.cli.upgrade.ApiCall.formatOperation;
import static io.epochsync.cli.upgrade.ReleaseFixture.BUNDLED_PATIENT_COUNT;
import static io.epochsync.cli.upgrade.ReleaseFixture.BUNDLED_TEAM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.cli.LocalCluster;
import io.epochsync.cli.LocalClusterOptions;
import io.epochsync.cli.Main;
import io.epochsync.cli.upgrade.ReleaseFixture.Exchange;
import io.epochsync.protocol.AttachmentDescriptor;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes the {@link ReleaseFixture} of release 0.5.0, whose jars must be on the class path:
 *
 * <pre>{@code
 * java -cp "RELEASE/lib/*:cli/target/test-classes" io.epochsync.cli.upgrade.FixtureGenerator 0.5.0.zip
 * }</pre>
 *
 * <p>A node writes checkpoints when it stops cleanly. Node 0 has none, node 1 has them from before
 * both rounds of rule-dependent changes, and node 2 from between the rounds. Each earlier release's
 * archive was written by this class as the following release has it.
 */
final class FixtureGenerator {
  private static final List<String> TEAMS = List.of("north", "south", "east");
  private static final String NURSE = "north-nurse/tablet";
  private static final String DOCTOR = "doctor/tablet";

  private static final String LARGE_PATIENT = "large";
  private static final String STALE_BASE = "'baseVersion':1,";
  private static final long BUNDLE_DELAY_MILLIS = 75_000;
  private static final long BACKUP_LAG_MILLIS = 10_000;

  /** Only the generator resolves it, so a test never connects to a stored peer address. */
  private static final String PEER_HOST = "fixture.invalid";

  private static final String KEY_OF_2020 = "01700000-0000-7000-8000-000000000000";

  /** No test runs late enough for this UUIDv7 to expire. */
  private static final String KEY_OF_2109 = "04000000-0000-7000-8000-000000000000";

  private static final String POLICY =
      """
      version: 1
      mode: enforce
      rules:
        - recordPrefix: signed-
          roles: {delete: []}
          fields: {pulse: {type: integer}}
          lockedWhen: {field: dose, equals: signed}
      """;

  private final LocalCluster cluster;
  private final Set<String> patients = new TreeSet<>();
  private final List<ApiCall> reads = new ArrayList<>();
  private final Map<String, Exchange> writesByHeldPath = new LinkedHashMap<>();
  private final List<String> movingPatients =
      IntStream.range(0, 20).mapToObj(index -> "moving-" + index).toList();

  private FixtureGenerator(LocalCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("epochsync-fixture");
    LocalClusterOptions options = ReleaseFixture.createOptions(directory, "127.0.0.1 " + PEER_HOST);
    Map<String, String> policy =
        LocalCluster.createPolicyConfig(
            Files.writeString(directory.resolve("policy.yaml"), POLICY));
    int peerPort = options.basePort() + LocalClusterOptions.PEER_PORT_OFFSET;
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            options.withNodeConfigOverrides(
                node ->
                    Map.of(
                        "policy",
                        policy,
                        "peer",
                        Map.of("advertisedAddress", PEER_HOST + ":" + (peerPort + node)))))) {
      new FixtureGenerator(cluster).runHistory().writeArchive(directory, Path.of(arguments[0]));
    }
  }

  private ReleaseFixture runHistory() throws Exception {
    for (String team :
        List.of(
            "north", "south", "east", "source", "destination", "home", "mirror", BUNDLED_TEAM)) {
      callAdmin("PUT", "teams/" + team, "");
      callAdmin("PUT", "teams/" + team + "/members/" + team + "-nurse", "");
    }
    callAdmin("PUT", "teams/north/members/doctor", "");
    for (String patient : movingPatients) {
      importPatient(patient, "'source'");
    }
    for (String round : List.of("a", "b")) {
      importPatient(round + "-single", "'north'");
      importPatient(round + "-shared", "'south','north'");
      importPatient(round + "-moved", "'north'");
    }
    importPatient(LARGE_PATIENT, "'home','mirror'");
    storeBundles();
    saveCursor("home-nurse/tablet", "home");
    saveCursor("mirror-nurse/tablet", "mirror");
    growLargePatient("a", 2500);
    restartAndRunRound(1, "a");
    runCommand("export", ReleaseFixture.EXPORT_FILE);
    runCommand("backup", "key", ReleaseFixture.BACKUP_KEY_FILE);
    runCommand(listBackupArguments("--once"));
    Process backup = startCommand(listBackupArguments("--interval=24h"));
    growLargePatient("b", 100);
    restartAndRunRound(2, "b");
    growLargePatient("c", 100);
    saveCursors();
    List<Exchange> responses = runReads();
    Thread.sleep(BACKUP_LAG_MILLIS);
    backup.destroyForcibly().waitFor();
    killDuringReassignments();
    return new ReleaseFixture(responses, List.copyOf(writesByHeldPath.values()), movingPatients);
  }

  private void restartAndRunRound(int node, String round) throws Exception {
    saveCursors();
    cluster.restartNode(node);
    for (String kind : List.of("-single", "-shared", "-moved")) {
      writeConflicts(round + kind);
      writeHeldAndPurged(round + kind);
      writeAgainstPolicy(round + kind);
    }
    saveCursors();
    storeFiles(round);
    changePatients(round);
    changeUsers(round);
  }

  /** 2,500 mutations seal a feed block, and move the patient's records and keys into pages. */
  private void growLargePatient(String round, int mutationCount) throws Exception {
    String caller = "home-nurse/tablet";
    pushDose("applied", caller, LARGE_PATIENT, round + "-first", "");
    String mutations =
        IntStream.range(0, mutationCount)
            .mapToObj(
                index ->
                    "{'key':'%s-%d-%s','patient':'%s','operations':[%s]}"
                        .formatted(
                            round,
                            index,
                            "k".repeat(100),
                            LARGE_PATIENT,
                            formatOperation(
                                "create", round + "-" + index, index + "0".repeat(300))))
            .collect(Collectors.joining(",", "{'mutations':[", "]}"));
    JsonNode response = new ApiCall(caller, "POST", "/v1/push", mutations).send(cluster, 0);
    if (!Set.copyOf(response.findValuesAsText("status")).equals(Set.of("applied"))) {
      throw new IllegalStateException("the push to " + LARGE_PATIENT + " got " + response);
    }
    String operation = formatOperation("update", round + "-7", "stale");
    push("held", "mirror-nurse/tablet", LARGE_PATIENT, round + "-stale", STALE_BASE, operation);
  }

  private void writeConflicts(String patient) throws Exception {
    String overwrite = STALE_BASE + "'onConflict':'overwrite',";
    pushDose("applied", DOCTOR, patient, KEY_OF_2109, "");
    pushDose("applied", NURSE, patient, "overwritten-conflict", overwrite);
    pushDose("applied", NURSE, patient, KEY_OF_2020, "");

    String order = formatOperation("create", "order", "5 mg");
    push("applied", DOCTOR, patient, "order", "", order);
    push("applied", NURSE, patient, "equal-value", STALE_BASE, order);

    push("applied", DOCTOR, patient, "allergy", "", formatOperation("create", "allergy", "0 mg"));
    String deletion = "{'op':'delete','record':'allergy'}";
    push("held", NURSE, patient, "stale-delete", STALE_BASE, deletion);
    push("applied", NURSE, patient, "delete", overwrite, deletion);
    push(
        "held",
        DOCTOR,
        patient,
        "recreate",
        STALE_BASE,
        formatOperation("create", "allergy", "1 mg"));

    push(
        "applied",
        ADMINISTRATOR,
        patient,
        "plan",
        STALE_BASE,
        formatOperation("create", "plan", "1 mg"));
    push(
        "held",
        ADMINISTRATOR,
        patient,
        "stale-plan",
        STALE_BASE,
        formatOperation("create", "plan", "2 mg"));
  }

  private void writeHeldAndPurged(String patient) throws Exception {
    for (String key : List.of("released", "discarded", "pending")) {
      push(
          "held",
          NURSE,
          patient,
          key,
          STALE_BASE + "'after':[],",
          formatOperation("update", "order", key),
          formatOperation("create", key, "7 mg"));
    }
    push(
        "held",
        NURSE,
        patient,
        "dependent",
        "'after':[{'key':'pending','fields':{'pending':['dose']}}],",
        formatOperation("update", "pending", "8 mg"));
    push("applied", NURSE, patient, "correction", "", formatOperation("update", "order", "10 mg"));
    JsonNode version = callAdmin("GET", "patients/" + patient, "").get("version");
    resolveHeldWrite(
        patient, "released", "release", "{'onConflict':'overwrite','version':" + version + "}");
    resolveHeldWrite(patient, "discarded", "discard", "");

    String misfiled = formatOperation("create", "misfiled", "2 mg");
    push(
        "applied",
        NURSE,
        patient,
        "misfiled",
        "",
        misfiled,
        formatOperation("create", "kept", "3 mg"));
    callAdmin(
        "POST",
        "purges",
        "{'scope':'records','patient':'%s','records':['misfiled','mistyped'],'reference':'case-1'}"
            .formatted(patient));
    push(
        "held",
        NURSE,
        patient,
        "names-purged",
        "",
        misfiled,
        formatOperation("create", "visit", "4 mg"));
  }

  private void writeAgainstPolicy(String patient) throws Exception {
    push(
        "applied",
        NURSE,
        patient,
        "sign",
        "'after':[],",
        formatOperation("create", "signed-1", "signed"));
    push(
        "held",
        NURSE,
        patient,
        "locked",
        "'after':[],",
        formatOperation("update", "signed-1", "9 mg"));
    push(
        "held",
        NURSE,
        patient,
        "schema",
        "'after':[],",
        "{'op':'create','record':'signed-2','set':{'pulse':'high'}}");
  }

  /** The chunk is JSON, as every response of the fixture is. */
  private void storeFiles(String round) throws Exception {
    String chunk = "{\"pixels\":\"" + round + "\"}";
    String operation =
        "{'op':'create','record':'photo','set':{'$attachment':{'size':%d,'mediaType':'image/png','encryptionKey':'%s','chunkHashes':['%s']}}}"
            .formatted(
                chunk.length(),
                "7".repeat(64),
                AttachmentDescriptor.computeHash(chunk.getBytes(UTF_8)));
    push("applied", NURSE, round + "-single", "photo", "'after':[],", operation);
    String path = "/v1/patients/" + round + "-single/attachments/photo/chunks/0";
    sendCall(new ApiCall(NURSE, "PUT", path, chunk));
    reads.add(new ApiCall(NURSE, "GET", path, ""));

    callAdmin("PUT", "reference/drugs-" + round, "{'version':7,'content':{'warfarin':'5 mg'}}");
    reads.add(ApiCall.ofAdminRead("reference"));
  }

  /** Every replica stores the bundles of a large team after a minute without bulk load. */
  private void storeBundles() throws Exception {
    for (int index = 0; index < BUNDLED_PATIENT_COUNT; index++) {
      String patient = "bundled-" + index;
      importPatient(patient, "'" + BUNDLED_TEAM + "'");
      sendCall(
          ApiCall.ofPush(
              ADMINISTRATOR, patient, "visit", "", formatOperation("create", "visit", patient)));
    }
    Thread.sleep(BUNDLE_DELAY_MILLIS);
  }

  private void changePatients(String round) throws Exception {
    String moved = round + "-moved";
    callAdmin("PUT", "patients/" + moved + "/teams", "{'teams':['east','south']}");
    pushDose("held", NURSE, moved, "after-move", "'team':'north',");
    pushDose("applied", "south-nurse/tablet", moved, "through-mirror", "'team':'south',");

    String assigned = round + "-assigned";
    callAdmin("PUT", "patients/" + assigned + "/teams", "{'teams':['north']}");
    importPatient(assigned, "'north'");
    patients.add(assigned);

    callAdmin("PUT", "patients/" + assigned + "/legal-hold", "{'reference':'case-4'}");
    reads.add(ApiCall.ofAdminRead("patients/" + assigned + "/legal-hold"));
    callAdmin(round.equals("a") ? "PUT" : "DELETE", "teams/south/late-notes", "");
    callAdmin("PUT", "teams/east/late-notes", "");

    String purged = round + "-purged";
    importPatient(purged, "'north','east'");
    saveCursors();
    for (String reference : List.of("case-2", "case-3")) {
      callAdmin(
          "POST",
          "purges",
          "{'scope':'patient','patient':'%s','reference':'%s'}".formatted(purged, reference));
    }
    patients.add(purged);
  }

  private void changeUsers(String round) throws Exception {
    String admission = "'team':'north','createPatient':true,";
    String locum = round + "-locum";
    callAdmin("PUT", "teams/north/members/" + locum, "{'sourceVersion':7}");
    callAdmin("DELETE", "teams/north/members/" + locum, "{'sourceVersion':6}");
    pushDose("applied", locum + "/tablet", round + "-admitted", "admission", admission);

    saveCursor(locum + "/lost", "north");
    callAdmin("DELETE", "users/" + locum + "/devices/lost", "");
    pushDose("held", locum + "/lost", round + "-shared", "lost-device", "");

    String former = round + "-former";
    callAdmin("PUT", "teams/north/members/" + former, "");
    saveCursor(former + "/tablet", "north");
    callAdmin("DELETE", "teams/north/members/" + former, "");
    pushDose("held", former + "/tablet", round + "-single", "former-member", "");
    pushDose("held", former + "/tablet", round + "-refused", "admission", admission);

    String suspended = round + "-suspended";
    callAdmin("PUT", "teams/north/members/" + suspended, "");
    callAdmin("PUT", "users/" + suspended + "/suspension", "");
    reads.add(ApiCall.ofAdminRead("users/" + suspended));
  }

  private List<Exchange> runReads() throws Exception {
    for (String team : TEAMS) {
      reads.add(ApiCall.ofPull(team + "-nurse/tablet", team, "{}"));
      reads.add(ApiCall.ofAdminRead("teams/" + team + "/members"));
      reads.add(ApiCall.ofAdminRead("teams/" + team + "/late-notes"));
      reads.add(ApiCall.ofAdminRead("teams/" + team + "/patients"));
    }
    for (String patient : patients) {
      reads.add(ApiCall.ofAdminRead("patients/" + patient));
      reads.add(ApiCall.ofAdminRead("audit?patient=" + patient));
    }
    writesByHeldPath.forEach(
        (path, write) -> {
          if (write.response().get("status").asText().equals("held")) {
            reads.add(ApiCall.ofAdminRead(path));
          }
        });
    reads.add(ApiCall.ofAdminRead("teams"));
    reads.add(ApiCall.ofAdminRead("purges"));
    List<Exchange> responses = new ArrayList<>();
    for (ApiCall read : reads) {
      ObjectNode response = (ObjectNode) read.send(cluster, 0);
      // A held write's review is computed by the rules of the running release, not stored.
      response.remove(List.of("history", "group"));
      // It depends on the current time.
      response.path("purges").forEach(purge -> ((ObjectNode) purge).remove("backupsExpireAt"));
      responses.add(new Exchange(read, response));
    }
    return responses;
  }

  /** Leaves access operations and outbox messages unfinished in the logs. */
  private void killDuringReassignments() throws Exception {
    for (String patient : movingPatients) {
      String moves =
          IntStream.range(0, 200)
              .mapToObj(
                  index ->
                      "{'method':'PUT','path':'/v1/admin/patients/%s/teams','body':{'teams':['%s']}}"
                          .formatted(patient, index % 2 == 0 ? "destination" : "source"))
              .collect(Collectors.joining(",", "{'requests':[", "]}"));
      var _ =
          cluster
              .getHttpClient()
              .sendAsync(
                  ApiCall.ofAdmin("POST", "batch", moves).createRequest(cluster, 0),
                  HttpResponse.BodyHandlers.discarding());
      Thread.sleep(20);
    }
    for (int node = 0; node < ReleaseFixture.NODE_COUNT; node++) {
      cluster.killNode(node);
    }
  }

  private static String[] listBackupArguments(String option) {
    return new String[] {
      "backup",
      "run",
      ReleaseFixture.BACKUP_DIRECTORY,
      "--key-file",
      ReleaseFixture.BACKUP_KEY_FILE,
      option
    };
  }

  private void runCommand(String... arguments) throws Exception {
    if (startCommand(arguments).waitFor() != 0) {
      throw new IllegalStateException("epochsync " + String.join(" ", arguments) + " has failed");
    }
  }

  private Process startCommand(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(cluster.getOptions().directory().toFile())
            .inheritIO();
    builder.environment().put("EPOCHSYNC_URL", String.join(",", cluster.getClientUrls()));
    builder.environment().put("EPOCHSYNC_TOKEN", cluster.createAdminToken());
    return builder.start();
  }

  private void saveCursors() throws Exception {
    for (String team : TEAMS) {
      saveCursor(team + "-nurse/tablet", team);
    }
  }

  private void saveCursor(String caller, String team) throws Exception {
    String cursor = ApiCall.ofPull(caller, team, "{}").send(cluster, 0).get("cursor").asText();
    reads.add(ApiCall.ofPull(caller, team, "{'maxBytes':8388608,'cursor':'" + cursor + "'}"));
  }

  private void importPatient(String patient, String teams) throws Exception {
    callAdmin(
        "POST",
        "import",
        "{'patient':'%s','teams':[%s],'records':[{'record':'chart','fields':{'pulse':64}}]}"
            .formatted(patient, teams));
  }

  private void pushDose(
      String expectedStatus, String caller, String patient, String key, String options)
      throws Exception {
    push(expectedStatus, caller, patient, key, options, formatOperation("create", "chart", key));
  }

  private void push(
      String expectedStatus,
      String caller,
      String patient,
      String key,
      String options,
      String... operations)
      throws Exception {
    ApiCall call = ApiCall.ofPush(caller, patient, key, options, operations);
    JsonNode result = call.send(cluster, 0).at("/results/0");
    if (!result.path("status").asText().equals(expectedStatus)) {
      throw new IllegalStateException(call + " got " + result + ", expected " + expectedStatus);
    }
    patients.add(patient);
    if (!expectedStatus.equals("rejected")) {
      writesByHeldPath.put(formatHeldPath(patient, key), new Exchange(call, result));
    }
  }

  private void resolveHeldWrite(String patient, String key, String decision, String body)
      throws Exception {
    String path = formatHeldPath(patient, key);
    JsonNode result = callAdmin("POST", path + "/" + decision, body);
    writesByHeldPath.put(path, new Exchange(writesByHeldPath.get(path).call(), result));
  }

  private static String formatHeldPath(String patient, String key) {
    return "patients/" + patient + "/held/" + key;
  }

  private JsonNode callAdmin(String method, String path, String body) throws Exception {
    return sendCall(ApiCall.ofAdmin(method, path, body));
  }

  private JsonNode sendCall(ApiCall call) throws Exception {
    JsonNode response = call.send(cluster, 0);
    if (response.has("code")) {
      throw new IllegalStateException(call + " got " + response);
    }
    return response;
  }
}
