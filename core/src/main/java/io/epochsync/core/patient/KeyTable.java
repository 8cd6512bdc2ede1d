package io.epochsync.core.patient;

import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one patient's idempotency keys. Not thread-safe.
 *
 * <p>A key with a timestamp expires when the horizon has passed both that timestamp and its commit.
 * Each author's newest expired timestamp is kept, so an unknown key above it is certainly new. A
 * key in the {@link KeyArchive} stays known until a fold rewrites its page. Keys that were held,
 * and those that feature level 1 left behind, never expire.
 */
final class KeyTable {
  final KeyArchive archive = new KeyArchive();

  /** In order of commit. A key can repeat after it has expired. */
  private List<KeyOutcome> appliedOutcomes = new ArrayList<>();

  /** Indexes {@link #appliedOutcomes} from the first lookup on. */
  private @Nullable Map<PackedKey, KeyOutcome> appliedByKey;

  /** The keys that are or were held. */
  private final Map<PackedKey, KeyOutcome> heldOutcomes = new TreeMap<>();

  private final Map<Long, Long> expiredMillisByAuthor = new TreeMap<>();
  private long horizonMillis;

  /** None of {@link #appliedOutcomes} has an earlier expiry. */
  private long firstExpiryMillis;

  /**
   * Returns whether a key of {@code authorHash} with the timestamp {@code keyMillis} may have
   * expired.
   */
  boolean mayHaveExpired(long keyMillis, long authorHash) {
    dropExpiredKeys();
    return keyMillis <= expiredMillisByAuthor.getOrDefault(authorHash, -1L);
  }

  /** Returns the page that {@link #findOutcome} needs, if it is not loaded. */
  List<KeyPage> findUnloadedPages(PackedKey key) {
    KeyPage page = archive.findPage(key);
    return page == null || page.isLoaded() || heldOutcomes.containsKey(key)
        ? List.of()
        : List.of(page);
  }

  /**
   * Returns the outcome of {@code key}, or null if it is unknown or has expired. Feature level 1
   * expired the keys before {@code initialHorizonMillis}.
   */
  @Nullable KeyOutcome findOutcome(PackedKey key, long initialHorizonMillis) {
    KeyOutcome outcome = heldOutcomes.get(key);
    if (outcome != null || key.getTimestamp() < initialHorizonMillis) {
      return outcome;
    }
    outcome = indexAppliedKeys().get(key);
    if (outcome == null) {
      return archive.findOutcome(key);
    }
    return outcome.getExpiryMillis() < horizonMillis ? null : outcome;
  }

  Map<PackedKey, KeyOutcome> indexAppliedKeys() {
    if (appliedByKey == null) {
      appliedByKey = HashMap.newHashMap(appliedOutcomes.size());
      for (KeyOutcome outcome : appliedOutcomes) {
        appliedByKey.put(outcome.key(), outcome);
      }
    }
    return appliedByKey;
  }

  /** Returns the outcomes of the keys that were never held and are not archived. */
  List<KeyOutcome> getAppliedOutcomes() {
    return appliedOutcomes;
  }

  Collection<KeyOutcome> getHeldOutcomes() {
    return heldOutcomes.values();
  }

  long getHorizonMillis() {
    return horizonMillis;
  }

  void addOutcome(KeyOutcome committed) {
    if (committed.wasHeld()) {
      heldOutcomes.put(committed.key(), committed);
      return;
    }
    // Clocks that were ahead have advanced the horizon, which must not shorten a later retention.
    KeyOutcome outcome = committed.postponeExpiry(horizonMillis + IdempotencyKeys.RETENTION_MILLIS);
    appliedOutcomes.add(outcome);
    if (appliedByKey != null) {
      appliedByKey.put(outcome.key(), outcome);
    }
    firstExpiryMillis = Math.min(firstExpiryMillis, outcome.getExpiryMillis());
    horizonMillis =
        Math.max(
            horizonMillis,
            IdempotencyKeys.computeHorizon(committed.key().getTimestamp(), committed.timeMillis()));
  }

