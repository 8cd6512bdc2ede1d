package io.epochsync.bench.fault;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochsync.bench.fault.AdminLoad.TimedResponse;
import io.epochsync.bench.fault.HistoryEntry.ExportCatchUp;
import io.epochsync.bench.fault.HistoryEntry.ExportExpiry;
import io.epochsync.bench.fault.HistoryEntry.ExportPage;
import io.epochsync.bench.fault.HistoryEntry.ExportStart;
import io.epochsync.bench.load.Tasks;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads and records the export by the rules of docs/reference/export.md. It starts from a new
 * snapshot regularly, so that snapshots meet faults and moves. Owned by one thread, except as
 * noted.
 */
final class ExportLoad {
  private static final long SNAPSHOT_INTERVAL_MICROS = 20_000_000;
  private static final List<Integer> PAGE_SIZES = List.of(64 << 10, 1 << 20);

  private final ClusterCaller caller;
  private final AdminLoad admin;
  private final Map<String, Boolean> hasStateByPatient = new ConcurrentHashMap<>();
  private List<StreamPosition> streams = List.of();
  private long snapshotStart;
  private volatile boolean isExpired;
  private volatile long currentSince;

  private static final class StreamPosition {
    String cursor;

    StreamPosition(JsonNode stream) {
      cursor = stream.path("cursor").asText();
    }
  }

  ExportLoad(ClusterCaller caller, AdminLoad admin) {
    this.caller = caller;
    this.admin = admin;
    currentSince = caller.getMicros();
  }

  /** Returns the time before which the export needs no more events. Any thread may call it. */
  long getCurrentSince() {
    return currentSince;
  }

  /** Reads every stream up to a heartbeat. */
  void catchUp() {
    long start = caller.getMicros();
    if (start - snapshotStart > SNAPSHOT_INTERVAL_MICROS) {
      startSnapshot();
    }
    Tasks.runAll(streams, this::readStream);
    while (isExpired) {
      caller.recordEntry(new ExportExpiry(start, caller.getMicros()));
      startSnapshot();
      Tasks.runAll(streams, this::readStream);
    }
    Map.copyOf(hasStateByPatient)
        .forEach(
            (patient, hasState) -> {
              if (!hasState) {
                readPage(HttpMethod.GET, "export/patients/" + patient, Map.of(), 404);
                hasStateByPatient.put(patient, true);
              }
            });
    caller.recordEntry(new ExportCatchUp(start, caller.getMicros()));
    currentSince = start;
  }

  private void startSnapshot() {
    TimedResponse response =
        admin.sendCall(admin.createRequest(HttpMethod.POST, "export", Map.of()));
    streams = response.body().path("streams").valueStream().map(StreamPosition::new).toList();
    hasStateByPatient.clear();
    snapshotStart = response.end();
    isExpired = false;
    caller.recordEntry(new ExportStart(response.start(), response.end()));
  }

  private void readStream(StreamPosition stream) {
    while (true) {
      Map<String, ?> body =
          Map.of("cursor", stream.cursor, "maxBytes", ClusterCaller.drawElement(PAGE_SIZES));
      TimedResponse response = readPage(HttpMethod.POST, "export/pages", body, 409);
      if (response.isRefusal()) {
        // A backup closes the cluster after history_changed, which no fault of a minority
        // justifies.
        if (!response.body().path("code").asText().equals("export_cursor_expired")) {
          throw new IllegalStateException("a page of the export got " + response.body());
        }
        isExpired = true;
        return;
      }
      stream.cursor = response.body().path("cursor").asText();
      if (response.body().hasNonNull("heartbeat")) {
        return;
      }
    }
  }

  private TimedResponse readPage(
      HttpMethod method, String path, Map<String, ?> body, int refusalStatus) {
    TimedResponse response = admin.sendCall(admin.createRequest(method, path, body), refusalStatus);
    List<ExportEvent> events =
        response
            .body()
            .path("events")
            .valueStream()
            .filter(event -> !List.of("purge", "audit").contains(event.path("type").asText()))
            .map(ExportEvent::parseEvent)
            .toList();
    for (ExportEvent event : events) {
      if (event.hasWholePatient() || event.type().equals(ExportEvent.PATIENT_ACCESS)) {
        hasStateByPatient.merge(event.patient(), event.hasWholePatient(), Boolean::logicalOr);
      }
    }
    if (!events.isEmpty()) {
      caller.recordEntry(new ExportPage(response.start(), response.end(), events));
    }
    return response;
  }
}
