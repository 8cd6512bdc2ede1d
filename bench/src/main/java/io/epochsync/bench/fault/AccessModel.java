package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.Assignment;
import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.DeviceRevocation;
import io.epochsync.bench.fault.HistoryEntry.Membership;
import io.epochsync.bench.fault.HistoryEntry.Purge;
import io.epochsync.bench.fault.HistoryEntry.Truncation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * What a history says about access at each time. A call takes effect at an unknown instant between
 * its start and its acknowledgement, so each question is about what is possible in an interval.
 */
final class AccessModel {
  private final Map<String, Register<List<String>>> assignments = new HashMap<>();
  private final Map<List<String>, Register<Boolean>> memberships = new HashMap<>();
  private final Map<Device, Register<Boolean>> deviceRevocations = new HashMap<>();
  private final Map<List<String>, Register<Boolean>> purges = new HashMap<>();
  private final Register<Boolean> neverSet = new Register<>(false);
  private final List<Truncation> truncations = new ArrayList<>();
  private final Set<String> teams = new TreeSet<>();
  private final Set<String> users = new TreeSet<>();

  /** The closed interval between two times. */
  record Interval(long from, long to) {}

  /** A value that sequential calls set. Each value is possible until the next is acknowledged. */
  private static final class Register<T> {
    private record Update<T>(long end, T value) {}

    private final NavigableMap<Long, Update<T>> updatesByStart = new TreeMap<>();

    Register(T initialValue) {
      addUpdate(Long.MIN_VALUE, Long.MIN_VALUE, initialValue);
    }

    void addUpdate(long start, long end, T value) {
      updatesByStart.put(start, new Update<>(end, value));
    }

    boolean mayMatch(Interval interval, Predicate<T> predicate) {
      for (Update<T> update : updatesByStart.headMap(interval.to, true).descendingMap().values()) {
        if (predicate.test(update.value)) {
          return true;
        }
        if (update.end < interval.from) {
          break;
        }
      }
      return false;
    }
  }

  AccessModel(List<HistoryEntry> entries) {
    for (HistoryEntry entry : entries) {
      switch (entry) {
        case Assignment call ->
            getAssignments(call.patient()).addUpdate(call.start(), call.end(), call.teams());
        case Membership call -> {
          teams.add(call.team());
          users.add(call.user());
          createFlag(memberships, List.of(call.user(), call.team()))
              .addUpdate(call.start(), call.end(), call.isMember());
        }
        case DeviceRevocation call ->
            createFlag(deviceRevocations, call.device()).addUpdate(call.start(), call.end(), true);
        case Purge call ->
            createFlag(purges, List.of(call.patient(), call.record()))
                .addUpdate(call.start(), call.end(), true);
        case Truncation call -> truncations.add(call);
        default -> {}
      }
    }
  }

  List<String> listPatients() {
    return List.copyOf(assignments.keySet());
  }

  Set<String> getTeams() {
    return teams;
  }

  Set<String> getUsers() {
    return users;
  }

  boolean mayHaveAccess(String user, String patient, Interval interval) {
    return teams.stream()
        .anyMatch(
            team -> mayBeMember(user, team, interval) && mayBeAssigned(patient, team, interval));
  }

  boolean mayLackAccess(String user, String patient, Interval interval) {
    return teams.stream()
        .allMatch(
            team ->
                mayBeNonMember(user, team, interval) || mayBeUnassigned(patient, team, interval));
  }

  boolean mayBeAssigned(String patient, String team, Interval interval) {
    return getAssignments(patient).mayMatch(interval, assigned -> assigned.contains(team));
  }

  boolean mayBeUnassigned(String patient, String team, Interval interval) {
    return getAssignments(patient).mayMatch(interval, assigned -> !assigned.contains(team));
  }

  boolean mayBeMember(String user, String team, Interval interval) {
    return memberships
        .getOrDefault(List.of(user, team), neverSet)
        .mayMatch(interval, isMember -> isMember);
  }

  boolean mayBeNonMember(String user, String team, Interval interval) {
    return memberships
        .getOrDefault(List.of(user, team), neverSet)
        .mayMatch(interval, isMember -> !isMember);
  }

  boolean mayBeRevoked(Device device, long time) {
    return mayEqual(deviceRevocations, device, time, true);
  }

  boolean isRevoked(Device device, long time) {
    return !mayEqual(deviceRevocations, device, time, false);
  }

  /**
   * Returns whether a purge of the patient, or of {@code record} if not empty, began by {@code
   * time}.
   */
  boolean mayBePurged(String patient, String record, long time) {
    return mayEqual(purges, List.of(patient, ""), time, true)
        || mayEqual(purges, List.of(patient, record), time, true);
  }

  /** Returns whether such a purge was acknowledged before {@code time}. */
  boolean isPurged(String patient, String record, long time) {
    return !mayEqual(purges, List.of(patient, ""), time, false)
        || !mayEqual(purges, List.of(patient, record), time, false);
  }

  boolean hasPurgedData(String patient, List<RecordEdit> edits, long time) {
    return isPurged(patient, "", time)
        || edits.stream().anyMatch(edit -> isPurged(patient, edit.record(), time));
  }

  boolean mayBeTruncated(Interval interval) {
    return truncations.stream()
        .anyMatch(call -> call.start() <= interval.to && call.end() >= interval.from);
  }

  private Register<List<String>> getAssignments(String patient) {
    return assignments.computeIfAbsent(patient, _ -> new Register<>(List.of()));
  }

  private <K> boolean mayEqual(
      Map<K, Register<Boolean>> flags, K key, long time, boolean expected) {
    return flags
        .getOrDefault(key, neverSet)
        .mayMatch(new Interval(time, time), value -> value == expected);
  }

  private static <K> Register<Boolean> createFlag(Map<K, Register<Boolean>> flags, K key) {
    return flags.computeIfAbsent(key, _ -> new Register<>(false));
  }
}
