package io.epochsync.simulation.cluster;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.api.ResponseChannel;
import io.epochsync.cluster.api.Transmission;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.consensus.simulated.SimulatedEventLoop;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.Operations;
import io.epochsync.simulation.check.Checkers;
import io.epochsync.simulation.check.FenceChecker;
import io.epochsync.simulation.check.ResponseChecker;
import io.epochsync.simulation.check.Statistics;
import io.epochsync.simulation.check.Violations;
import java.util.ArrayList;
import java.util.List;

/**
 * The connection of one request for record data. The server's process writes into a bounded send
 * queue, and its kernel passes those bytes on as fast as the reader accepts them.
 */
public final class SimulatedSocket implements ResponseChannel {
  /** The reader's side. Its methods run on the scheduler, outside any process. */
  public interface Receiver {
    /** Every byte of {@code response} has arrived. */
    void onResponse(GatedResponse response);

    /** The server has refused the request, or ended its stream. */
    default void onRefusal(ApiException refusal) {}

    default void onReset() {}

    /** Returns the user whose suspension ends an administrator's read, or null. */
    default String findAdministrator() {
      return null;
    }
  }

  /**
   * The send queue holds {@code queueBytes}, and the reader empties it in {@code intervalMillis}.
   */
  public record Speed(int queueBytes, long intervalMillis) {
    public static final Speed FAST = new Speed(1 << 20, 1);

    /** A reader that accepts nothing, behind a send queue that is full. */
    public static final Speed STALLED = new Speed(0, 1);
  }

  /** The server calls {@link #isOpen} for each attempt at a page, so more calls are a livelock. */
  private static final int MAX_OPEN_CHECKS_PER_PAGE = 200;

  private static final class Transfer {
    final Transmission transmission;
    GatedResponse response;
    final FenceChecker fence;
    final int byteCount;
    int writtenBytes;
    int deliveredBytes;
    int pauseCountAtWrite;
    boolean isAborted;

    Transfer(Transmission transmission, ResponseChecker checker) {
      this.transmission = transmission;
      response = transmission.getResponse();
      fence = checker.checkResponse(response);
      byteCount =
          switch (response) {
            case GatedResponse.Frames page ->
                page.frames().stream().mapToInt(PageFrame::getByteCount).sum();
            case GatedResponse.Document document -> document.body().length;
            case GatedResponse.Patient patient ->
                patient.records().stream().mapToInt(Operations::getByteCount).sum();
            case GatedResponse.HeldWrite write -> write.review().held().operations().getByteCount();
          };
    }
  }

  private final Scheduler scheduler;
  private final Statistics statistics;
  private final Violations violations;
  private final SimulatedNode node;
  private final SimulatedEventLoop loop;
  private final ResponseChecker checker;
  private final Receiver receiver;
  private final List<Transfer> transfers = new ArrayList<>();
  private Speed speed;
  private ApiException refusal;
  private ApiException longPullRefusal;
  private boolean mayOvertakeCatchUps;
  private int openCheckCount;
  private int queuedBytes;
  private long deliveredBytes;
  private long lastProgressMillis;
  private boolean isDeliveryScheduled;
  private boolean isOpen = true;

  public SimulatedSocket(
      Checkers checkers,
      SimulatedNode node,
      ResponseChecker checker,
      Speed speed,
      Receiver receiver) {
    this.node = node;
    this.checker = checker;
    this.speed = speed;
    this.receiver = receiver;
    scheduler = checkers.violations().scheduler();
    statistics = checkers.statistics();
    violations = checkers.violations();
    loop = node.getMachine().getLoop();
    node.getProcessExit().thenRun(this::resetConnection);
  }

  @Override
  public String findAdministrator() {
    return receiver.findAdministrator();
  }

  @Override
  public void send(Transmission transmission) {
    if (isOpen) {
      transfers.add(new Transfer(transmission, checker));
      lastProgressMillis = scheduler.getTimeMillis();
      loop.execute(this::writeBytes);
    } else {
      loop.execute(() -> transmission.onFinished(Transmission.Outcome.RESET));
    }
  }

  @Override
  public void withdraw() {
    for (Transfer transfer : transfers) {
      if (transfer.writtenBytes == 0
          && transfer.response instanceof GatedResponse.Frames page
          && page.frames().stream().anyMatch(frame -> frame.type() == Frame.Type.CHANGES)) {
        finishTransfer(transfer, Transmission.Outcome.WITHDRAWN);
        return;
      }
    }
  }

  @Override
  public void abort(Transmission transmission, long drainMillis) {
    transfers.stream()
        .filter(transfer -> transfer.transmission == transmission)
        .forEach(transfer -> loop.execute(() -> abortTransfer(transfer, drainMillis)));
  }

  @Override
  public void fail(ApiException error) {
    checker.checkRefusal(error);
    refusal = error;
    scheduleDelivery();
  }

  /** Makes the node act as if it were short of connections. Call it before the pull is served. */
  public void refuseLongPull() {
    longPullRefusal = ApiException.createOverload("connections are short", 0);
  }

