package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Authority;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.directory.UserEntry;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.WriteRules;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.Member;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the mutations of one patient that a former team accepts as late notes: those whose form was
 * opened under a cursor from before the patient's removal. Owned by the event loop.
 */
public final class LateNoteCheck {
  public static final PartitionCall<Query, Response> CHECK =
      PartitionCall.create(
          RpcTypes.CHECK_LATE_NOTES, Query.class, Response.class, LateNoteCheck::checkAtLeader);

  public static final PartitionCall<TeamRef, Setting> READ_SETTING =
      PartitionCall.createQuery(
          RpcTypes.READ_LATE_NOTE_SETTING,
          TeamRef.class,
          Setting.class,
          (state, team) -> new Setting(acceptsLateNotes(state, team)));

  private static final long NOT_REMOVED_YET = Long.MAX_VALUE;

  public record Setting(boolean isEnabled) {}

  /** A mutation, and the verified cursor of its form. */
  record Note(String key, Cursor cursor) {}

  record Query(TeamRef team, String patient, Author author, List<Note> notes) {}

  record Response(List<String> keys) {}

  /** The notes whose cursors are current, and the search for the epoch of the patient's removal. */
  private record Candidates(List<Note> notes, Function<Store, Long> removalSearch) {}

  private LateNoteCheck() {}

  /**
   * Returns by key the routes that replace {@code route} for the late notes, or null if no mutation
   * can be one. The notes of one team share a route.
   *
   * @param mutations supplies the undecided mutations of the patient
   */
  static @Nullable CompletableFuture<Map<String, WriteRoute.ToTeam>> checkRoute(
      CursorCodec cursors,
      PartitionRouter router,
      Author author,
      UserEntry user,
      WriteRoute route,
      Supplier<List<Mutation>> mutations) {
    if (!(route instanceof WriteRoute.ToTeam(TeamRef home, Authority.Denied denied))
        || denied.reason() != Reason.ACCESS_REVOKED) {
      return null;
    }
    List<Query> queries = new ArrayList<>(0);
    for (TeamRef team : user.teams()) {
      PartitionReplica leader = router.findLocalLeader(team.partition());
      List<Mutation> queued =
          leader == null || acceptsLateNotes(leader.getState(), team) ? mutations.get() : List.of();
      List<Note> notes = listNotes(cursors, author, team, queued);
      if (!notes.isEmpty()) {
        queries.add(new Query(team, queued.getFirst().patient(), author, notes));
      }
    }
    if (queries.isEmpty()) {
      return null;
    }
    return Futures.callAll(
            queries, query -> router.callLeader(query.team.partition(), CHECK, query))
        .thenApply(
            responses -> {
              Map<String, WriteRoute.ToTeam> routesByKey = new HashMap<>();
              for (int index = 0; index < responses.size(); index++) {
                List<String> keys = responses.get(index).keys;
                String team = queries.get(index).team.name();
                var teamRoute =
                    new WriteRoute.ToTeam(
                        home, new Authority.LateNotes(team, denied.assignmentEpoch(), keys));
                keys.forEach(key -> routesByKey.put(key, teamRoute));
              }
              return routesByKey;
            });
  }

  private static List<Note> listNotes(
      CursorCodec cursors, Author author, TeamRef team, List<Mutation> mutations) {
    List<Note> notes = new ArrayList<>(0);
    for (Mutation mutation : mutations) {
      Mutation.History history = mutation.history();
      if (history != null
          && history.team().equals(team.name())
          && WriteRules.hasOnlyCreations(mutation)) {
        Cursor cursor = cursors.decode(history.cursor(), team.name(), author.user());
        if (cursor != null && author.device().equals(cursor.device())) {
          notes.add(new Note(mutation.key(), cursor));
        }
      }
    }
    return notes;
  }

  private static CompletableFuture<Response> checkAtLeader(PartitionReplica replica, Query query) {
    return replica
        .getGroup()
        .confirmLeadership()
        .thenCompose(_ -> replica.loader.runQuery(state -> selectCandidates(state, query)))
        .thenCompose(
            candidates ->
                candidates.notes.isEmpty()
                    ? completedFuture(new Response(List.of()))
                    : replica
                        .store
                        .runJob(EventLoop.Priority.READ, candidates.removalSearch)
                        .thenApply(
                            removalEpoch ->
                                new Response(
                                    candidates.notes.stream()
                                        .filter(note -> note.cursor.accessEpoch() < removalEpoch)
                                        .map(Note::key)
                                        .toList())));
  }

  /** The tombstone horizon limits how long a kept cursor can add records. */
  private static Candidates selectCandidates(Partition state, Query query) {
    Team team = state.findTeam(query.team.name());
    if (team == null || !team.acceptsLateNotes() || team.findDenial(query.author) != null) {
      return new Candidates(List.of(), _ -> 0L);
    }
    Member member = Objects.requireNonNull(team.findMember(query.author.user()));
    return new Candidates(
        query.notes.stream()
            .filter(
                note ->
                    note.cursor.membershipEpoch() == member.epoch()
                        && note.cursor.offset() >= team.getFeed().getHorizon()
                        && state.hasInHistory(note.cursor))
            .toList(),
        team.findCopy(query.patient) == null
            ? team.getAccessLog().getIndex().createEpochSearch(query.patient, List.of())
            : _ -> NOT_REMOVED_YET);
  }

  private static boolean acceptsLateNotes(Partition state, TeamRef team) {
    Team found = state.findTeam(team.name());
    return found != null && found.acceptsLateNotes();
  }
}
