package io.epochsync.core.patient;

import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.MutationResult;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one patient's idempotency keys. Not thread-safe.
 *
 * <p>A key with a timestamp expires when the horizon has passed both that timestamp and its commit.
 * Each author's newest expired timestamp is kept, so an unknown key above it is certainly new.
 * Replicas drop expired keys at different times, which no result depends on. Keys that were held,
 * and those that feature level 1 left behind, never expire.
 */
public final class KeyTable {
  private final Map<String, Entry> entries = new TreeMap<>();
  private final Map<Long, Long> expiredMillisByAuthor = new TreeMap<>();
  private long horizonMillis;

  /** The horizon up to which expired keys have been dropped. */
  private long droppedHorizonMillis;

  /** Who committed a key, and when. Both are 0 at feature level 1. */
  record Origin(long authorHash, long timeMillis) {
    static final Origin UNKNOWN = new Origin(0, 0);
  }

  /** The newest timestamp among the expired keys of one author. */
  record ExpiryMark(long authorHash, long keyMillis) {}

  /** What is stored beside the outcomes, with an origin for each of them. */
  record Expiry(long horizonMillis, List<ExpiryMark> marks, List<Origin> origins) {}

  private record Entry(KeyOutcome outcome, Origin origin) {}

  /**
   * Returns whether a key of {@code authorHash} with the timestamp {@code keyMillis} may have
   * expired.
   */
  public boolean mayHaveExpired(long keyMillis, long authorHash) {
    dropExpiredKeys();
    return keyMillis <= expiredMillisByAuthor.getOrDefault(authorHash, -1L);
  }

  /**
   * Returns the outcome of {@code key}, or null if it is unknown or has expired. Feature level 1
   * expired the keys before {@code initialHorizonMillis}.
   */
  @Nullable KeyOutcome findOutcome(String key, long initialHorizonMillis) {
    Entry entry = entries.get(key);
    return entry == null || isExpired(entry) || isBefore(entry, initialHorizonMillis)
        ? null
        : entry.outcome;
  }

  Set<String> getKeys() {
    return entries.keySet();
  }

  long getHorizonMillis() {
    return horizonMillis;
  }

  /** Records an {@code APPLIED} or {@code HELD} entry. */
  void addKey(JournalEntry entry, Hashes hashes) {
    Origin origin =
        entry.timeMillis() == 0
            ? Origin.UNKNOWN
            : new Origin(entry.authorHash(), entry.timeMillis());
    if (entries.containsKey(entry.key())) {
      // The key has expired and is now held. Its author's mark must outlive the replaced outcome.
      dropExpiredKeys();
    }
    Entry added = new Entry(KeyOutcome.of(entry, hashes), origin);
    entries.put(entry.key(), added);
    if (isExpired(added)) {
      // The leader's clock is behind the horizon.
      droppedHorizonMillis = 0;
    }
    if (entry.held() == null) {
      horizonMillis =
          Math.max(
              horizonMillis,
              IdempotencyKeys.computeHorizon(
                  IdempotencyKeys.getTimestamp(entry.key()), entry.timeMillis()));
    }
  }

  void resolveKey(String key, MutationResult.@Nullable Reason refusal, long version) {
    entries.computeIfPresent(
        key, (_, entry) -> new Entry(entry.outcome.resolve(refusal, version), entry.origin));
  }

  void eraseHashes(Set<Long> recordHashes) {
    entries.replaceAll(
        (_, entry) ->
            Collections.disjoint(recordHashes, entry.outcome.recordHashes())
                ? entry
                : new Entry(entry.outcome.eraseHashes(), entry.origin));
  }

  void load(List<KeyOutcome> outcomes, @Nullable Expiry expiry) {
    for (int index = 0; index < outcomes.size(); index++) {
      KeyOutcome outcome = outcomes.get(index);
      entries.put(
          outcome.key(),
          new Entry(outcome, expiry == null ? Origin.UNKNOWN : expiry.origins.get(index)));
    }
    if (expiry != null) {
      horizonMillis = expiry.horizonMillis;
      droppedHorizonMillis = horizonMillis;
      expiry.marks.forEach(mark -> expiredMillisByAuthor.put(mark.authorHash, mark.keyMillis));
    }
  }

  /** Drops the expired keys, and returns the outcomes of the others in key order. */
  List<KeyOutcome> compactOutcomes(long initialHorizonMillis) {
    dropExpiredKeys();
    if (initialHorizonMillis > 0) {
      entries.values().removeIf(entry -> isBefore(entry, initialHorizonMillis));
    }
    return entries.values().stream().map(Entry::outcome).toList();
  }

  Expiry getExpiry() {
    return new Expiry(
        horizonMillis,
        expiredMillisByAuthor.entrySet().stream()
            .map(mark -> new ExpiryMark(mark.getKey(), mark.getValue()))
            .toList(),
        entries.values().stream().map(Entry::origin).toList());
  }

  private void dropExpiredKeys() {
    if (droppedHorizonMillis == horizonMillis) {
      return;
    }
    droppedHorizonMillis = horizonMillis;
    for (Iterator<Entry> remaining = entries.values().iterator(); remaining.hasNext(); ) {
      Entry entry = remaining.next();
      if (isExpired(entry)) {
        expiredMillisByAuthor.merge(
            entry.origin.authorHash, IdempotencyKeys.getTimestamp(entry.outcome.key()), Math::max);
        remaining.remove();
      }
    }
  }

  private boolean isExpired(Entry entry) {
    return entry.origin.timeMillis != 0
        && entry.origin.timeMillis < horizonMillis
        && isBefore(entry, horizonMillis);
  }

  private static boolean isBefore(Entry entry, long timeMillis) {
    return !entry.outcome.wasHeld()
        && IdempotencyKeys.getTimestamp(entry.outcome.key()) < timeMillis;
  }
}
