package io.epochsync.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.epochsync.client.Attachment;
import io.epochsync.client.ClientConfig;
import io.epochsync.client.ClientRuntime;
import io.epochsync.client.ConflictRules;
import io.epochsync.client.Edit;
import io.epochsync.client.PatientView;
import io.epochsync.client.SyncClient;
import io.epochsync.client.query.Query;
import io.epochsync.client.query.QueryRow;
import io.epochsync.client.routing.Backoff;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.runtime.Transport;
import io.epochsync.client.sqlite.SqliteStorage;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Operation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs applications of the Java client for the tests in clients/typescript/test. Each line of the
 * standard input is a JSON command for one application, and gets a line with the same {@code id}.
 * typescript-application.js describes the commands.
 */
final class JavaApplications {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);

  private JavaApplications() {}

  public static void main(String[] arguments) throws IOException {
    Map<Integer, Application> applications = new HashMap<>();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonNode request = MAPPER.readTree(line);
      Application application =
          applications.computeIfAbsent(request.get("application").asInt(), _ -> new Application());
      Thread.ofPlatform().start(() -> System.out.println(application.handleRequest(request)));
    }
    System.exit(0);
  }

  private static final class Application {
    private final Map<String, PatientView> viewsByForm = new ConcurrentHashMap<>();
    private volatile String token;
    private volatile SyncClient client;
    private volatile List<QueryRow> watchedRows = List.of();

    JsonNode handleRequest(JsonNode request) {
      ObjectNode response = MAPPER.createObjectNode().set("id", request.get("id"));
      try {
        switch (request.get("command").asText()) {
          case "setToken" -> token = request.path("token").textValue();
          case "open" -> client = openClient(request);
          case "close" -> client.close();
          case "sync" ->
              client.sync(Duration.ofMillis(request.get("timeoutMillis").asLong())).join();
          case "startFollowing" -> client.startFollowing();
          case "stopFollowing" -> client.stopFollowing();
          case "setPriorityPatients" ->
              client.setPriorityPatients(
                  request.get("patients").valueStream().map(JsonNode::asText).toList());
          case "readSyncTimes" ->
              response.putPOJO(
                  "result",
                  request.get("patients").valueStream().map(this::readSyncMillis).toList());
          case "readPatient" -> response.set("result", readPatient(request));
          case "query" -> response.set("result", runQuery(request));
          case "watchQuery" ->
              client.watchQuery(parseQuery(request), (rows, _) -> watchedRows = rows);
          case "readWatchedRows" -> response.putPOJO("result", watchedRows);
          case "write" -> response.put("result", client.write(createEdit(request)));
          case "listWrites" -> response.set("result", listWrites());
          case "dismissWrite" -> client.dismissWrite(request.get("key").asText());
          case "fetchAwaitingWrites" ->
              response.putPOJO(
                  "result",
                  client.fetchAwaitingWrites(request.get("patient").asText(), CALL_TIMEOUT).join());
          case "withdrawWrite" ->
              client
                  .withdrawWrite(
                      request.get("patient").asText(), request.get("key").asText(), CALL_TIMEOUT)
                  .join();
          case "replaceWrite" ->
              response.put(
                  "result",
                  client
                      .replaceWrite(request.get("key").asText(), createEdit(request), CALL_TIMEOUT)
                      .join());
          case "attach" -> response.put("result", client.write(createAttachmentEdit(request)));
          case "downloadAttachment" ->
              client
                  .downloadAttachment(
                      request.get("patient").asText(), request.get("record").asText(), CALL_TIMEOUT)
                  .join()
                  .ifPresent(attachment -> response.put("result", attachment.bytes()));
          case "listUploads" -> response.putPOJO("result", client.listUploads());
          case "dismissUpload" -> client.dismissUpload(request.get("key").asText());
          case "readCpuMillis" ->
              response.put(
                  "result",
                  ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis());
          case "wipe" -> client.wipe(request.get("force").asBoolean());
          default -> throw new IllegalArgumentException("unknown command in " + request);
        }
      } catch (RuntimeException error) {
        response.put("error", error.toString());
      }
      return response;
    }

    private SyncClient openClient(JsonNode request) {
      ClientConfig config =
          ClientConfig.of(
                  List.of(request.get("url").asText()),
                  () -> Objects.requireNonNull(token, "no user is signed in"))
              .withBackoff(new Backoff.Policy(1, 20))
              .withConflictRules(parseRules(request.path("conflictRules")));
      for (var index : request.path("indexes").properties()) {
        config =
            config.withIndex(
                index.getKey(),
                index.getValue().get("recordPrefix").asText(),
                MAPPER.convertValue(index.getValue().get("fields"), String[].class));
      }
      Path file = Path.of(request.get("path").asText());
      return SyncClient.open(
          config,
          request.has("encryptionKey")
              ? SqliteStorage.openEncrypted(
                  file, HexFormat.of().parseHex(request.get("encryptionKey").asText()))
              : SqliteStorage.open(file),
          createRuntime(request.path("uploadFailureSeed")));
    }

    /** With a {@code seed}, two of three chunks fail. */
    private static ClientRuntime createRuntime(JsonNode seed) {
      ClientRuntime runtime = ClientRuntime.createDefault(null);
      if (seed.isMissingNode()) {
        return runtime;
      }
      Random random = new Random(seed.asLong());
      Transport transport =
          new Transport() {
            @Override
            public Cancellable send(Request request, ResponseHandler handler) {
              if (request.method().equals("PUT") && random.nextInt(3) > 0) {
                CompletableFuture.runAsync(() -> handler.onFailure("the link has failed"));
                return () -> {};
              }
              return runtime.transport().send(request, handler);
            }

            @Override
            public void close() {
              runtime.transport().close();
            }
          };
      return new ClientRuntime(transport, runtime.scheduler(), runtime.random());
    }

    private static Edit createAttachmentEdit(JsonNode request) {
      return Edit.ofAttachment(
          request.get("patient").asText(),
          new Attachment(
              request.get("record").asText(),
              request.get("mediaType").asText(),
              Base64.getDecoder().decode(request.get("bytes").asText())));
    }

    private static Query parseQuery(JsonNode request) {
      Query query = Query.of(request.get("index").asText());
      for (var member : request.properties()) {
        JsonNode value = member.getValue();
        query =
            switch (member.getKey()) {
              case "equals" -> query.withEquals(MAPPER.convertValue(value, Object[].class));
              case "from" -> query.withFrom(MAPPER.convertValue(value, Object.class));
              case "to" -> query.withTo(MAPPER.convertValue(value, Object.class));
              case "patients" ->
                  query.withPatients(value.valueStream().map(JsonNode::asText).toList());
              case "limit" -> query.withLimit(value.asInt());
              default -> query;
            };
      }
      return query;
    }

    private JsonNode runQuery(JsonNode request) {
      Query query = parseQuery(request);
      long startNanos = System.nanoTime();
      List<QueryRow> rows = client.query(query);
      double durationMillis = (System.nanoTime() - startNanos) / 1e6;
      return MAPPER.createObjectNode().put("durationMillis", durationMillis).putPOJO("rows", rows);
    }

    private static ConflictRules parseRules(JsonNode options) {
      ConflictRules rules = ConflictRules.NONE;
      for (JsonNode prefix : options.path("wholeRecords")) {
        rules = rules.withWholeRecords(prefix.asText());
      }
      for (var fields : options.path("overwriteFields").properties()) {
        for (JsonNode field : fields.getValue()) {
          rules = rules.withOverwriteField(fields.getKey(), field.asText());
        }
      }
      return rules;
    }

    private long readSyncMillis(JsonNode patient) {
      return client
          .getPatient(patient.asText())
          .map(PatientView::syncedAt)
          .map(Instant::toEpochMilli)
          .orElse(0L);
    }

    private JsonNode readPatient(JsonNode request) {
      PatientView view = client.getPatient(request.get("patient").asText()).orElse(null);
      if (view == null) {
        return MAPPER.nullNode();
      }
      viewsByForm.put(request.path("form").asText(), view);
      ObjectNode records = MAPPER.createObjectNode();
      view.records()
          .forEach(
              (record, fields) -> {
                ObjectNode values = records.putObject(record);
                fields.forEach((field, json) -> values.putRawValue(field, new RawValue(json)));
              });
      return records;
    }

    private Edit createEdit(JsonNode request) {
      Edit edit =
          Edit.of(
              request.get("patient").asText(),
              request
                  .get("operations")
                  .valueStream()
                  .map(Application::parseOperation)
                  .toArray(Operation[]::new));
      if (request.has("form")) {
        edit = edit.withBaseVersion(viewsByForm.get(request.get("form").asText()).version());
      }
      if (request.has("newPatientTeam")) {
        edit = edit.createPatientIn(request.get("newPatientTeam").asText());
      }
      return request.path("overwrites").asBoolean() ? edit.overwriteOnConflict() : edit;
    }

    private static Operation parseOperation(JsonNode operation) {
      return new Operation(
          Operation.Kind.valueOf(operation.get("op").asText().toUpperCase(Locale.ROOT)),
          operation.get("record").asText(),
          operation
              .path("set")
              .propertyStream()
              .map(field -> Edit.createTextField(field.getKey(), field.getValue().asText()))
              .toList(),
          operation.path("unset").valueStream().map(JsonNode::asText).toList());
    }

    private JsonNode listWrites() {
      ArrayNode writes = MAPPER.createArrayNode();
      for (LocalWrite write : client.listWrites()) {
        String status = write.isQueued() ? "queued" : write.result().status().name();
        String reason = write.result() == null ? "" : String.valueOf(write.result().reason());
        ArrayNode values =
            writes
                .addObject()
                .put("key", write.mutation().key())
                .put("status", status.toLowerCase(Locale.ROOT))
                .put("reason", reason.toLowerCase(Locale.ROOT))
                .putArray("values");
        for (Operation operation : write.mutation().operations().decode()) {
          for (Field field : operation.set()) {
            values.addRawValue(new RawValue(field.getJsonText()));
          }
        }
      }
      return writes;
    }
  }
}
