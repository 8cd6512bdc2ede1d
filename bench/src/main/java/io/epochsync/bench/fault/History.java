package io.epochsync.bench.fault;

import io.epochsync.bench.fault.HistoryEntry.ClientSync;
import io.epochsync.bench.fault.HistoryEntry.ExportPage;
import io.epochsync.bench.fault.HistoryEntry.FinalListings;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.Review;
import io.epochsync.protocol.MutationResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A recorded history in memory, in the order of its file. Immutable. */
public final class History {
  private final List<HistoryEntry> entries;
  private final Map<Class<?>, List<HistoryEntry>> entriesByType;

  History(List<HistoryEntry> entries) {
    this.entries = entries;
    entriesByType = entries.stream().collect(Collectors.groupingBy(HistoryEntry::getClass));
  }

  public static History readFile(Path file) throws IOException {
    return new History(HistoryFile.readEntries(file));
  }

  /** Counts the entries, results and events of each kind, which shows what the load exercised. */
  public Map<String, Long> countObservations() {
    Map<String, Long> counts = new TreeMap<>();
    entriesByType.forEach(
        (type, group) -> counts.put("entry " + type.getSimpleName(), (long) group.size()));
    streamEntries(Review.class)
        .filter(review -> review.group().size() > 1)
        .forEach(_ -> counts.merge("review of several writes", 1L, Long::sum));
    streamEntries(ReceivedPage.class)
        .filter(page -> !page.hasToken())
        .forEach(_ -> counts.merge("page without a token", 1L, Long::sum));
    streamEntries(ClientSync.class)
        .forEach(sync -> counts.merge("sync of " + sync.device().id(), 1L, Long::sum));
    streamEntries(FinalListings.class)
        .flatMap(listings -> listings.auditEvents().stream())
        .forEach(event -> counts.merge("audited " + event.action(), 1L, Long::sum));
    streamEntries(ExportPage.class)
        .flatMap(page -> page.events().stream())
        .forEach(event -> counts.merge("exported " + event.type(), 1L, Long::sum));
    Stream.concat(
            streamEntries(PushAttempt.class)
                .flatMap(push -> push.outcomes().stream())
                .map(History::describeOutcome),
            streamEntries(ReceivedPage.class)
                .flatMap(page -> page.events().stream())
                .map(History::describeEvent))
        .forEach(name -> counts.merge(name, 1L, Long::sum));
    return counts;
  }

  List<HistoryEntry> getEntries() {
    return entries;
  }

  <T extends HistoryEntry> Stream<T> streamEntries(Class<T> type) {
    return entriesByType.getOrDefault(type, List.of()).stream().map(type::cast);
  }

  private static String describeOutcome(Outcome outcome) {
    MutationResult.Reason reason = outcome.reason();
    if (reason != null) {
      return "result " + reason.getWireName();
    }
    return outcome.duplicate() ? "result duplicate" : "result applied";
  }

  private static String describeEvent(PageEvent event) {
    return ("event " + event.type().name().toLowerCase(Locale.ROOT) + " " + event.reason()).strip();
  }
}
