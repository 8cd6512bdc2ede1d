package io.epochsync.cluster.data.sync;

import static io.epochsync.protocol.Mutation.Recovery.UNKNOWN_RESTORE;
import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.Caller;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Mutation.History;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the mutations of a push whose base a restore may have lost. The node that receives a push
 * usually has a replica of each team that it names, and then asks no other. Owned by the event
 * loop.
 */
final class HistoryCheck {
  private static final MutationResult UNAVAILABLE =
      MutationResult.refused(MutationResult.Reason.UNAVAILABLE);

  private final ClusterView view;
  private final CursorCodec cursors;
  private final PartitionTable<PartitionReplica> replicas;
  private final PartitionRouter router;
  private final Caller caller;
  private final PushPlan plan;

  /** The histories that are neither confirmed nor lost, with their cursors. */
  private final Map<History, Cursor> unconfirmed = new LinkedHashMap<>();

  /** The value of {@link Mutation.Recovery#restoreId} for each lost history. */
  private final Map<History, Long> restoreIds = new HashMap<>();

  /** The histories that a leader or the controller has answered for as lost. */
  private final List<History> lostHistories = new ArrayList<>();

  /** The lost histories that share a part with their team's. */
  private final Map<History, Divergence> divergences = new HashMap<>();

  private final Map<Divergence, Map<String, Long>> restoredVersions = new HashMap<>();

  private record Divergence(TeamRef team, Timeline.TeamPosition position) {}

  /** Decodes the cursors of {@code plan}. Any thread may call it. */
  HistoryCheck(
      ClusterView view,
      CursorCodec cursors,
      PartitionTable<PartitionReplica> replicas,
      PartitionRouter router,
      Caller caller,
      PushPlan plan) {
    this.view = view;
    this.cursors = cursors;
    this.replicas = replicas;
    this.router = router;
    this.caller = caller;
    this.plan = plan;
    for (Mutation mutation : plan.mutations) {
      History history = mutation.history();
      if (history != null
          && !unconfirmed.containsKey(history)
          && !restoreIds.containsKey(history)) {
        Cursor cursor = CursorCodec.decodeUnverified(history.cursor());
        if (cursor == null) {
          restoreIds.put(history, UNKNOWN_RESTORE);
        } else {
          unconfirmed.put(history, cursor);
        }
      }
    }
  }

  /**
   * Passes the mutations to {@code push}, with a restore ID where their base is not known to have
   * survived. If a partition does not answer, the mutations that name it and their patients' later
   * ones get {@code retry}.
   */
  CompletableFuture<List<MutationResult>> checkAndPush(
      Function<PushPlan, CompletableFuture<List<MutationResult>>> push) {
    unconfirmed.entrySet().removeIf(entry -> decideLocally(entry.getKey(), entry.getValue()));
    if (isConfirmed()) {
      return push.apply(plan);
    }
    Map<String, List<History>> byTeam =
        unconfirmed.keySet().stream()
            .collect(Collectors.groupingBy(History::team, TreeMap::new, Collectors.toList()));
    return Futures.callAll(List.copyOf(byTeam.values()), this::askLeader)
        .thenCompose(_ -> closeIfUndeclared())
        .thenCompose(_ -> Futures.callAll(groupPatients().entrySet(), this::readRestoredVersions))
        .thenCompose(_ -> isConfirmed() ? push.apply(plan) : pushChecked(plan.mutations, push));
  }

  /** Fails if a lost cursor with a valid HMAC has closed the cluster. */
  private CompletableFuture<Void> closeIfUndeclared() {
    for (History history : lostHistories) {
      Cursor cursor = cursors.decode(history.cursor(), history.team(), caller.user());
      if (cursor != null && view.getHistory().isUndeclaredIfLost(cursor)) {
        return new LostCursorCheck(view, router).closeIfUndeclared(history.team(), cursor);
      }
    }
    return CompletableFuture.allOf();
  }

  private void markLost(History history) {
    restoreIds.put(history, UNKNOWN_RESTORE);
    lostHistories.add(history);
  }

  private boolean isConfirmed() {
    return unconfirmed.isEmpty() && restoreIds.isEmpty();
  }

