package io.epochsync.cluster.data.fence;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.GatedResponse;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.memory.Payload;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Operations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of responses with record data. A response reserves its bytes before it is
 * built, waits if they are not available, and keeps them until it is written. Only a stalled reader
 * loses them, and only while another response waits. A payload that many readers share counts once.
 * Owned by the event loop.
 */
public final class PageMemory {
  /** A reader that has accepted no byte for this time is stalled. */
  static final long STALL_MILLIS = 2_000;

  private static final long CHECK_INTERVAL_MILLIS = 250;
  private static final int MIN_PAGE_BYTES = 32 << 10;

  /** Covers a page of {@link #MIN_PAGE_BYTES} in each encoding. */
  private static final int MAX_SMALL_RESPONSE_BYTES = 4 * MIN_PAGE_BYTES;

  /** Smaller responses never wait, and smaller payloads count for each of their readers. */
  private static final int MIN_TRACKED_BYTES = 1 << 10;

  private final EventLoop loop;
  private final long budgetBytes;
  private final long timeoutMillis;
  private final SizeClass smallResponses;
  private final SizeClass largeResponses;
  private final IdentityHashMap<Payload, Integer> pinCounts = new IdentityHashMap<>();
  private final Map<Reservation, Reader> readers = new LinkedHashMap<>();
  private long usedBytes;
  private boolean isCheckScheduled;
  private boolean isGrantScheduled;

  /** The memory of a response: its binary payloads, and its JSON text if it has any. */
  public record Demand(long payloadBytes, long textBytes) {
    long getTotalBytes() {
      return payloadBytes + textBytes;
    }
  }

  private record Reader(LongSupplier stalledMillis, Runnable abort) {}

  private record Waiter(Demand demand, long deadlineMillis, CompletableFuture<Reservation> grant) {}

  /**
   * Responses of similar size, which are served in arrival order. They can fill the memory up to
   * {@code limitBytes}. Below {@code guaranteedBytes} of their own, they get it regardless of the
   * other class, so slow readers of one class cannot starve the other.
   */
  private final class SizeClass {
    final Deque<Waiter> waiters = new ArrayDeque<>();
    final long limitBytes;
    final long guaranteedBytes;
    long reservedBytes;

    SizeClass(long limitBytes, long guaranteedBytes) {
      this.limitBytes = limitBytes;
      this.guaranteedBytes = guaranteedBytes;
    }

    boolean canGrant(Demand demand) {
      return reservedBytes <= guaranteedBytes || usedBytes + demand.getTotalBytes() <= limitBytes;
    }

    void grantWaiters() {
      while (!waiters.isEmpty() && canGrant(waiters.element().demand)) {
        Waiter waiter = waiters.remove();
        waiter.grant.complete(new Reservation(waiter.demand));
      }
    }

    void refuseExpiredWaiters() {
      while (!waiters.isEmpty() && waiters.element().deadlineMillis <= loop.getMonotonicMillis()) {
        waiters
            .remove()
            .grant
            .completeExceptionally(
                new ApiException(
                    ErrorCode.OVERLOADED,
                    "the node had no memory for this response within " + timeoutMillis + " ms"));
      }
    }

    long sumWaitingBytes() {
      return waiters.stream().mapToLong(waiter -> waiter.demand.getTotalBytes()).sum();
    }
  }

  /** The memory of one response. Its holder must release it, or pass it to the send gate. */
  public final class Reservation {
    private final Demand demand;
    private List<Payload> payloads = List.of();
    private final List<Payload> retainedPayloads = new ArrayList<>();
    private long unsharedBytes;
    private boolean isReleased;

    private Reservation(Demand demand) {
      this.demand = demand;
      unsharedBytes = demand.getTotalBytes();
      usedBytes += unsharedBytes;
      getSizeClass(demand).reservedBytes += unsharedBytes;
    }

    /**
     * Replaces the demand for payloads by the payloads of {@code response}. {@code abort} must lead
     * to {@link #release}, and can run more than once.
     */
    void pinResponse(GatedResponse response, LongSupplier stalledMillis, Runnable abort) {
      payloads = listPayloads(response);
      for (Payload payload : payloads) {
        if (payload.getLength() < MIN_TRACKED_BYTES
            || pinCounts.merge(payload, 1, Integer::sum) == 1) {
          usedBytes += payload.getLength();
        }
      }
      unsharedBytes -= demand.payloadBytes;
      usedBytes -= demand.payloadBytes;
      if (isTracked(demand)) {
        readers.put(this, new Reader(stalledMillis, abort));
      }
      scheduleGrants();
    }

    /** Keeps {@code payload} readable until {@link #release}, even if the cache evicts it. */
    public void retainPayload(Payload payload) {
      if (!isReleased) {
        payload.retain();
        retainedPayloads.add(payload);
      }
    }

