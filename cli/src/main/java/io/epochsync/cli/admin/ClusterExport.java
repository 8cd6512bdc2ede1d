package io.epochsync.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochsync.backup.restore.RestoreTarget;
import io.epochsync.backup.writer.ExportSource;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportRecord;
import io.epochsync.core.recovery.ClusterManifest;
import io.epochsync.core.recovery.ExportPage;
import io.epochsync.core.recovery.RestoreBatch;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.json.Documents;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The calls of an export, a backup and a restore. Thread-safe. */
final class ClusterExport implements ExportMerger.Source, ExportSource, RestoreTarget {
  private static final String JSON = "application/json";
  private static final String BINARY = "application/octet-stream";
  private static final long RETRY_MILLIS = 1_000;

  private final AdminClient client;
  private final Output output;
  private final boolean waitsForever;
  private final boolean hasTokenFile;
  private volatile boolean wasAuthenticated;

  /** Where each stream's last page said to ask next, leader first. */
  private final Map<Integer, List<String>> replicasByStream = new ConcurrentHashMap<>();

  private interface Call<T> {
    T send() throws IOException;
  }

  /** With {@code waitsForever}, neither a timeout nor a late renewal of the token ends a call. */
  ClusterExport(ClusterOptions cluster, Output output, boolean waitsForever) throws IOException {
    client = cluster.createClient(output);
    hasTokenFile = cluster.hasTokenFile();
    this.output = output;
    this.waitsForever = waitsForever;
  }

  @Override
  public ClusterManifest readManifest() throws IOException {
    return ClusterManifest.CODEC.decode(sendBinary("GET", "/cluster/manifest", new byte[0]));
  }

  @Override
  public long readClockMillis() throws IOException {
    return repeatCall(client::readServerTime).plusSeconds(1).toEpochMilli();
  }

  @Override
  public List<String> startSnapshot() throws IOException {
    return Json.MAPPER
        .readTree(sendRequest("POST", "/export", JSON, JSON, new byte[0], List.of()))
        .findValuesAsText("cursor");
  }

  @Override
  public @Nullable ExportPage readPage(int stream, String cursor) throws IOException {
    try {
      ExportPage page =
          ExportPage.CODEC.decode(requestPage(stream, cursor, 0, ExportPage.MEDIA_TYPE));
      replicasByStream.put(stream, page.replicas());
      return page;
    } catch (AdminClient.RequestException e) {
      requireExpiry(e);
      return null;
    }
  }

  @Override
  public boolean isHistoryLost(int stream, String cursor) throws IOException {
    try {
      requestPage(stream, cursor, 0, ExportPage.MEDIA_TYPE);
      return false;
    } catch (AdminClient.RequestException e) {
      requireExpiry(e);
      return e.problem.hasCode(ErrorCode.HISTORY_CHANGED);
    }
  }

  @Override
  public void declareRestore(String name) throws IOException {
    byte[] body = Json.MAPPER.writeValueAsBytes(Map.of("name", name));
    try {
      sendRequest("POST", "/cluster/restores", JSON, JSON, body, List.of());
    } catch (AdminClient.RequestException e) {
      throw new IOException(
          "the cluster can be serving purged or revoked data; close it with 'epochsync admin restore"
              + " declare NAME', because "
              + e.getMessage(),
          e);
    }
  }

  @Override
  public List<ExportRecord> readPatient(String patient) throws IOException {
    byte[] page = requestPatient(patient, ExportPage.MEDIA_TYPE);
    return page == null ? List.of() : ExportPage.CODEC.decode(page).records();
  }

  @Override
  public void reportBackups(BackupCatalog.Report report) throws IOException {
    ObjectNode body =
        Json.MAPPER
            .createObjectNode()
            .put("target", report.target())
            .put("archivedThrough", Documents.formatTime(report.archivedMillis()));
    ArrayNode backups = body.putArray("backups");
    for (BackupCatalog.Backup backup : report.backups()) {
      backups
          .addObject()
          .put("startedAt", Documents.formatTime(backup.startedMillis()))
          .put("expiresAt", Documents.formatTime(backup.expiresMillis()));
    }
    sendRequest(
        "PUT", "/export/backups", JSON, JSON, Json.MAPPER.writeValueAsBytes(body), List.of());
  }

