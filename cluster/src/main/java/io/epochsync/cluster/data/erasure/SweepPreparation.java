package io.epochsync.cluster.data.erasure;

import io.epochsync.cluster.data.replica.PartitionCall;
import io.epochsync.cluster.data.replica.PartitionLeader;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.runtime.RpcTypes;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.command.Command;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.directory.PurgeLedger;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partition leaders' part of a sweep. Each leader first fixes the purges that the sweep covers.
 * After all have done so, each empties its outboxes, which can hold delivered messages, and ends
 * its handoffs, which can hold evicted copies. From the log index at that point, only feed blocks
 * hold data of those purges.
 */
public final class SweepPreparation {
  public static final PartitionCall<PartitionCall.Empty, Backlog> READ_BACKLOG =
      PartitionCall.createQuery(
          RpcTypes.READ_PURGE_BACKLOG,
          PartitionCall.Empty.class,
          Backlog.class,
          (state, _) -> readBacklog(state.getDirectory().getPurgeLedger()));

  public static final PartitionCall<PartitionCall.Empty, Long> COUNT_UNERASED_PURGES =
      PartitionCall.createQuery(
          RpcTypes.COUNT_UNERASED_PURGES,
          PartitionCall.Empty.class,
          Long.class,
          (state, _) -> (long) state.getDirectory().getPurgeLedger().getUnerasedPurges().size());

  public static final PartitionCall<PartitionCall.Empty, Selection> SELECT_PURGES =
      PartitionCall.create(
          RpcTypes.SELECT_PURGES,
          PartitionCall.Empty.class,
          Selection.class,
          (replica, _) -> selectPurges(replica));

  public static final PartitionCall<PartitionCall.Empty, Long> DRAIN_OUTBOXES =
      PartitionCall.create(
          RpcTypes.DRAIN_OUTBOXES,
          PartitionCall.Empty.class,
          Long.class,
          (replica, _) -> drainOutboxes(replica));

  /**
   * The unerased purges of one directory.
   *
   * @param oldestFencedMillis the time of the oldest purge that no sweep covers, or null
   * @param erasedCount the number of earlier purges
   */
  record Backlog(boolean isSweeping, @Nullable Long oldestFencedMillis, long erasedCount) {}

  /** A new sweep, and each partition's number of purges that were erased before it. */
  record Prepared(Sweep sweep, List<Long> erasedCounts) {}

  /** The first {@code purgeCount} purges of one directory, and the teams of the unerased ones. */
  public record Selection(long purgeCount, long unerasedCount, List<AffectedTeam> teams) {}

  /** A team, and the sequence number of the last purge that affects it. */
  record AffectedTeam(TeamRef team, long lastSequence) {}

  private SweepPreparation() {}

  /**
   * Returns a sweep of the unerased purges, of {@code previous} and of {@code extraTeams}. It lets
   * nodes keep the work that they did for {@code previous}.
   */
  static CompletableFuture<Prepared> prepareSweep(
      EventLoop loop, PartitionRouter router, @Nullable Sweep previous, List<TeamRef> extraTeams) {
    long id = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    return router
        .callAllLeaders(SELECT_PURGES, PartitionCall.EMPTY)
        .thenCompose(
            selections ->
                router
                    .callAllLeaders(DRAIN_OUTBOXES, PartitionCall.EMPTY)
                    .thenApply(
                        logIndexes ->
                            assembleSweep(id, selections, logIndexes, previous, extraTeams)));
  }

  private static Prepared assembleSweep(
      long id,
      List<Selection> selections,
      List<Long> logIndexes,
      @Nullable Sweep previous,
      List<TeamRef> extraTeams) {
    List<Set<String>> teams =
        Stream.<Set<String>>generate(TreeSet::new).limit(selections.size()).toList();
    BitSet hasNewPurge = new BitSet();
    for (TeamRef team : extraTeams) {
      teams.get(team.partition()).add(team.name());
      hasNewPurge.set(team.partition());
    }
    for (int directory = 0; directory < selections.size(); directory++) {
      for (AffectedTeam affected : selections.get(directory).teams) {
        teams.get(affected.team.partition()).add(affected.team.name());
        if (previous != null
            && affected.lastSequence >= previous.partitions().get(directory).purgeCount()) {
          hasNewPurge.set(affected.team.partition());
        }
      }
    }
    List<Sweep.Task> tasks = new ArrayList<>();
    for (int partition = 0; partition < selections.size(); partition++) {
      if (previous != null) {
        teams.get(partition).addAll(previous.partitions().get(partition).teams());
      }
      tasks.add(
          new Sweep.Task(
              selections.get(partition).purgeCount,
              logIndexes.get(partition),
              List.copyOf(teams.get(partition)),
              previous == null || hasNewPurge.get(partition)
                  ? id
                  : previous.partitions().get(partition).scrubId()));
    }
    return new Prepared(
        new Sweep(id, tasks),
        selections.stream()
            .map(selection -> selection.purgeCount - selection.unerasedCount)
            .toList());
  }

  private static Backlog readBacklog(PurgeLedger ledger) {
    Collection<Purge> purges = ledger.getUnerasedPurges();
    return new Backlog(
        purges.stream().anyMatch(purge -> purge.stage() == Purge.Stage.SWEEPING),
        purges.stream()
            .filter(purge -> purge.stage() == Purge.Stage.FENCED)
            .map(Purge::fencedAtMillis)
            .min(Long::compare)
            .orElse(null),
        ledger.getPurgeCount() - purges.size());
  }

  private static CompletableFuture<Selection> selectPurges(PartitionReplica replica) {
    PurgeLedger ledger = replica.getState().getDirectory().getPurgeLedger();
    Map<TeamRef, AffectedTeam> teams = new LinkedHashMap<>();
    // The reserved team stands for the directory's own store, through which imported records pass.
    List<TeamRef> directory = List.of(TeamRef.getUnassigned(replica.partition));
    for (Purge purge : ledger.getUnerasedPurges()) {
      Lists.union(purge.teams(), directory)
          .forEach(team -> teams.put(team, new AffectedTeam(team, purge.sequence())));
    }
    Selection selection =
        new Selection(
            ledger.getPurgeCount(), ledger.getUnerasedPurges().size(), List.copyOf(teams.values()));
    return replica
        .getLeadership()
        .commands
        .commit(new Command.AdvancePurges(selection.purgeCount, Purge.Stage.SWEEPING))
        .thenApply(_ -> selection);
  }

  private static CompletableFuture<Long> drainOutboxes(PartitionReplica replica) {
    PartitionLeader leadership = replica.getLeadership();
    List<OutboxPosition> positions =
        replica.getState().getOutboxes().stream()
            .filter(outbox -> outbox.getLastSequence() > outbox.getTrimmedSequence())
            .map(outbox -> new OutboxPosition(outbox.getDestination(), outbox.getLastSequence()))
            .toList();
    return Futures.callAll(positions, leadership.shipper::awaitDelivery)
        .thenCompose(_ -> leadership.handoffs.awaitHandoffs())
        .thenCompose(_ -> leadership.commands.commit(new Command.Trim(positions)))
        .thenApply(_ -> replica.getState().getAppliedIndex());
  }
}
