package io.epochsync.consensus.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.consensus.Member;
import io.epochsync.consensus.ReplicatedStateMachine.SnapshotSource;
import io.epochsync.consensus.log.GroupLog;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's current state to one member, a window of chunks at a time. It owns a slot of the
 * {@link SnapshotThrottle}, and repeats a failed step until it is cancelled. Owned by the event
 * loop.
 */
final class SnapshotSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int MAX_TIMEOUT_FACTOR = 16;
  private static final int WINDOW_CHUNKS = 4;
  private static final long WARNING_INTERVAL_MILLIS = 60_000;

  private final HostContext context;
  private final EventLoop loop;
  private final Replica replica;
  private final Member target;
  private final Consumer<OptionalLong> onEnded;
  private final SortedSet<Integer> unacknowledgedSequences = new TreeSet<>();
  private @Nullable SnapshotSource source;
  private @Nullable SnapshotRequest lastRequest;
  private CompletableFuture<?> lastRead = completedFuture(null);
  private long index;
  private long nextWarningMillis = Long.MIN_VALUE;
  private boolean isReading;
  private boolean isExhausted;
  private boolean isEnded;

  /**
   * Unless it is cancelled, calls {@code onEnded} with the installed index, or empty on failure.
   */
  SnapshotSender(
      HostContext context, Replica replica, Member target, Consumer<OptionalLong> onEnded) {
    this.context = context;
    this.loop = context.loop();
    this.replica = replica;
    this.target = target;
    this.onEnded = onEnded;
    this.index = replica.getAppliedIndex();
  }

  /** Returns the snapshot's index, or a lower bound until the snapshot is open. */
  long getIndex() {
    return index;
  }

  void start() {
    Futures.continueOnLoop(
        loop, replica.getStateMachine().openSnapshot(), this::sendOffer, this::onSourceFailure);
  }

  void cancel() {
    if (!isEnded) {
      isEnded = true;
      context.snapshotThrottle().releaseSlot();
      SnapshotSource opened = source;
      if (opened != null) {
        lastRead.whenComplete((_, _) -> opened.close());
      }
    }
  }

  private void sendOffer(SnapshotSource opened) {
    GroupLog log = replica.getLog();
    index = opened.getIndex();
    if (isEnded || index < log.getBaseIndex()) {
      opened.close();
      end(OptionalLong.empty());
      return;
    }
    source = opened;
    LOGGER.info(
        "Group {} sends its state at index {} to node {}.", log.getGroup(), index, target.node());
    startRequest(
        new SnapshotRequest(
            log.getGroup(),
            target,
            loop.getRandom().nextLong(),
            0,
            log.getPosition(index),
            log.getConfigurationAt(index),
            new byte[0]));
  }

  private void startRequest(SnapshotRequest request) {
    lastRequest = request;
    unacknowledgedSequences.add(request.sequence());
    send(request, 1);
  }

  private void send(SnapshotRequest request, int timeoutFactor) {
    if (isEnded) {
      return;
    }
    // A chunk waits for the link and the disk behind the others of its window.
    long timeoutMillis =
        context.config().electionTimeoutMillis() * timeoutFactor * unacknowledgedSequences.size();
    Futures.continueOnLoop(
        loop,
        context
            .messenger()
            .callBulk(
                target.node(),
                request.group(),
                SnapshotRequest.RPC_TYPE,
                request.encode(),
                timeoutMillis)
            .thenApply(SnapshotRequest.Outcome::decode),
        outcome -> {
          switch (outcome) {
            case CONTINUE -> {
              unacknowledgedSequences.remove(request.sequence());
              sendNextChunk();
            }
            case COMPLETE -> end(OptionalLong.of(index));
            case REFUSED -> end(OptionalLong.empty());
          }
        },
        failure -> repeatRequest(request, timeoutFactor, failure));
  }

  private void repeatRequest(SnapshotRequest request, int timeoutFactor, Throwable failure) {
    if (!isEnded
        && timeoutFactor == MAX_TIMEOUT_FACTOR
        && loop.getMonotonicMillis() >= nextWarningMillis) {
      nextWarningMillis = loop.getMonotonicMillis() + WARNING_INTERVAL_MILLIS;
      LOGGER.warn(
          "Group {} repeats chunk {} of its state for node {}: {}",
          request.group(),
          request.sequence(),
          target.node(),
          failure.getMessage());
    }
    loop.schedule(
        context.config().heartbeatMillis(),
        () -> send(request, Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR)));
  }

  private void sendNextChunk() {
    if (isEnded || isReading) {
      return;
    }
    SnapshotRequest previous = requireNonNull(lastRequest);
    if (isExhausted) {
      if (unacknowledgedSequences.isEmpty()) {
        startRequest(previous.createNext(new byte[0]));
      }
    } else if (unacknowledgedSequences.isEmpty()
        || previous.sequence() + 1 < unacknowledgedSequences.first() + WINDOW_CHUNKS) {
      readChunkAfter(previous);
    }
  }

  private void readChunkAfter(SnapshotRequest previous) {
    isReading = true;
    CompletableFuture<byte[]> read = requireNonNull(source).readChunk();
    lastRead = read;
    Futures.continueOnLoop(
        loop,
        read,
        chunk ->
            loop.schedule(
                context.snapshotThrottle().reserveBytes(chunk.length, loop.getMonotonicMillis()),
                () -> {
                  isReading = false;
                  isExhausted = chunk.length == 0;
                  if (!isExhausted) {
                    startRequest(previous.createNext(chunk));
                  }
                  sendNextChunk();
                }),
        this::onSourceFailure);
  }

  private void onSourceFailure(Throwable failure) {
    if (!isEnded) {
      LOGGER.warn(
          "Group {} cannot read its state for node {}.",
          replica.getLog().getGroup(),
          target.node(),
          failure);
      end(OptionalLong.empty());
    }
  }

  private void end(OptionalLong installedIndex) {
    if (!isEnded) {
      cancel();
      onEnded.accept(installedIndex);
    }
  }
}