    /** Frees the memory. Further calls have no effect. */
    public void release() {
      if (isReleased) {
        return;
      }
      isReleased = true;
      for (Payload payload : payloads) {
        if (payload.getLength() < MIN_TRACKED_BYTES
            || pinCounts.computeIfPresent(payload, (_, count) -> count == 1 ? null : count - 1)
                == null) {
          usedBytes -= payload.getLength();
        }
      }
      payloads = List.of();
      retainedPayloads.forEach(Payload::release);
      retainedPayloads.clear();
      usedBytes -= unsharedBytes;
      getSizeClass(demand).reservedBytes -= demand.getTotalBytes();
      readers.remove(this);
      scheduleGrants();
    }
  }

  /** A response that has waited for {@code timeoutMillis} is refused. */
  public PageMemory(EventLoop loop, long budgetBytes, long timeoutMillis) {
    this.loop = loop;
    this.budgetBytes = budgetBytes;
    this.timeoutMillis = timeoutMillis;
    smallResponses = new SizeClass(budgetBytes, budgetBytes / 4);
    largeResponses = new SizeClass(budgetBytes - budgetBytes / 4, 0);
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Returns the size of a page, which shrinks from {@code maxBytes} as half of the budget fills.
   */
  public int getTargetPageBytes(int maxBytes) {
    return Math.clamp(
        (long) (maxBytes * (1 - 2.0 * usedBytes / budgetBytes)),
        Math.min(MIN_PAGE_BYTES, maxBytes),
        maxBytes);
  }

  /** Returns whether {@link #reserve} would complete at once. */
  public boolean isAvailable(Demand demand) {
    SizeClass sizeClass = getSizeClass(demand);
    return !isTracked(demand) || (sizeClass.waiters.isEmpty() && sizeClass.canGrant(demand));
  }

  /** Returns the reservation when its memory is available, or fails with {@code OVERLOADED}. */
  public CompletableFuture<Reservation> reserve(Demand demand) {
    if (isAvailable(demand)) {
      return completedFuture(new Reservation(demand));
    }
    Waiter waiter =
        new Waiter(demand, loop.getMonotonicMillis() + timeoutMillis, new CompletableFuture<>());
    getSizeClass(demand).waiters.add(waiter);
    scheduleCheck();
    return waiter.grant;
  }

  /** Reserves without waiting. The caller has checked {@link #isAvailable}, or has had its turn. */
  public Reservation reserveNow(Demand demand) {
    return new Reservation(demand);
  }

  private SizeClass getSizeClass(Demand demand) {
    return demand.getTotalBytes() <= MAX_SMALL_RESPONSE_BYTES ? smallResponses : largeResponses;
  }

  private int countWaiters() {
    return smallResponses.waiters.size() + largeResponses.waiters.size();
  }

  private void scheduleGrants() {
    if (!isGrantScheduled && countWaiters() > 0) {
      isGrantScheduled = true;
      loop.execute(
          () -> {
            isGrantScheduled = false;
            largeResponses.grantWaiters();
            smallResponses.grantWaiters();
          });
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && countWaiters() > 0) {
      isCheckScheduled = true;
      loop.schedule(
          CHECK_INTERVAL_MILLIS,
          () -> {
            isCheckScheduled = false;
            largeResponses.refuseExpiredWaiters();
            smallResponses.refuseExpiredWaiters();
            abortStalledReaders();
            scheduleGrants();
            scheduleCheck();
          });
    }
  }

  /** Aborts stalled readers, oldest first, until they hold as much as the waiters demand. */
  private void abortStalledReaders() {
    long missingBytes = smallResponses.sumWaitingBytes() + largeResponses.sumWaitingBytes();
    for (Map.Entry<Reservation, Reader> entry : List.copyOf(readers.entrySet())) {
      if (missingBytes > 0 && entry.getValue().stalledMillis.getAsLong() >= STALL_MILLIS) {
        missingBytes -= entry.getKey().demand.getTotalBytes();
        entry.getValue().abort.run();
      }
    }
  }

  private static boolean isTracked(Demand demand) {
    return demand.getTotalBytes() >= MIN_TRACKED_BYTES;
  }

  private static List<Payload> listPayloads(GatedResponse response) {
    return switch (response) {
      case GatedResponse.Frames page -> page.frames().stream().map(PageFrame::payload).toList();
      case GatedResponse.Document document -> List.of(Payload.wrap(document.body()));
      case GatedResponse.Patient patient ->
          patient.records().stream().map(Operations::getBytes).map(Payload::wrap).toList();
      // Its text is encoded from an image, which counts as the text's demand.
      case GatedResponse.HeldWrite _ -> List.of();
    };
  }
}