  @Override
  public ApiException findWaitRefusal() {
    return longPullRefusal;
  }

  @Override
  public ApiException findCatchUpRefusal(boolean skipsQueue) {
    return longPullRefusal;
  }

  /** Simulates a node that queues the catch-ups of other readers. */
  public void allowOvertaking() {
    mayOvertakeCatchUps = true;
  }

  @Override
  public boolean mayOvertakeCatchUps() {
    return mayOvertakeCatchUps;
  }

  @Override
  public boolean isOpen() {
    violations.require(
        ++openCheckCount <= MAX_OPEN_CHECKS_PER_PAGE,
        "a pull repeats its work without a page",
        node);
    return isOpen;
  }

  @Override
  public long getStalledMillis() {
    return scheduler.getTimeMillis() - lastProgressMillis;
  }

  public void setSpeed(Speed speed) {
    this.speed = speed;
    loop.execute(this::writeBytes);
  }

  /** Returns the size of the responses that the server has started and not finished. */
  public int getUnfinishedBytes() {
    return transfers.stream().mapToInt(transfer -> transfer.byteCount).sum();
  }

  public long getDeliveredBytes() {
    return deliveredBytes;
  }

  /** Closes the connection from either side, and drops the send queue. */
  public void resetConnection() {
    if (isOpen) {
      isOpen = false;
      List.copyOf(transfers)
          .forEach(transfer -> finishTransfer(transfer, Transmission.Outcome.RESET));
      scheduler.scheduleMillis(1, receiver::onReset);
    }
  }

  private void writeBytes() {
    Transfer transfer = transfers.isEmpty() ? null : transfers.getLast();
    int length =
        transfer == null
            ? 0
            : Math.min(transfer.byteCount - transfer.writtenBytes, speed.queueBytes - queuedBytes);
    if (length <= 0) {
      return;
    }
    if (!transfer.transmission.mayWrite()) {
      abortTransfer(transfer, 0);
      return;
    }
    transfer.fence.checkTransfer();
    transfer.writtenBytes += length;
    transfer.pauseCountAtWrite = node.getPauseCount();
    queuedBytes += length;
    lastProgressMillis = scheduler.getTimeMillis();
    if (transfer.writtenBytes == transfer.byteCount) {
      openCheckCount = 0;
      // The node must keep the payloads until now, and may free them afterwards.
      if (transfer.response instanceof GatedResponse.Frames page) {
        transfer.response =
            new GatedResponse.Frames(
                page.frames().stream().map(PageFrame::toFrame).map(PageFrame::of).toList(),
                page.isLast(),
                page.pageClass());
      }
      checker.recordWritten();
      transfer.transmission.onWritten();
    }
    scheduleDelivery();
  }

  private void scheduleDelivery() {
    if (!isDeliveryScheduled) {
      isDeliveryScheduled = true;
      scheduler.scheduleMillis(speed.intervalMillis, this::deliverQueue);
    }
  }

  private void deliverQueue() {
    isDeliveryScheduled = false;
    queuedBytes = 0;
    for (Transfer transfer : List.copyOf(transfers)) {
      if (isOpen && transfer.deliveredBytes < transfer.writtenBytes) {
        deliverBytes(transfer);
      }
    }
    if (isOpen && refusal != null) {
      receiver.onRefusal(refusal);
      refusal = null;
    }
    loop.execute(this::writeBytes);
  }

  private void deliverBytes(Transfer transfer) {
    // The lease watchdog runs while the process is paused.
    if (transfer.pauseCountAtWrite != node.getPauseCount() && !transfer.transmission.mayWrite()) {
      statistics.countEvent("connections reset by the lease watchdog");
      resetConnection();
      return;
    }
    transfer.fence.checkTransfer();
    deliveredBytes += transfer.writtenBytes - transfer.deliveredBytes;
    transfer.deliveredBytes = transfer.writtenBytes;
    if (transfer.deliveredBytes == transfer.byteCount) {
      // The server polls for acknowledgements, so it learns of them up to a second late.
      loop.schedule(
          transfer.isAborted ? 0 : 1000 - scheduler.getTimeMillis() % 1000,
          () -> finishTransfer(transfer, Transmission.Outcome.DELIVERED));
      receiver.onResponse(transfer.response);
    }
  }

  private void abortTransfer(Transfer transfer, long drainMillis) {
    transfer.isAborted = true;
    if (transfer.writtenBytes == 0) {
      finishTransfer(transfer, Transmission.Outcome.WITHDRAWN);
    } else if (transfer.deliveredBytes == transfer.byteCount) {
      finishTransfer(transfer, Transmission.Outcome.DELIVERED);
    } else if (drainMillis > 0) {
      loop.schedule(drainMillis, () -> abortTransfer(transfer, 0));
    } else if (isOpen) {
      statistics.countEvent("connections reset by the send gate");
      resetConnection();
    }
  }

  private void finishTransfer(Transfer transfer, Transmission.Outcome outcome) {
    if (transfers.remove(transfer)) {
      statistics.countEvent("transmissions " + outcome);
      loop.execute(() -> transfer.transmission.onFinished(outcome));
    }
  }
}