  void resolveKey(String key, MutationResult.@Nullable Reason refusal, long version) {
    heldOutcomes.computeIfPresent(PackedKey.of(key), (_, held) -> held.resolve(refusal, version));
  }

  /** Erases what the outcome of the once held {@code key} derives from its values. */
  void eraseContentHash(String key) {
    heldOutcomes.computeIfPresent(
        PackedKey.of(key), (_, held) -> held.eraseContent(held.recordHashes()));
  }

  void setContentHash(String heldKey, long hash) {
    heldOutcomes.computeIfPresent(PackedKey.of(heldKey), (_, held) -> held.withContentHash(hash));
  }

  void eraseHashes(Set<Long> recordHashes) {
    appliedOutcomes.replaceAll(outcome -> outcome.eraseHashes(recordHashes));
    appliedByKey = null;
    heldOutcomes.replaceAll((_, outcome) -> outcome.eraseHashes(recordHashes));
    archive.eraseHashes(recordHashes);
  }

  /** Drops the expired keys, and archives all but the newest if there are many. */
  void foldKeys(long initialHorizonMillis, ContentPage.RowReader rows, PageChanges changes) {
    Predicate<KeyOutcome> isDropped =
        outcome -> markIfExpired(outcome) || outcome.key().getTimestamp() < initialHorizonMillis;
    appliedOutcomes.removeIf(isDropped);
    appliedByKey = null;
    int maxRecentBytes = changes.sizes.getMaxRecentKeyBytes();
    int olderCount = 0;
    long byteCount = 0;
    for (KeyOutcome outcome : appliedOutcomes.reversed()) {
      byteCount += outcome.estimateBytes();
      olderCount += byteCount > maxRecentBytes / 4 ? 1 : 0;
    }
    List<KeyOutcome> archived =
        appliedOutcomes.subList(0, byteCount > maxRecentBytes ? olderCount : 0);
    archive.foldPages(archived, horizonMillis, isDropped.negate(), rows, changes);
    archived.clear();
  }

  void read(CompactReader reader) {
    horizonMillis = reader.readTime();
    firstExpiryMillis = horizonMillis;
    for (int count = reader.input.readCount(); count > 0; count--) {
      expiredMillisByAuthor.put(reader.readHash(), reader.readTime());
    }
    appliedOutcomes = KeyOutcome.readList(reader);
    KeyOutcome.readList(reader).forEach(this::addOutcome);
    archive.read(reader);
  }

  /** Must follow {@link #foldKeys}, unless the table is empty. */
  void write(CompactWriter writer) {
    writer.writeTime(horizonMillis);
    writer.output.writeVarint(expiredMillisByAuthor.size());
    expiredMillisByAuthor.forEach(
        (authorHash, keyMillis) -> {
          writer.writeHash(authorHash);
          writer.writeTime(keyMillis);
        });
    KeyOutcome.writeList(appliedOutcomes, writer);
    KeyOutcome.writeList(heldOutcomes.values(), writer);
    archive.write(writer);
  }

  private void dropExpiredKeys() {
    if (firstExpiryMillis < horizonMillis) {
      appliedOutcomes.removeIf(this::markIfExpired);
      firstExpiryMillis =
          appliedOutcomes.stream()
              .mapToLong(KeyOutcome::getExpiryMillis)
              .min()
              .orElse(Long.MAX_VALUE);
    }
  }

  /** Returns whether {@code outcome} has expired, and then advances its author's mark. */
  private boolean markIfExpired(KeyOutcome outcome) {
    if (outcome.getExpiryMillis() >= horizonMillis) {
      return false;
    }
    expiredMillisByAuthor.merge(outcome.authorHash(), outcome.key().getTimestamp(), Math::max);
    if (appliedByKey != null) {
      appliedByKey.remove(outcome.key(), outcome);
    }
    return true;
  }
}
