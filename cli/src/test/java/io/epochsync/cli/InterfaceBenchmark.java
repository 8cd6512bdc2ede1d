package io.epochsync.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.Edit;
import io.epochsync.client.SyncClient;
import io.epochsync.client.SyntheticTeam;
import io.epochsync.client.TimingTable;
import io.epochsync.client.runtime.TrustStores;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the import and batch commands, the JSON API and the Java client on three nodes with TLS,
 * one call at a time, and checks every patient after each download. Round 0 runs on cold JVMs.
 * docs/reference/performance.md has the command.
 */
public final class InterfaceBenchmark {
  private static final int ROUND_COUNT = Integer.getInteger("rounds", 4);
  private static final int MUTATIONS_PER_PUSH = 1000;
  private static final int MAX_QUEUED_WRITE_COUNT = 5000;
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final List<Input> INPUTS =
      List.of(
          new Input("small", 10, 30, 100),
          new Input("team", 1500, 30, 100_000),
          new Input("many-patients", 30_000, 1, 30_000),
          new Input("large-patient", 1, 9000, 30_000));

  private record Input(String name, int patientCount, int recordsPerPatient, int changeCount) {
    int getRecordCount() {
      return patientCount * recordsPerPatient;
    }
  }

  private final LocalCluster cluster;
  private final Input input;
  private final TimingTable results;

  /** Each team has one member, whose ID is that of the team. */
  private final String team;

  private final String targetTeam;
  private final SyntheticTeam model;
  private final List<String> patients = new ArrayList<>();

  private InterfaceBenchmark(LocalCluster cluster, Input input, int round, TimingTable results) {
    this.cluster = cluster;
    this.input = input;
    this.results = results;
    team = input.name + "-" + round;
    targetTeam = team + "-target";
    model = new SyntheticTeam(team + "-p", input.patientCount, input.recordsPerPatient);
  }

