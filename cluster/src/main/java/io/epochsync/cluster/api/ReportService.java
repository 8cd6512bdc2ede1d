package io.epochsync.cluster.api;

import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.model.Author;
import io.epochsync.core.page.CursorExplanation;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Member;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calls with which administrators reconcile and audit. None returns a field value or changes
 * anything. Threads and failures are as in {@link AdminService}.
 */
public interface ReportService {
  /** A patient as one of its teams has it. */
  record PatientSummary(String patient, List<String> teams, long assignmentEpoch, long version) {}

  /** Selects the events from {@code sinceMillis} that concern {@code target}, or any if null. */
  record AuditFilter(@Nullable Target target, long sinceMillis) {}

  /** The text of a cursor, and the team and reader that would pull with it. */
  record CursorQuery(String team, Author reader, String cursor) {}

  /** A user's entry, and the stores that have ever pulled one of the user's teams. */
  record UserReport(Directory.UserListing user, List<DeviceSync> stores) {}

  /** Whether a device is revoked for all users, and its stores that have ever pulled a team. */
  record DeviceReport(boolean isRevoked, List<DeviceSync> stores) {}

  CompletableFuture<UserReport> readUser(String user);

  CompletableFuture<DeviceReport> readDevice(String device);

  /** Returns all patients that are not purged, with or without a team, in ID order. */
  CompletableFuture<AdminService.Listing<Directory.PatientListing>> listAllPatients(
      @Nullable String after, int limit, boolean allowsPartial);

  /** Returns members in order of user ID. */
  CompletableFuture<AdminService.Listing<Member>> listMembers(
      String team, @Nullable String after, int limit);

  /** Returns the stores that have pulled {@code team}, in order of user, device and store. */
  CompletableFuture<AdminService.Listing<DeviceSync>> listDevices(
      String team, @Nullable String after, int limit);

  /** Returns patients in ID order. */
  CompletableFuture<AdminService.Listing<PatientSummary>> listPatients(
      String team, @Nullable String after, int limit);

  /** Returns purges, newest first. */
  CompletableFuture<AdminService.Listing<Purge>> listPurges(
      @Nullable String after, int limit, boolean allowsPartial);

  /** Returns events, oldest first. */
  CompletableFuture<AdminService.Listing<AuditEvent>> listAuditEvents(
      AuditFilter filter, @Nullable String after, int limit, boolean allowsPartial);

  /** Returns the devices that have lost {@code patient} in a team, and may still hold it. */
  CompletableFuture<List<DeviceSync>> listPendingDevices(String patient);

  CompletableFuture<CursorExplanation> explainCursor(CursorQuery query);
}
