package io.epochsync.core.partition;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The random ID and first log index of each leader's term. After a restore from older disks, a new
 * term starts inside the range of an old ID, which exposes cursors from the lost history.
 */
public final class Timeline {
  private static final RecordCodec<Term> CODEC = RecordCodec.of(Term.class);

  /** The distances, in terms, from the current term to the ancestors that a cursor names. */
  private static final List<Integer> ANCESTOR_DISTANCES = List.of(1, 2, 3, 4, 6, 8, 16, 64);

  /** A fingerprint has 28 bits, which are 4 bytes of a cursor. */
  private static final long FINGERPRINT_MASK = (1 << 28) - 1;

  private final NavigableMap<Long, Term> termsByFirstIndex = new TreeMap<>();
  private List<Long> ancestors = List.of();

  /** A log index and the ID of the term that it lies in. */
  public record Position(long timelineId, long index) {}

  /**
   * @param previousMillis the time of the last entry before the term; null if that is unknown, or
   *     later than the term's first entry
   */
  record Term(long timelineId, long index, @Nullable Long previousMillis) {}

  Position getPosition(long index) {
    Map.Entry<Long, Term> term = termsByFirstIndex.floorEntry(index);
    return new Position(term == null ? 0 : term.getValue().timelineId, index);
  }

  /** Returns the fingerprints of some terms before the current one. */
  List<Long> getAncestors() {
    return ancestors;
  }

  /**
   * Returns the time of the last entry that this history is known to share with a lost one, or 0.
   * The lost history has the term {@code timelineId} and the earlier terms {@code lostAncestors}.
   */
  long findDivergenceMillis(long timelineId, List<Long> lostAncestors) {
    Long endMillis = null;
    for (Term term : termsByFirstIndex.sequencedValues().reversed()) {
      if (term.timelineId == timelineId || lostAncestors.contains(getFingerprint(term))) {
        return Objects.requireNonNullElse(endMillis, 0L);
      }
      endMillis = term.previousMillis;
    }
    return 0;
  }

  void startTerm(Term term, ChangeTracker changes) {
    termsByFirstIndex.put(term.index, term);
    changes.getNextCheckpoint().putRow(Table.TIMELINE.createKey(term.index), CODEC, term);
    updateAncestors();
  }

  void load(Store store) {
    Table.TIMELINE.loadRows(store, CODEC, term -> termsByFirstIndex.put(term.index, term));
    updateAncestors();
  }

  private void updateAncestors() {
    List<Term> terms =
        termsByFirstIndex.sequencedValues().reversed().stream()
            .limit(ANCESTOR_DISTANCES.getLast() + 1L)
            .toList();
    ancestors =
        ANCESTOR_DISTANCES.stream()
            .filter(distance -> distance < terms.size())
            .map(distance -> getFingerprint(terms.get(distance)))
            .toList();
  }

  private static long getFingerprint(Term term) {
    return term.timelineId & FINGERPRINT_MASK;
  }
}