  @Override
  public ClusterManifest advanceRestore(ClusterManifest.Step step) throws IOException {
    return ClusterManifest.CODEC.decode(
        sendBinary("POST", "/cluster/restore-steps", ClusterManifest.Step.CODEC.encode(step)));
  }

  @Override
  public void writeBatch(RestoreBatch batch) throws IOException {
    sendBinary("POST", "/cluster/restore-items", RestoreBatch.CODEC.encode(batch));
  }

  @Override
  public JsonPage readJsonPage(int stream, String cursor, int waitSeconds) throws IOException {
    JsonPage page = JsonPage.parse(requestPage(stream, cursor, waitSeconds, JSON));
    replicasByStream.put(stream, page.replicas());
    return page;
  }

  @Override
  public @Nullable JsonPage readJsonPatient(String patient) throws IOException {
    byte[] page = requestPatient(patient, JSON);
    return page == null ? null : JsonPage.parse(page);
  }

  /** Throws {@code refusal} unless it says that the cluster cannot continue a cursor. */
  private static void requireExpiry(AdminClient.RequestException refusal) throws IOException {
    if (!refusal.problem.hasCode(ErrorCode.EXPORT_CURSOR_EXPIRED)
        && !refusal.problem.hasCode(ErrorCode.HISTORY_CHANGED)) {
      throw refusal;
    }
  }

  private byte[] requestPage(int stream, String cursor, int waitSeconds, String mediaType)
      throws IOException {
    return sendRequest(
        "POST",
        "/export/pages",
        JSON,
        mediaType,
        Json.MAPPER.writeValueAsBytes(Map.of("cursor", cursor, "waitSeconds", waitSeconds)),
        replicasByStream.getOrDefault(stream, List.of()));
  }

  /** Returns the page with the patient's state, or null if it was purged or is lost. */
  private byte @Nullable [] requestPatient(String patient, String mediaType) throws IOException {
    try {
      String path = AdminSubcommand.buildPath("/export/patients/{}", patient);
      return sendRequest("GET", path, JSON, mediaType, new byte[0], List.of());
    } catch (AdminClient.RequestException e) {
      if (e.problem.hasCode(ErrorCode.NOT_FOUND)) {
        return null;
      }
      // Only a permanently closed cluster answers so, and its other patients must still be saved.
      if (e.problem.hasCode(ErrorCode.HISTORY_CHANGED)) {
        output.printDiagnostic(
            "Warning: the records of patient "
                + patient
                + " are lost, and only an earlier backup has them");
        return null;
      }
      throw e;
    }
  }

  private byte[] sendBinary(String method, String path, byte[] body) throws IOException {
    return sendRequest(method, path, BINARY, BINARY, body, List.of());
  }

  private byte[] sendRequest(
      String method, String path, String contentType, String accept, byte[] body, List<String> urls)
      throws IOException {
    return repeatCall(() -> client.sendBytes(method, path, contentType, accept, body, urls));
  }

  private <T> T repeatCall(Call<T> call) throws IOException {
    while (true) {
      try {
        T result = call.send();
        wasAuthenticated = true;
        return result;
      } catch (AdminClient.RequestException e) {
        boolean awaitsToken =
            hasTokenFile && wasAuthenticated && e.problem.hasCode(ErrorCode.UNAUTHENTICATED);
        if (!waitsForever || !(e.problem.isTransient() || awaitsToken)) {
          throw e;
        }
        output.printProgress("Waiting for the cluster: " + e.problem);
        AdminClient.sleepMillis(RETRY_MILLIS);
      }
    }
  }
}
