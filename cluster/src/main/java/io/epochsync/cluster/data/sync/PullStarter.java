package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.control.state.HistoryRecord;
import io.epochsync.cluster.data.admission.AdmissionQueues;
import io.epochsync.cluster.data.erasure.DeviceConfirmations;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.cluster.data.routing.PartitionRouter;
import io.epochsync.cluster.spi.ClusterView;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.consensus.runtime.Shard;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.CursorCodec;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.Event;
import java.util.concurrent.CompletableFuture;

/** Checks the cursor and the team of each pull, and starts its session. Owned by the event loop. */
public final class PullStarter {
  private final Shard shard;
  private final EventLoop loop;
  private final ClusterView view;
  private final Hashes hashes;
  private final CursorCodec cursors;
  private final PartitionRouter router;
  private final SharedBuilds builds;
  private final PageMemory pageMemory;
  private final AdmissionQueues queues;
  private final DeviceConfirmations devices;
  private final LostCursorCheck lostCursors;
  private final ReaderBalancer balancer;
  private final SyncService dispatcher;

  public PullStarter(
      Shard shard,
      EventLoop loop,
      ClusterView view,
      Hashes hashes,
      CursorCodec cursors,
      PartitionRouter router,
      SharedBuilds builds,
      PageMemory pageMemory,
      AdmissionQueues queues,
      DeviceConfirmations devices,
      ReaderBalancer balancer,
      SyncService dispatcher) {
    this.shard = shard;
    this.loop = loop;
    this.view = view;
    this.hashes = hashes;
    this.cursors = cursors;
    this.router = router;
    this.builds = builds;
    this.pageMemory = pageMemory;
    this.queues = queues;
    this.devices = devices;
    lostCursors = new LostCursorCheck(view, router);
    this.balancer = balancer;
    this.dispatcher = dispatcher;
  }

  /** Finds the team's replica and starts a session on it. */
  void startPull(Pull pull) {
    if (view.getHistory().isClosed()) {
      pull.fail(HistoryRecord.createClosedError());
      return;
    }
    StartPosition position = decodePosition(pull);
    String text = pull.request().cursor();
    // This includes a pull without a token, whose 401 tells a client that there is no removal.
    if (position instanceof StartPosition.Invalid && text != null && cursors.namesNewerKey(text)) {
      Futures.onComplete(
          loop, view.synchronize(), _ -> startAt(pull, decodePosition(pull)), pull::fail);
    } else {
      startAt(pull, position);
    }
  }

  private void startAt(Pull pull, StartPosition position) {
    if (pull.hasExpired(loop) && !(position instanceof StartPosition.At)) {
      pull.refuseExpiredToken();
      return;
    }
    Futures.onComplete(
        loop,
        view.resolveTeam(pull.request().team()),
        team ->
            team.ifPresentOrElse(
                found -> startSession(pull, found.partition(), position),
                () -> denyUnknownTeam(pull, position)),
        pull::fail);
  }

  /** No team is ever deleted, so a valid cursor of an unknown one is from a lost history. */
  private void denyUnknownTeam(Pull pull, StartPosition position) {
    Futures.onComplete(
        loop,
        position instanceof StartPosition.At(Cursor cursor)
            ? lostCursors.closeIfUndeclared(pull.request().team(), cursor)
            : CompletableFuture.allOf(),
        _ -> pull.deny(loop, Event.RemoveReason.MEMBERSHIP_REVOKED, position),
        pull::fail);
  }

  private void startSession(Pull pull, int partition, StartPosition position) {
    if (!shard.ownsGroup(partition)) {
      // The team was not cached when the pull arrived.
      dispatcher.pull(pull.caller(), pull.request(), pull.encoding(), pull.channel());
      return;
    }
    Futures.onComplete(
        loop,
        completedFuture(partition).thenApply(router::getReadableReplica),
        replica ->
            new PullSession(
                    loop,
                    view,
                    hashes,
                    cursors,
                    builds,
                    pageMemory,
                    queues,
                    devices,
                    lostCursors,
                    balancer,
                    replica,
                    pull,
                    position)
                .start(),
        pull::fail);
  }

  private StartPosition decodePosition(Pull pull) {
    String text = pull.request().cursor();
    if (text == null) {
      return pull.request().fromHead() ? new StartPosition.Head() : new StartPosition.Beginning();
    }
    Cursor cursor = cursors.decode(text, pull.request().team(), pull.caller().user());
    if (cursor != null) {
      return new StartPosition.At(cursor);
    }
    return new StartPosition.Invalid(cursors.decodeWithLostKey(text));
  }
}
