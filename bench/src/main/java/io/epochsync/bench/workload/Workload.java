package io.epochsync.bench.workload;

import io.epochsync.protocol.Limits;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file. docs/reference/benchmark.md defines the keys. Components hold the
 * file's values; {@link #scaleCount} and {@link #scale} apply to the counts and rates that depend
 * on the scale.
 */
public record Workload(
    String name,
    long seed,
    double scale,
    long teamCount,
    long tabletCount,
    long recordCount,
    double recordsPerPatient,
    int fieldsPerRecord,
    double recordBytes,
    double teamSizeSigma,
    List<Double> teamsPerTablet,
    List<Double> teamsPerPatient,
    double patientZipfExponent,
    double fieldZipfExponent,
    UpdateTargets updateTargets,
    List<WriteKind> writeMix,
    double duplicatePushFraction,
    ConflictPolicy onConflict,
    double writesPerVisit,
    List<BacklogSegment> backlog,
    double retentionHours,
    long reassignmentsPerDay,
    double reassignmentReturnFraction,
    long membershipRevocationsPerDay,
    double membershipRegainFraction,
    long purgesPerDay,
    long stormTabletCount,
    double stormTeamFraction,
    double stormArrivalSeconds,
    List<OfflineRange> offlineHours,
    double firstTimeFraction,
    double queuedWritesPerOfflineHour,
    long priorityPatientsPerTablet,
    List<LinkProfile> linkProfiles,
    double warmupSeconds,
    double durationSeconds,
    double timeoutSeconds,
    long liveTabletCount,
    double livePollSeconds,
    double liveWritesPerSecond,
    List<AccessEvent> accessEvents,
    boolean awaitErasure,
    List<Fault> faults) {
  private static final double MAX_COUNT = 1e12;
  private static final double MAX_VALUE_BYTES = 512 << 10;

  /** The probabilities of the record that an update changes. */
  public record UpdateTargets(double patient, double newestVisit, double anyVisit) {
    public UpdateTargets {
      requireWeights("update_targets", List.of(patient, newestVisit, anyVisit));
    }
  }

  /** What a write does to its record. */
  public enum WriteOperation {
    UPDATE,
    CREATE,
    DELETE
  }

  /** The {@code onConflict} of every mutation. */
  public enum ConflictPolicy {
    OVERWRITE,
    HOLD
  }

  /** The alphabet of a value, which decides how well it compresses. */
  public enum Content {
    DIGITS,
    TEXT,
    RANDOM
  }

  /** One entry of {@code write_mix}. {@code content} is null only for a delete. */
  public record WriteKind(
      WriteOperation operation, double weight, double valueBytes, @Nullable Content content) {
    public WriteKind {
      requirePresent("write_mix.operation", operation);
      requireRange("write_mix.value_bytes", valueBytes, 0, MAX_VALUE_BYTES);
      if (operation != WriteOperation.DELETE) {
        requirePresent("write_mix.content", content);
      }
    }
  }

  /** A period of the backlog with a constant write rate. */
  public record BacklogSegment(double hours, double writesPerSecond) {
    public BacklogSegment {
      requireRange("backlog.hours", hours, 0, 10_000);
      requireRange("backlog.writes_per_second", writesPerSecond, 0, MAX_COUNT);
    }
  }

  /** One entry of {@code offline_hours}. */
  public record OfflineRange(double weight, List<Double> range) {
    public OfflineRange {
      if (range == null || range.size() != 2) {
        throw new IllegalArgumentException(
            "offline_hours.range is " + range + ", expected [minimum, maximum]");
      }
      requireRange("offline_hours.range minimum", range.getFirst(), 0, range.getLast());
    }
  }

  /** A storm tablet's network link. A null bandwidth is unlimited. */
  public record LinkProfile(
      double weight,
      @Nullable Double downloadMbitPerSecond,
      @Nullable Double uploadMbitPerSecond,
      double roundTripMs,
      double dropProbability) {
    public static final LinkProfile UNCONSTRAINED = new LinkProfile(1, null, null, 0, 0);

    public LinkProfile {
      requireRange(
          "link_profiles.download_mbit_per_second",
          Objects.requireNonNullElse(downloadMbitPerSecond, 1.0),
          0.001,
          MAX_COUNT);
      requireRange(
          "link_profiles.upload_mbit_per_second",
          Objects.requireNonNullElse(uploadMbitPerSecond, 1.0),
          0.001,
          MAX_COUNT);
      requireRange("link_profiles.round_trip_ms", roundTripMs, 0, 60_000);
      requireRange("link_profiles.drop_probability", dropProbability, 0, 1);
    }
  }

  /** An administrator's change of who can see what. */
  public enum AccessAction {
    REASSIGN,
    REVOKE_MEMBERSHIP,
    GRANT_MEMBERSHIP,
    PURGE
  }

  /** The tablets whose memberships an access event changes. */
  public enum TabletSelection {
    STORM_AND_LIVE,
    STORM
  }

  /** One entry of {@code access_events}. A null component was omitted from the file. */
  public record AccessEvent(
      double atSeconds,
      double durationSeconds,
      AccessAction action,
      long count,
      @Nullable Double teamFraction,
      @Nullable Double undoAfterSeconds,
      @Nullable TabletSelection tablets) {
    public AccessEvent {
      requirePresent("access_events.action", action);
      requireRange("access_events.duration_seconds", durationSeconds, 0, MAX_COUNT);
      requireRange("access_events.count", count, 0, MAX_COUNT);
      requireRange(
          "access_events.team_fraction", Objects.requireNonNullElse(teamFraction, 1.0), 0, 1);
      requireRange(
          "access_events.undo_after_seconds",
          Objects.requireNonNullElse(undoAfterSeconds, 0.0),
          0,
          MAX_COUNT);
      if (action == AccessAction.PURGE && undoAfterSeconds != null) {
        throw new IllegalArgumentException(
            "access_events.undo_after_seconds is set, but a purge has no undo");
      }
    }
  }

  /** What happens to a server node. */
  public enum FaultAction {
    CRASH,
    RESTART,
    PAUSE,
    ISOLATE,
    SLOW
  }

  /** What a {@code slow} fault delays. */
  public enum Resource {
    CPU,
    DISK,
    NETWORK
  }

  /** One entry of {@code faults}. Only a {@code slow} one has a resource and a delay. */
  public record Fault(
      double atSeconds,
      FaultAction action,
      int nodeIndex,
      double durationSeconds,
      @Nullable Resource resource,
      int delayMs) {
    /** A node with a slow CPU is stopped for {@code delayMs} of each such period. */
    public static final int CPU_PERIOD_MILLIS = 100;

    public Fault {
      requirePresent("faults.action", action);
      requireRange("faults.node_index", nodeIndex, 0, MAX_COUNT);
      requireRange("faults.duration_seconds", durationSeconds, 0, MAX_COUNT);
      if (action == FaultAction.SLOW) {
        requirePresent("faults.resource", resource);
        requireRange(
            "faults.delay_ms",
            delayMs,
            1,
            resource == Resource.CPU ? CPU_PERIOD_MILLIS - 1 : 60_000);
      } else if (resource != null || delayMs != 0) {
        throw new IllegalArgumentException(
            "faults.resource or faults.delay_ms is set, but faults.action is not slow");
      }
    }
  }

  public Workload {
    requirePresent("name", name);
    requireRange("scale", scale, 1e-9, 1000);
    requireRange("team_count", teamCount, 1, 1e5 / scale);
    requireRange("tablet_count", tabletCount, 1, 16e6 / scale);
    requireRange("records_per_patient", recordsPerPatient, 1, 10_000);
    requireRange("record_count", recordCount, 1, 1e8 * recordsPerPatient / scale);
    requireRange("fields_per_record", fieldsPerRecord, 1, 4096);
    requireRange("record_bytes", recordBytes, 0, MAX_VALUE_BYTES);
    requireRange("team_size_sigma", teamSizeSigma, 0, 10);
    requireWeights("teams_per_tablet", teamsPerTablet);
    requireWeights("teams_per_patient", teamsPerPatient);
    requireRange("patient_zipf_exponent", patientZipfExponent, 0, 10);
    requireRange("field_zipf_exponent", fieldZipfExponent, 0, 10);
    requireWeights("write_mix", writeMix.stream().map(WriteKind::weight).toList());
    requireRange("duplicate_push_fraction", duplicatePushFraction, 0, 1);
    requireRange("writes_per_visit", writesPerVisit, 1, 1e6);
    requireRange("retention_hours", retentionHours, 0, MAX_COUNT);
    requireRange("reassignments_per_day", reassignmentsPerDay, 0, 1e8 / scale);
    requireRange("reassignment_return_fraction", reassignmentReturnFraction, 0, 1);
    requireRange("membership_revocations_per_day", membershipRevocationsPerDay, 0, 1e8 / scale);
    requireRange("membership_regain_fraction", membershipRegainFraction, 0, 1);
    requireRange("purges_per_day", purgesPerDay, 0, 1e8 / scale);
    requireRange("storm_tablet_count", stormTabletCount, 0, tabletCount);
    requireRange("storm_team_fraction", stormTeamFraction, 0, 1);
    requireRange("storm_arrival_seconds", stormArrivalSeconds, 0, MAX_COUNT);
    requireWeights("offline_hours", offlineHours.stream().map(OfflineRange::weight).toList());
    for (OfflineRange offline : offlineHours) {
      requireRange(
          "offline_hours.range maximum, which backlog must cover,",
          offline.range().getLast(),
          0,
          sumHours(backlog));
    }
    requireRange("first_time_fraction", firstTimeFraction, 0, 1);
    requireRange("queued_writes_per_offline_hour", queuedWritesPerOfflineHour, 0, 1e6);
    requireRange(
        "priority_patients_per_tablet", priorityPatientsPerTablet, 0, Limits.MAX_PRIORITY_PATIENTS);
    requireWeights("link_profiles", linkProfiles.stream().map(LinkProfile::weight).toList());
    requireRange("warmup_seconds", warmupSeconds, 0, MAX_COUNT);
    requireRange("duration_seconds", durationSeconds, 0, MAX_COUNT);
    requireRange("timeout_seconds", timeoutSeconds, 0.001, 1e6);
    requireRange("live_tablet_count", liveTabletCount, 0, tabletCount - stormTabletCount);
    requireRange("live_poll_seconds", livePollSeconds, 0, MAX_COUNT);
    requireRange("live_writes_per_second", liveWritesPerSecond, 0, MAX_COUNT);
  }

  /** Returns {@code count * scale}, rounded to the nearest integer but not down to zero. */
  public long scaleCount(long count) {
    return count == 0 ? 0 : Math.max(1, Math.round(count * scale));
  }

  public boolean holdsConflicts() {
    return onConflict == ConflictPolicy.HOLD;
  }

  public double getBacklogHours() {
    return sumHours(backlog);
  }

  private static double sumHours(List<BacklogSegment> segments) {
    return segments.stream().mapToDouble(BacklogSegment::hours).sum();
  }

  private static void requirePresent(String key, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException(key + " is required");
    }
  }

  private static void requireRange(String key, long value, double minimum, double maximum) {
    requireRange(key, (double) value, minimum, maximum);
  }

  private static void requireRange(String key, long value, long minimum, long maximum) {
    requireRange(key, (double) value, (double) minimum, (double) maximum);
  }

  private static void requireRange(String key, double value, double minimum, double maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          key + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }

  private static void requireWeights(String key, List<Double> weights) {
    weights.forEach(weight -> requireRange("a weight of " + key, weight, 0.0, 1.0));
    double sum = weights.stream().mapToDouble(Double::doubleValue).sum();
    if (Math.abs(sum - 1) > 1e-3) {
      throw new IllegalArgumentException(
          "the weights of " + key + " sum to " + sum + ", expected 1");
    }
  }
}
