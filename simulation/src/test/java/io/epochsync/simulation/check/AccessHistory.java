package io.epochsync.simulation.check;

import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.model.Author;
import io.epochsync.protocol.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The access changes that administrators have started, and which of them were acknowledged. Each
 * {@code start} method returns the action that records the acknowledgement. The assignments of one
 * patient must not overlap, nor the changes of one membership.
 */
public final class AccessHistory {
  /** {@code member} is a patient or a user. */
  private record TeamAccess(String team, String member) {}

  private final Scheduler scheduler;
  private final Set<String> teams = new TreeSet<>();
  private final Map<TeamAccess, AccessPeriod> latestPeriods = new HashMap<>();
  private final Map<List<String>, AccessPeriod> lifetimes = new HashMap<>();
  private final Map<String, Set<String>> purgedRecords = new HashMap<>();
  private boolean isTruncationStarted;

  AccessHistory(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public Runnable startAssignment(String patient, List<String> newTeams) {
    teams.addAll(newTeams);
    return combineActions(
        teams.stream().map(team -> startChange(team, patient, newTeams.contains(team))).toList());
  }

  public Runnable startMembershipChange(String team, String user, boolean isMember) {
    teams.add(team);
    return startChange(team, user, isMember);
  }

  public Runnable startDeviceRevoke(Author author) {
    return startRevoke(getLifetime(author));
  }

  /** An empty list of {@code records} stands for the whole patient. */
  public Runnable startPurge(String patient, List<String> records) {
    getPurgedRecords(patient).addAll(records);
    return records.isEmpty()
        ? startRevoke(getLifetime(patient))
        : combineActions(
            records.stream().map(record -> startRevoke(getLifetime(patient, record))).toList());
  }

  public void startTruncation() {
    isTruncationStarted = true;
  }

  /** Returns the latest period in which {@code team} has the patient or user {@code member}. */
  public AccessPeriod getPeriod(String team, String member) {
    return latestPeriods.computeIfAbsent(
        new TeamAccess(team, member), _ -> AccessPeriod.createEnded());
  }

  /** Returns the period that the purge of a patient, or of a patient's record, ends. */
  public AccessPeriod getLifetime(String... path) {
    return lifetimes.computeIfAbsent(List.of(path), _ -> new AccessPeriod(-1, -1));
  }

  /** Returns the period that the revoke of a device ends. */
  public AccessPeriod getLifetime(Author author) {
    return getLifetime(author.user(), author.device());
  }

  /** Returns the records of {@code patient} whose purge has started. */
  public Set<String> getPurgedRecords(String patient) {
    return purgedRecords.computeIfAbsent(patient, _ -> new TreeSet<>());
  }

  /** Returns the records of {@code patient} whose purge has been acknowledged. */
  public Set<String> getFencedRecords(String patient) {
    return getPurgedRecords(patient).stream()
        .filter(record -> getLifetime(patient, record).isRevokeAcknowledged())
        .collect(Collectors.toSet());
  }

  /**
   * Returns whether a purge of {@code patient}, or of all records of {@code operations}, has
   * started.
   */
  public boolean mayBeFullyPurged(String patient, List<Operation> operations) {
    return getLifetime(patient).isRevokeStarted()
        || operations.stream().map(Operation::record).allMatch(getPurgedRecords(patient)::contains);
  }

  /**
   * Returns whether {@code reported} has only purged records, and all of {@code records} whose
   * purge was acknowledged before {@code time}.
   */
  boolean matchesPurgedRecords(
      String patient, List<String> records, List<String> reported, long time) {
    return getPurgedRecords(patient).containsAll(reported)
        && records.stream()
            .allMatch(
                record ->
                    reported.contains(record)
                        || getLifetime(patient, record).isPossibleSince(time));
  }

  /** Returns whether {@code author} has had access to {@code patient} ever since {@code time}. */
  public boolean hasCertainAccess(Author author, String patient, long time) {
    return !getLifetime(author).isRevokeStarted()
        && !getLifetime(patient).isRevokeStarted()
        && hasCommonTeam(author, patient, period -> period.isCertainSince(time));
  }

  public boolean hasPossibleAccess(Author author, String patient, long time) {
    return getLifetime(author).isPossibleSince(time)
        && getLifetime(patient).isPossibleSince(time)
        && hasCommonTeam(author, patient, period -> period.isPossibleSince(time));
  }

  /** Returns whether {@code team} may have had {@code patient} at any moment since {@code time}. */
  public boolean hasPossibleAssignment(String team, String patient, long time) {
    return getPeriod(team, patient).isPossibleSince(time);
  }

  boolean isTruncationStarted() {
    return isTruncationStarted;
  }

  private boolean hasCommonTeam(Author author, String patient, Predicate<AccessPeriod> condition) {
    return teams.stream()
        .anyMatch(
            team ->
                condition.test(getPeriod(team, patient))
                    && condition.test(getPeriod(team, author.user())));
  }

  private Runnable startChange(String team, String member, boolean isGrant) {
    if (!isGrant) {
      return startRevoke(getPeriod(team, member));
    }
    if (getPeriod(team, member).isRevokeStarted()) {
      latestPeriods.compute(
          new TeamAccess(team, member),
          (_, ended) -> new AccessPeriod(scheduler.getTimeMicros(), ended.revokeEnd));
    }
    AccessPeriod period = getPeriod(team, member);
    return () -> period.grantEnd = Math.min(period.grantEnd, scheduler.getTimeMicros());
  }

  private Runnable startRevoke(AccessPeriod period) {
    period.revokeStart = Math.min(period.revokeStart, scheduler.getTimeMicros());
    return () -> period.revokeEnd = Math.min(period.revokeEnd, scheduler.getTimeMicros());
  }

  private static Runnable combineActions(List<Runnable> actions) {
    return () -> actions.forEach(Runnable::run);
  }
}
