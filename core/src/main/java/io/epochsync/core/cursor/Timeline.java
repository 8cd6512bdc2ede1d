package io.epochsync.core.cursor;

import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.ByteReader;
import io.epochsync.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The random ID and first log index of each leader's term. After a restore from older disks, a new
 * term starts inside the range of an old ID, which exposes cursors from the lost history. The
 * recent terms also have each team's position at their start, which says what that history shares
 * with this one.
 */
public final class Timeline {
  private static final RecordCodec<Term> CODEC = RecordCodec.of(Term.class);

  /** The distances, in terms, from the current term to the ancestors that a cursor names. */
  private static final List<Integer> ANCESTOR_DISTANCES = List.of(1, 2, 3, 6, 16);

  /** The number of recent terms that keep their teams' positions. */
  private static final int POSITIONED_TERM_COUNT = 64;

  /** A fingerprint has 35 bits, which are 5 bytes of a cursor. */
  private static final long FINGERPRINT_MASK = (1L << 35) - 1;

  private final NavigableMap<Long, Term> termsByFirstIndex = new TreeMap<>();

  /** In memory, the positions of a term have these numbers instead of the teams' names. */
  private final Map<String, Integer> numbersByTeam = new HashMap<>();

  private List<Ancestor> ancestors = List.of();

  /** A log index and the ID of the term that it lies in. */
  public record Position(long timelineId, long index) {}

  /** A part of the ID of an earlier term, and the index of its last command. */
  public record Ancestor(long fingerprint, long lastIndex) {}

  /** A team's feed head and access epoch. */
  public record TeamPosition(long offset, long accessEpoch) {
    /** Precedes every admission. */
    public static final TeamPosition EMPTY = new TeamPosition(0, 0);
  }

  /** {@code start} is null in a term of release 0.2.0 or earlier, and in an old one. */
  record Term(long timelineId, long index, @Nullable Start start) {}

  /**
   * The state in which a term started.
   *
   * @param previousIndex the index of the last command before the term
   * @param teamPositions the name and the {@link TeamPosition} of each team, encoded
   */
  record Start(long previousIndex, byte[] teamPositions) {}

  public Position getPosition(long index) {
    Map.Entry<Long, Term> term = termsByFirstIndex.floorEntry(index);
    return new Position(term == null ? 0 : term.getValue().timelineId, index);
  }

  /** Returns some terms before the current one. */
  public List<Ancestor> getAncestors() {
    return ancestors;
  }

  /**
   * Returns the last position of {@code team} that this history is known to share with the lost one
   * that ends at {@code lostPosition} and has {@code lostAncestors}, and that lacks this history's
   * entry at {@code unsharedIndex}.
   */
  public TeamPosition findDivergence(
      String team, Position lostPosition, List<Ancestor> lostAncestors, long unsharedIndex) {
    Map<Long, Long> lostEndIndexes = new HashMap<>();
    lostAncestors.forEach(ancestor -> lostEndIndexes.put(ancestor.fingerprint, ancestor.lastIndex));
    lostEndIndexes.put(lostPosition.timelineId & FINGERPRINT_MASK, lostPosition.index);
    Start next = null;
    for (Term term : listRecentTerms(POSITIONED_TERM_COUNT)) {
      Long lostEndIndex = lostEndIndexes.get(term.timelineId & FINGERPRINT_MASK);
      if (lostEndIndex != null && term.index < unsharedIndex) {
        // This history can have committed entries of the term that the lost one has dropped.
        boolean isWholeTermShared =
            next != null && next.previousIndex <= Math.min(lostEndIndex, unsharedIndex - 1);
        return findTeamPosition(isWholeTermShared ? next : term.start, team);
      }
      next = term.start;
    }
    return TeamPosition.EMPTY;
  }