  /** Takes the directory for the data, and optionally the names of the inputs to run. */
  public static void main(String[] arguments) throws Exception {
    Path directory =
        Files.createTempDirectory(Path.of(arguments.length > 0 ? arguments[0] : "."), "benchmark");
    List<String> names = Stream.of(arguments).skip(1).toList();
    TimingTable results = new TimingTable();
    try (LocalCluster cluster =
        LocalCluster.startTemporary(
            LocalClusterOptions.of(directory, 3, 64, LocalClusterOptions.findFreeBasePort(3))
                .withTls(true)
                .withJvmOptions(List.of("-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch")))) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (Input input : INPUTS) {
          if (names.isEmpty() || names.contains(input.name)) {
            new InterfaceBenchmark(cluster, input, round, results).runRound();
          }
        }
      }
    } finally {
      results.printRows();
    }
  }

  private void runRound() throws Exception {
    runAdminCommand(
        "batch",
        writeLines(
            Stream.of(team, targetTeam)
                .flatMap(name -> Stream.of(name, name + "/members/" + name))
                .map(path -> createCall("teams/" + path))));
    Path importFile =
        writeLines(IntStream.range(0, input.patientCount).mapToObj(this::createImportLine));
    measureTask(
        "admin import, records",
        input.getRecordCount(),
        () -> runAdminCommand("import", importFile));
    try (JsonTablet tablet = new JsonTablet(cluster, readTrustStore(), team);
        JsonTablet gainingTablet = new JsonTablet(cluster, readTrustStore(), targetTeam);
        SyncClient client = openClient()) {
      measureDownloads("first sync, records", input.getRecordCount(), tablet, client);
      measurePushes(tablet);
      measureDownloads("catch-up, changes", input.changeCount, tablet, client);
      measureQueuedWrites(client);
      measureReassignment(gainingTablet, client);
    }
  }

  private void measureDownloads(String name, int itemCount, JsonTablet tablet, SyncClient client)
      throws Exception {
    measureTask("JSON " + name, itemCount, tablet::pullPages);
    measureTask("Java " + name, itemCount, () -> client.sync(TIMEOUT).join());
    model.checkPatients(tablet.parsePages()::get);
    model.checkPatients(patient -> client.getPatient(patient).orElseThrow().records());
  }

  private void measurePushes(JsonTablet tablet) throws Exception {
    List<List<Mutation>> pushes =
        IntStream.range(0, input.changeCount)
            .mapToObj(this::createMutation)
            .gather(Gatherers.windowFixed(MUTATIONS_PER_PUSH))
            .toList();
    measureTask(
        "JSON push, changes",
        input.changeCount,
        () -> {
          for (List<Mutation> push : pushes) {
            tablet.pushMutations(push);
          }
        });
  }

  private void measureQueuedWrites(SyncClient client) throws Exception {
    int writeCount = Math.min(input.changeCount, MAX_QUEUED_WRITE_COUNT);
    for (int index = 0; index < writeCount; index++) {
      Event.Change change = model.createChange(index);
      client.write(Edit.of(change.patient(), change.operations().decode().getFirst()));
    }
    measureTask("Java upload, queued writes", writeCount, () -> client.sync(TIMEOUT).join());
  }

  private void measureReassignment(JsonTablet gainingTablet, SyncClient client) throws Exception {
    gainingTablet.pullPages();
    Path batchFile =
        writeLines(
            patients.stream()
                .map(
                    patient ->
                        createCall("patients/" + patient + "/teams")
                            .putPOJO("body", Map.of("teams", List.of(targetTeam)))));
    measureTask(
        "admin batch, reassignments", patients.size(), () -> runAdminCommand("batch", batchFile));
    measureTask("JSON pull, gained patients", patients.size(), gainingTablet::pullPages);
    measureTask("Java sync, lost patients", patients.size(), () -> client.sync(TIMEOUT).join());
    model.checkPatients(gainingTablet.parsePages()::get);
    if (!client.listPatients(team).isEmpty()) {
      throw new AssertionError("the client kept patients that left team " + team);
    }
  }

  private ObjectNode createImportLine(int patientIndex) {
    Event.State state = model.createState(patientIndex);
    patients.add(state.patient());
    ObjectNode line = JsonNodeFactory.instance.objectNode().put("patient", state.patient());
    ArrayNode records = line.putPOJO("teams", List.of(team)).putArray("records");
    for (Operation record : state.records().decode()) {
      ObjectNode fields = records.addObject().put("record", record.record()).putObject("fields");
      record
          .set()
          .forEach(field -> fields.putRawValue(field.name(), new RawValue(field.getJsonText())));
    }
    return line;
  }

  private Mutation createMutation(int index) {
    Event.Change change = model.createChange(index);
    return new Mutation(
        "key-" + index,
        change.patient(),
        change.operations(),
        Mutation.NO_BASE_VERSION,
        team,
        false,
        false);
  }

  private static ObjectNode createCall(String path) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("method", "PUT")
        .put("path", "/v1/admin/" + path);
  }

  private Path writeLines(Stream<ObjectNode> lines) throws IOException {
    return Files.write(
        getDirectory().resolve("input.jsonl"), lines.map(ObjectNode::toString).toList());
  }

  /** Starts the launcher, because a user also waits for the JVM and runs with its options. */
  private void runAdminCommand(String command, Path file) throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "bin/epochsync",
            "admin",
            "--data-dir",
            getDirectory().toString(),
            command,
            file.toString());
    builder.environment().put("EPOCHSYNC_SKIP_BUILD", "1");
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("admin " + command + " failed: " + output);
    }
  }

  private SyncClient openClient() throws Exception {
    return SyncClient.open(
        ClientConfig.of(cluster.getClientUrls(), () -> cluster.createDeviceToken(team, "java")),
        SqliteStorage.open(getDirectory().resolve(team + ".db")),
        readTrustStore());
  }

  private KeyStore readTrustStore() throws Exception {
    try (InputStream pem = Files.newInputStream(cluster.getAuthorityFile())) {
      return TrustStores.readPem(pem);
    }
  }

  private Path getDirectory() {
    return cluster.getOptions().directory();
  }

  private void measureTask(String name, int itemCount, TimingTable.Task<Exception> task)
      throws Exception {
    results.measureTask(input.name + ": " + name, itemCount, task);
  }
}
