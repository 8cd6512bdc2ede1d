package io.epochsync.bench.fault;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.epochsync.protocol.MutationResult;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a client sent and received. Times are microseconds since 1970 on the recorder's monotonic
 * clock: {@code start} precedes the request's first byte, and {@code end} follows the response's
 * last.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "entry")
sealed interface HistoryEntry {
  /** The {@code end} of a call that was not acknowledged, and may take effect at any later time. */
  long NEVER = Long.MAX_VALUE;

  record Device(String user, String id) {}

  /**
   * A mutation. Each one stores a unique value in {@link #KEY_FIELD}, which identifies its change:
   * its key, unless a client library chooses that.
   *
   * @param after the keys of the writes that it depends on
   */
  record KeyedWrite(String key, String patient, List<RecordEdit> edits, List<String> after) {
    static final String CHART = "chart";
    static final String KEY_FIELD = "lastKey";
  }

  /**
   * The result of one mutation.
   *
   * @param reason null if it was applied; {@code UNAVAILABLE} also stands for a missing response
   */
  record Outcome(MutationResult.@Nullable Reason reason, long version, boolean duplicate) {
    static final Outcome UNKNOWN = new Outcome(MutationResult.Reason.UNAVAILABLE, 0, false);

    static Outcome of(MutationResult result) {
      return new Outcome(result.reason(), result.version(), result.duplicate());
    }
  }

  /** The version that the author of a write saw. Only such a write is checked for conflicts. */
  record WriteBase(String key, long version) implements HistoryEntry {}

  /** One attempt of a push. */
  record PushAttempt(
      long start,
      long end,
      String url,
      Device device,
      List<KeyedWrite> writes,
      List<Outcome> outcomes)
      implements HistoryEntry {}

  /**
   * An administrator's release or discard of a held write, with all its attempts. The writes of one
   * release have the same {@code start} and {@code end}.
   */
  record HeldDecision(long start, long end, String key, boolean isRelease, Outcome outcome)
      implements HistoryEntry {}

  /**
   * An administrator's read of a held or discarded write.
   *
   * @param edits its operations, or an empty list for status 404
   * @param group the keys of the held writes that must be released together with it
   */
  record Review(long start, long end, String key, List<RecordEdit> edits, List<String> group)
      implements HistoryEntry {}

  /** The purge of a discarded write by its key. */
  record WritePurge(long start, long end, String key) implements HistoryEntry {}

  record Assignment(long start, long end, String patient, List<String> teams)
      implements HistoryEntry {}

  record Membership(long start, long end, String user, String team, boolean isMember)
      implements HistoryEntry {}

  record DeviceRevocation(long start, long end, Device device) implements HistoryEntry {}

  /** The purge of a record, or of the patient if {@code record} is empty. */
  record Purge(long start, long end, String patient, String record) implements HistoryEntry {}

  record Truncation(long start, long end) implements HistoryEntry {}

  /**
   * A whole page. It answers the cursor of the previous page of the same device and team.
   *
   * @param start the start of the request, which the pages of a stream share
   * @param earliestArrival a time at which the recorder's kernel had not received the whole page
   * @param hasToken false if only the cursor authenticated the request
   */
  record ReceivedPage(
      long start,
      long end,
      String url,
      Device device,
      String team,
      long earliestArrival,
      boolean hasToken,
      List<PageEvent> events,
      boolean hasMore)
      implements HistoryEntry {
    String describeRequest() {
      return "page of %s for %s from %s (%d to %d)".formatted(team, device.id(), url, start, end);
    }
  }

  /** Status 403 for a pull without a cursor. */
  record RefusedPull(long start, long end, Device device, String team) implements HistoryEntry {}

  /** Status 401 for a pull with a cursor but no token, which means that nothing was removed. */
  record PullWithoutRemovals(long start, long end, String url, Device device, String team)
      implements HistoryEntry {}

  /** An administrator's read. Status 404 is recorded as the version {@link #NOT_FOUND}. */
  record PatientRead(long start, long end, String patient, long version, List<RecordEdit> records)
      implements HistoryEntry {
    static final long NOT_FOUND = -1;
  }

  record ShownPatient(String patient, long version, List<RecordEdit> records) {}

  /** A successful sync of a client library, and all that the library shows afterwards. */
  record ClientSync(long start, long end, Device device, List<ShownPatient> patients)
      implements HistoryEntry {}

  /** The start of an export from a new snapshot. It replaces the previous export. */
  record ExportStart(long start, long end) implements HistoryEntry {}

  record ExportPage(long start, long end, List<ExportEvent> events) implements HistoryEntry {
    String describeRequest() {
      return "page of the export (%d to %d)".formatted(start, end);
    }

    List<PageEvent> listChanges() {
      return events.stream()
          .filter(event -> event.type().equals(ExportEvent.CHANGE))
          .map(event -> PageEvent.createChange(event.patient(), event.version(), event.edits()))
          .toList();
    }
  }

  /** Every stream of the export has returned a heartbeat to a request in this interval. */
  record ExportCatchUp(long start, long end) implements HistoryEntry {}

  /**
   * Status 409 for a stream. Truncations spare its events only while the nodes' clocks are right.
   */
  record ExportExpiry(long start, long end) implements HistoryEntry {}

  /**
   * A response that the API does not permit, or a call without an answer after the faults ended.
   */
  record FailedCall(long end, String detail) implements HistoryEntry {}

  /**
   * An event of the audit trail, or the purge that such an event describes.
   *
   * @param owner the patient, or the user of a device
   * @param id the record, key or device, or the empty string for a whole patient
   */
  record AuditEvent(String action, String owner, String id) {}

  /** The listings after the load: the audit trail, and the purges whose status is erased. */
  record FinalListings(List<AuditEvent> auditEvents, Set<AuditEvent> erasedPurges)
      implements HistoryEntry {}

  /** The end of a complete history, with the keys of the writes that the cluster still holds. */
  record Completion(long loadStart, long loadEnd, Set<String> heldKeys) implements HistoryEntry {}
}