  /** Returns whether {@code history} is confirmed, or is lost in a logical restore. */
  private boolean decideLocally(History history, Cursor cursor) {
    HistoryRecord.Restore restore =
        view.getHistory().findNextRestore(Objects.requireNonNullElse(cursor.historyId(), 0L));
    if (restore != null && restore.isLogical()) {
      // The first history of every cluster has the ID 0, so only the HMAC says whose it is.
      boolean isIssued = cursors.decode(history.cursor(), history.team(), caller.user()) != null;
      restoreIds.put(history, isIssued ? restore.id() : UNKNOWN_RESTORE);
      return true;
    }
    if (restore != null) {
      // A follower may not have applied that restore's ResetTimeline yet.
      return false;
    }
    // A replica that lacks the position can be merely behind, or have its fingerprint only on disk.
    TeamRef team = view.findCachedTeam(history.team());
    PartitionReplica replica = team == null ? null : replicas.get(team.partition());
    return replica != null
        && Boolean.TRUE.equals(
            replica.getState().store.findLoaded(() -> replica.getState().hasInHistory(cursor)));
  }

  /** {@code histories} are of one team. They stay unconfirmed if the call fails. */
  private CompletableFuture<Boolean> askLeader(List<History> histories) {
    return view.resolveTeam(histories.getFirst().team())
        .thenCompose(
            team -> {
              if (team.isPresent()) {
                return readDivergences(team.get(), histories);
              }
              histories.forEach(this::markLost);
              return CompletableFuture.allOf();
            })
        .thenRun(() -> histories.forEach(unconfirmed::remove))
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<Void> readDivergences(TeamRef team, List<History> histories) {
    List<Cursor> cursors =
        histories.stream().map(history -> requireNonNull(unconfirmed.get(history))).toList();
    return router
        .callLeader(
            team.partition(),
            RestoreQueries.FIND_DIVERGENCES,
            new RestoreQueries.CursorQuery(team.name(), cursors))
        .thenAccept(
            answer -> {
              for (int index = 0; index < histories.size(); index++) {
                Timeline.TeamPosition position = answer.verdicts().get(index).divergence();
                if (position != null) {
                  markLost(histories.get(index));
                  if (!position.equals(Timeline.TeamPosition.EMPTY)) {
                    divergences.put(histories.get(index), new Divergence(team, position));
                  }
                }
              }
            });
  }

  private Map<Divergence, Set<String>> groupPatients() {
    Map<Divergence, Set<String>> groups = new LinkedHashMap<>();
    for (Mutation mutation : plan.mutations) {
      Divergence divergence = divergences.get(mutation.history());
      if (divergence != null) {
        groups.computeIfAbsent(divergence, _ -> new TreeSet<>()).add(mutation.patient());
      }
    }
    return groups;
  }

  /** The divergence gets no versions if the call fails. */
  private CompletableFuture<Boolean> readRestoredVersions(
      Map.Entry<Divergence, Set<String>> group) {
    Divergence divergence = group.getKey();
    List<String> patients = List.copyOf(group.getValue());
    var query =
        new RestoreQueries.VersionQuery(divergence.team.name(), divergence.position, patients);
    return router
        .callLeader(divergence.team.partition(), RestoreQueries.FIND_RESTORED_VERSIONS, query)
        .thenAccept(
            answer -> {
              Map<String, Long> versions = new HashMap<>();
              for (int index = 0; index < patients.size(); index++) {
                versions.put(patients.get(index), answer.versions().get(index));
              }
              restoredVersions.put(divergence, versions);
            })
        .handle((_, failure) -> failure == null);
  }

  /** Returns what to push for {@code mutation}, or null if a partition has not answered. */
  private @Nullable Mutation checkMutation(Mutation mutation) {
    Long restoreId = restoreIds.get(mutation.history());
    if (restoreId == null) {
      return unconfirmed.containsKey(mutation.history()) ? null : mutation;
    }
    Divergence divergence = divergences.get(mutation.history());
    if (divergence == null) {
      return mutation.withRestoreId(restoreId);
    }
    Long version = restoredVersions.getOrDefault(divergence, Map.of()).get(mutation.patient());
    if (version == null) {
      return null;
    }
    return version > 0 && mutation.baseVersion() <= version
        ? mutation
        : mutation.withRestoreId(restoreId);
  }

  private CompletableFuture<List<MutationResult>> pushChecked(
      List<Mutation> mutations, Function<PushPlan, CompletableFuture<List<MutationResult>>> push) {
    Set<String> blockedPatients = new HashSet<>();
    List<Mutation> checked = new ArrayList<>();
    BitSet isBlocked = new BitSet();
    for (int index = 0; index < mutations.size(); index++) {
      String patient = mutations.get(index).patient();
      Mutation mutation =
          blockedPatients.contains(patient) ? null : checkMutation(mutations.get(index));
      if (mutation == null) {
        blockedPatients.add(patient);
        isBlocked.set(index);
      } else {
        checked.add(mutation);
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
