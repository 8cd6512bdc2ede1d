package io.epochsync.bench.fault;

import io.epochsync.bench.fault.AccessModel.Interval;
import io.epochsync.bench.fault.HistoryEntry.Completion;
import io.epochsync.bench.fault.HistoryEntry.Membership;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the progress of the load from each fault to the next. An outage is the longest time
 * between two acknowledgements of one team's probe, in the worst team. It includes the probe's own
 * interval and retry delay, so it is an upper bound.
 */
public final class Availability {
  /** A shorter gap at the end of a window is a call in progress. */
  private static final long MIN_OUTAGE_MICROS = 1_000_000;

  private final Map<String, TreeSet<Long>> writeTimes = new HashMap<>();
  private final Map<String, TreeSet<Long>> revokeTimes = new HashMap<>();
  private final NavigableMap<Long, Long> appliedCounts = new TreeMap<>();
  private final long loadEnd;

  /** A fault that began at {@code startMillis} since 1970. */
  public record Fault(long startMillis, String kind) {
    /** Parses {@code MILLISECONDS KIND}. */
    public static Fault parseLine(String line) {
      if (!line.matches("[0-9]{1,15} \\S+")) {
        throw new IllegalArgumentException("fault is '" + line + "', expected 'MILLISECONDS KIND'");
      }
      String[] words = line.split(" ");
      return new Fault(Long.parseLong(words[0]), words[1]);
    }
  }

  /**
   * What followed one fault.
   *
   * @param isRecovered whether each team's longest outages ended before the next fault
   */
  public record Impact(
      Fault fault,
      long writeOutageMillis,
      long revokeOutageMillis,
      long appliedCount,
      boolean isRecovered) {
    public String formatLine() {
      return "fault %d %s: write outage %d ms, revoke outage %d ms, %d writes applied, %s"
          .formatted(
              fault.startMillis,
              fault.kind,
              writeOutageMillis,
              revokeOutageMillis,
              appliedCount,
              isRecovered ? "recovered" : "not recovered before the next fault");
    }
  }

  public Availability(History history) {
    loadEnd =
        history
            .streamEntries(Completion.class)
            .mapToLong(Completion::loadEnd)
            .findAny()
            .orElseGet(
                () ->
                    history
                        .streamEntries(PushAttempt.class)
                        .mapToLong(PushAttempt::end)
                        .max()
                        .orElse(0));
    history.streamEntries(PushAttempt.class).forEach(this::addPush);
    history
        .streamEntries(Membership.class)
        .filter(call -> !call.isMember() && call.user().startsWith(Population.PROBE_PREFIX))
        .forEach(
            call -> revokeTimes.computeIfAbsent(call.user(), _ -> new TreeSet<>()).add(call.end()));
  }

  /** Returns the impact of each fault that began before the load ended, in time order. */
  public List<Impact> measureImpacts(List<Fault> faults) {
    List<Impact> impacts = new ArrayList<>();
    long end = loadEnd;
    for (Fault fault :
        faults.stream().sorted(Comparator.comparingLong(Fault::startMillis).reversed()).toList()) {
      if (fault.startMillis * 1000 <= end) {
        impacts.add(measureImpact(fault, new Interval(fault.startMillis * 1000, end)));
        end = fault.startMillis * 1000;
      }
    }
    return impacts.reversed();
  }

  private void addPush(PushAttempt push) {
    appliedCounts.merge(
        push.end(),
        push.outcomes().stream()
            .filter(outcome -> outcome.reason() == null && !outcome.duplicate())
            .count(),
        Long::sum);
    String patient = push.writes().getFirst().patient();
    if (patient.startsWith(Population.PROBE_PREFIX)
        && push.outcomes().getFirst().reason() == null) {
      writeTimes.computeIfAbsent(patient, _ -> new TreeSet<>()).add(push.end());
    }
  }

  private Impact measureImpact(Fault fault, Interval window) {
    List<Interval> writeOutages =
        writeTimes.values().stream().map(times -> findLongestGap(times, window)).toList();
    List<Interval> revokeOutages =
        revokeTimes.values().stream().map(times -> findLongestGap(times, window)).toList();
    long appliedCount =
        appliedCounts.subMap(window.from(), window.to()).values().stream()
            .mapToLong(count -> count)
            .sum();
    return new Impact(
        fault,
        getMaxMillis(writeOutages),
        getMaxMillis(revokeOutages),
        appliedCount,
        appliedCount > 0
            && Stream.concat(writeOutages.stream(), revokeOutages.stream())
                .allMatch(
                    gap -> gap.to() < window.to() || gap.to() - gap.from() < MIN_OUTAGE_MICROS));
  }

  private static Interval findLongestGap(NavigableSet<Long> times, Interval window) {
    List<Long> bounds = new ArrayList<>(times.subSet(window.from(), window.to()));
    bounds.addFirst(window.from());
    bounds.add(window.to());
    return IntStream.range(1, bounds.size())
        .mapToObj(index -> new Interval(bounds.get(index - 1), bounds.get(index)))
        .max(Comparator.comparingLong(gap -> gap.to() - gap.from()))
        .orElseThrow();
  }

  private static long getMaxMillis(List<Interval> gaps) {
    return gaps.stream().mapToLong(gap -> (gap.to() - gap.from()) / 1000).max().orElse(0);
  }
}
