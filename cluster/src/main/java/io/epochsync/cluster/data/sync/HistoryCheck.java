package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.RpcTypes;
import io.epochsync.cluster.data.DataContext;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionCall;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Mutation.History;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the mutations of a push whose history a restore has lost. The node that receives a push
 * usually has a replica of each team that it names, and then asks no other. Owned by the event
 * loop.
 */
public final class HistoryCheck {
  public static final PartitionCall<Query, Answer> FIND_LOST =
      PartitionCall.createQuery(
          RpcTypes.FIND_LOST_HISTORIES,
          Query.class,
          Answer.class,
          (state, query) ->
              new Answer(
                  query.cursors.stream()
                      .map(cursor -> new Verdict(state.findRestoreCutoff(cursor)))
                      .toList()));

  private static final MutationResult UNAVAILABLE =
      MutationResult.refused(MutationResult.Reason.UNAVAILABLE);

  private final DataContext context;
  private final PushPlan plan;

  /** The cutoff time of each lost history. */
  private final Map<History, Long> cutoffs = new HashMap<>();

  /** The histories that are neither confirmed nor lost, with their cursors. */
  private final Map<History, Cursor> unconfirmed = new LinkedHashMap<>();

  record Query(List<Cursor> cursors) {}

  /** One verdict for each cursor of the query. */
  record Answer(List<Verdict> verdicts) {}

  /** {@code cutoffMillis} is null unless the cursor's history is lost. */
  record Verdict(@Nullable Long cutoffMillis) {}

  /** Decodes the cursors of {@code plan}. Any thread may call it. */
  HistoryCheck(DataContext context, PushPlan plan) {
    this.context = context;
    this.plan = plan;
    for (Mutation mutation : plan.mutations) {
      History history = mutation.history();
      if (history != null && !unconfirmed.containsKey(history) && !cutoffs.containsKey(history)) {
        Cursor cursor = CursorCodec.decodeUnverified(history.cursor());
        if (cursor == null) {
          cutoffs.put(history, 0L);
        } else {
          unconfirmed.put(history, cursor);
        }
      }
    }
  }

  /**
   * Passes the mutations to {@code push}, with a restore cutoff where their history is lost. If a
   * partition does not answer, the mutations that name it and their patients' later ones get {@code
   * retry}.
   */
  CompletableFuture<List<MutationResult>> checkAndPush(
      Function<PushPlan, CompletableFuture<List<MutationResult>>> push) {
    unconfirmed.entrySet().removeIf(entry -> isConfirmedLocally(entry.getKey(), entry.getValue()));
    if (unconfirmed.isEmpty() && cutoffs.isEmpty()) {
      return push.apply(plan);
    }
    Map<String, List<History>> byTeam =
        unconfirmed.keySet().stream()
            .collect(Collectors.groupingBy(History::team, TreeMap::new, Collectors.toList()));
    return Futures.callAll(List.copyOf(byTeam.values()), this::askLeader)
        .thenCompose(
            _ ->
                unconfirmed.isEmpty() && cutoffs.isEmpty()
                    ? push.apply(plan)
                    : pushChecked(plan.mutations, push));
  }

  /** A replica that lacks the position can be merely behind. */
  private boolean isConfirmedLocally(History history, Cursor cursor) {
    TeamRef team = context.view.findCachedTeam(history.team());
    PartitionReplica replica = team == null ? null : context.replicas.get(team.partition());
    return replica != null && replica.getState().hasInHistory(cursor.timeline());
  }

  /** {@code histories} are of one team. They stay unconfirmed if the call fails. */
  private CompletableFuture<Boolean> askLeader(List<History> histories) {
    Query query = new Query(histories.stream().map(this::getCursor).toList());
    return context
        .view
        .resolveTeam(histories.getFirst().team())
        .thenCompose(
            team ->
                team.isEmpty()
                    ? completedFuture(
                        new Answer(Collections.nCopies(histories.size(), new Verdict(0L))))
                    : context.router.callLeader(team.get().partition(), FIND_LOST, query))
        .thenApply(
            answer -> {
              Iterator<Verdict> verdicts = answer.verdicts.iterator();
              for (History history : histories) {
                Long cutoffMillis = verdicts.next().cutoffMillis;
                if (cutoffMillis != null) {
                  cutoffs.put(history, cutoffMillis);
                }
                unconfirmed.remove(history);
              }
              return true;
            })
        .exceptionally(_ -> false);
  }

  private Cursor getCursor(History history) {
    return Objects.requireNonNull(unconfirmed.get(history));
  }

  private CompletableFuture<List<MutationResult>> pushChecked(
      List<Mutation> mutations, Function<PushPlan, CompletableFuture<List<MutationResult>>> push) {
    Set<String> blockedPatients = new HashSet<>();
    List<Mutation> checked = new ArrayList<>();
    BitSet isBlocked = new BitSet();
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      if (unconfirmed.containsKey(mutation.history())) {
        blockedPatients.add(mutation.patient());
      }
      Long cutoffMillis = cutoffs.get(mutation.history());
      if (blockedPatients.contains(mutation.patient())) {
        isBlocked.set(index);
      } else {
        checked.add(cutoffMillis == null ? mutation : mutation.withRestoreCutoff(cutoffMillis));
      }
    }
    return push.apply(new PushPlan(checked))
        .thenApply(
            results -> {
              Iterator<MutationResult> remaining = results.iterator();
              return IntStream.range(0, mutations.size())
                  .mapToObj(index -> isBlocked.get(index) ? UNAVAILABLE : remaining.next())
                  .toList();
            });
  }
}