  /** Starts a term at {@code position}, after the command at {@code previousIndex}. */
  public void startTerm(
      Position position, long previousIndex, Collection<Team> teams, ChangeTracker changes) {
    ByteWriter positions = new ByteWriter();
    for (Team team : teams) {
      positions
          .writeString(team.getName())
          .writeVarint(team.getFeed().getHeadOffset())
          .writeVarint(team.getAccessEpoch());
    }
    Start start = new Start(previousIndex, positions.toByteArray());
    putTerm(new Term(position.timelineId, position.index, start), changes);
    if (termsByFirstIndex.size() > POSITIONED_TERM_COUNT) {
      Term old = listRecentTerms(POSITIONED_TERM_COUNT + 1).getLast();
      putTerm(new Term(old.timelineId, old.index, null), changes);
    }
    updateAncestors();
  }

  /**
   * Replaces all terms with one that starts at {@code position}, unless the first has its ID. A
   * leader that is resumed from a memory snapshot continues its term with other entries at the same
   * indexes, so no earlier position identifies a history.
   */
  public void resetTerms(Position position, Collection<Team> teams, ChangeTracker changes) {
    Map.Entry<Long, Term> first = termsByFirstIndex.firstEntry();
    if (first == null || first.getValue().timelineId != position.timelineId) {
      for (long index : termsByFirstIndex.keySet()) {
        changes.getNextCheckpoint().deleteRow(Table.TIMELINE.createKey(index));
      }
      termsByFirstIndex.clear();
      startTerm(position, 0, teams, changes);
    }
  }

  public void load(Store store) {
    Table.TIMELINE.loadRows(store, CODEC, this::addTerm);
    updateAncestors();
  }

  /** Returns the size of the teams' positions in memory. */
  public long countPositionBytes() {
    return termsByFirstIndex.values().stream()
        .mapToLong(term -> term.start == null ? 0 : term.start.teamPositions.length)
        .sum();
  }

  private void addTerm(Term stored) {
    Start start = stored.start == null ? null : replaceTeamNames(stored.start);
    termsByFirstIndex.put(stored.index, new Term(stored.timelineId, stored.index, start));
  }

  private Start replaceTeamNames(Start stored) {
    ByteWriter positions = new ByteWriter();
    for (ByteReader reader = new ByteReader(stored.teamPositions); reader.hasRemaining(); ) {
      positions
          .writeVarint(
              numbersByTeam.computeIfAbsent(reader.readString(), _ -> numbersByTeam.size()))
          .writeVarint(reader.readVarint())
          .writeVarint(reader.readVarint());
    }
    return new Start(stored.previousIndex, positions.toByteArray());
  }

  private void putTerm(Term term, ChangeTracker changes) {
    addTerm(term);
    changes.getNextCheckpoint().putRow(Table.TIMELINE.createKey(term.index), CODEC, term);
  }

  private void updateAncestors() {
    List<Term> terms = listRecentTerms(ANCESTOR_DISTANCES.getLast() + 1);
    List<Ancestor> found = new ArrayList<>();
    for (int distance : ANCESTOR_DISTANCES) {
      Start next = distance < terms.size() ? terms.get(distance - 1).start : null;
      if (next != null) {
        found.add(
            new Ancestor(terms.get(distance).timelineId & FINGERPRINT_MASK, next.previousIndex));
      }
    }
    ancestors = List.copyOf(found);
  }

  /** Returns up to {@code count} terms, newest first. */
  private List<Term> listRecentTerms(int count) {
    return termsByFirstIndex.sequencedValues().reversed().stream().limit(count).toList();
  }

  private TeamPosition findTeamPosition(@Nullable Start start, String team) {
    Integer number = numbersByTeam.get(team);
    if (start != null && number != null) {
      for (ByteReader reader = new ByteReader(start.teamPositions); reader.hasRemaining(); ) {
        boolean isTeam = reader.readVarint() == number;
        TeamPosition position = new TeamPosition(reader.readVarint(), reader.readVarint());
        if (isTeam) {
          return position;
        }
      }
    }
    return TeamPosition.EMPTY;
  }
}
