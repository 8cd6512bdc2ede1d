package io.epochsync.cluster.data.admission;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the patient content that one shard's jobs decode: loads, plans of releases, folds,
 * exports and handoffs. Work reserves its bytes before its job starts, and keeps them for as long
 * as it holds the result. Small and large reservations each have half, so that a large patient
 * delays no ordinary write. Owned by the event loop.
 *
 * <p>A holder can need further jobs, and can await a job or an entry of another. A job that does
 * not fit therefore starts when no other is running, the oldest reservation first. So no cycle of
 * holders blocks, and an oversized job runs alone.
 */
public final class WorkMemory {
  private static final long MAX_SMALL_BYTES = 1 << 20;
  private static final long MIN_WINDOW_BYTES = 8 << 20;

  /** Committed entries go first, because their whole partition waits. */
  private static final Comparator<Waiter> START_ORDER =
      Comparator.<Waiter, Boolean>comparing(waiter -> waiter.reservation.kind != Kind.ENTRY)
          .thenComparingLong(waiter -> waiter.reservation.sequence)
          .thenComparingLong(Waiter::sequence);

  private final EventLoop loop;
  private final long windowBytes;
  private final LongConsumer jobListener;
  private final SizeClass small = new SizeClass();
  private final SizeClass large = new SizeClass();

  /** For each reservation that awaits large jobs, how many. */
  private final Map<Reservation, Integer> largeWaitCounts = new HashMap<>();

  /** By kind, the number of reservations that hold large bytes. */
  private final int[] holderCounts = new int[Kind.values().length];

  private long lastSequence;
  private boolean isStartScheduled;

  /**
   * What a reservation is for. A holder of any kind but {@link #LOAD} can wait long for a disk or a
   * peer. It then delays the others of its kind, which would pile up, but no other kind.
   */
  public enum Kind {
    /** The loads and reads of requests. */
    LOAD,
    /** The held writes that a committed release applies. */
    ENTRY,
    FOLD,
    HANDOFF
  }

  private record Waiter(Reservation reservation, long byteCount, long sequence, Runnable start) {}

  private static final class SizeClass {
    final List<Queue<Waiter>> waitersByKind =
        Stream.<Queue<Waiter>>generate(() -> new PriorityQueue<>(START_ORDER))
            .limit(Kind.values().length)
            .toList();
    int waiterCount;
    long usedBytes;
    int runningCount;
  }

  /** The memory of one operation. Its holder must release it. */
  public final class Reservation {
    private final Kind kind;
    private final long sequence = ++lastSequence;
    private long requestedBytes;
    private long smallBytes;
    private long largeBytes;
    private boolean isReleased;

    private Reservation(Kind kind) {
      this.kind = kind;
    }

    /**
     * Starts {@code job} when a further {@code byteCount} fits. It must await no other job and no
     * entry. Returns whether it is a large job.
     */
    public boolean submitJob(long byteCount, Supplier<CompletableFuture<?>> job) {
      requestedBytes += byteCount;
      SizeClass sizeClass = requestedBytes > MAX_SMALL_BYTES ? large : small;
      if (sizeClass.equals(large)) {
        countLargeWaits(1);
      }
      Waiter waiter =
          new Waiter(this, byteCount, ++lastSequence, () -> startJob(sizeClass, byteCount, job));
      if (sizeClass.waiterCount == 0
          && !waitsForItsKind(sizeClass, waiter)
          && canStart(sizeClass, waiter)) {
        waiter.start.run();
      } else {
        sizeClass.waitersByKind.get(kind.ordinal()).add(waiter);
        sizeClass.waiterCount++;
        scheduleStart();
      }
      return sizeClass.equals(large);
    }

    /** As {@link #submitJob}, and returns the result of {@code job}. */
    public <T> CompletableFuture<T> runJob(long byteCount, Supplier<CompletableFuture<T>> job) {
      CompletableFuture<T> result = new CompletableFuture<>();
      submitJob(
          byteCount,
          () -> {
            CompletableFuture<T> end = job.get();
            Futures.forwardResult(loop, end, result);
            return end;
          });
      return result;
    }

    /** Records that the operation awaits the large {@code job} of another one. */
    public void joinLargeJob(CompletableFuture<?> job) {
      countLargeWaits(1);
      Runnable endWait =
          () -> {
            countLargeWaits(-1);
            scheduleStart();
          };
      Futures.onComplete(loop, job, _ -> endWait.run(), _ -> endWait.run());
    }

    /** Call it when the operation no longer holds what its jobs have decoded. */
    public void release() {
      isReleased = true;
      setBytes(0, 0);
      scheduleStart();
    }

    private void setBytes(long newSmallBytes, long newLargeBytes) {
      small.usedBytes += newSmallBytes - smallBytes;
      large.usedBytes += newLargeBytes - largeBytes;
      holderCounts[kind.ordinal()] += Long.signum(newLargeBytes) - Long.signum(largeBytes);
      smallBytes = newSmallBytes;
      largeBytes = newLargeBytes;
    }

    private void startJob(SizeClass sizeClass, long byteCount, Supplier<CompletableFuture<?>> job) {
      // Other operations can still await the job of one that has failed.
      if (!isReleased && sizeClass.equals(small)) {
        setBytes(smallBytes + byteCount, largeBytes);
      } else if (!isReleased) {
        setBytes(0, smallBytes + largeBytes + byteCount);
      }
      sizeClass.runningCount++;
      jobListener.accept(byteCount);
      Futures.onComplete(loop, job.get(), _ -> finishJob(sizeClass), _ -> finishJob(sizeClass));
    }

    /**
     * Waiters start in a later task, so the job's operation first ends or requests its next loads.
     */
    private void finishJob(SizeClass sizeClass) {
      if (sizeClass.equals(large)) {
        countLargeWaits(-1);
      }
      sizeClass.runningCount--;
      scheduleStart();
    }

    private void countLargeWaits(int difference) {
      largeWaitCounts.merge(
          this, difference, (count, added) -> count + added == 0 ? null : count + added);
    }
  }

  /** {@code jobListener} gets the size of each starting job, so that a cache can make room. */
  public WorkMemory(EventLoop loop, long budgetBytes, LongConsumer jobListener) {
    this.loop = loop;
    this.jobListener = jobListener;
    windowBytes = Math.max(MIN_WINDOW_BYTES, budgetBytes / 2);
  }

  public Reservation createReservation(Kind kind) {
    return new Reservation(kind);
  }

  /** Runs {@code job}, a load that needs {@code byteCount} only while it runs. */
  public <T> CompletableFuture<T> runJob(long byteCount, Supplier<CompletableFuture<T>> job) {
    Reservation reservation = createReservation(Kind.LOAD);
    return reservation.runJob(byteCount, job).whenComplete((_, _) -> reservation.release());
  }

  public long getUsedBytes() {
    return small.usedBytes + large.usedBytes;
  }

  /** Returns whether a large job of {@code kind} waits. */
  public boolean hasWaiters(Kind kind) {
    return !large.waitersByKind.get(kind.ordinal()).isEmpty();
  }

  private boolean fitsLargeWindow(Waiter waiter) {
    return large.usedBytes + waiter.byteCount <= windowBytes;
  }

  private boolean waitsForItsKind(SizeClass sizeClass, Waiter waiter) {
    Reservation reservation = waiter.reservation;
    return sizeClass.equals(large)
        && reservation.kind != Kind.LOAD
        && reservation.largeBytes == 0
        && holderCounts[reservation.kind.ordinal()] > 0
        && !fitsLargeWindow(waiter);
  }

  /**
   * Small loads that wait for a large job keep their bytes, so no further one may join them once
   * they fill the window. The other kinds do not count, because they can wait without a limit.
   */
  private boolean canStart(SizeClass sizeClass, Waiter waiter) {
    if (sizeClass.equals(large)) {
      return fitsLargeWindow(waiter) || large.runningCount == 0;
    }
    return small.usedBytes < windowBytes
        || (small.runningCount == 0 && sumSmallBytesOfLargeWaiters() < windowBytes);
  }

  private long sumSmallBytesOfLargeWaiters() {
    return largeWaitCounts.keySet().stream()
        .filter(waiter -> waiter.kind == Kind.LOAD)
        .mapToLong(waiter -> waiter.smallBytes)
        .sum();
  }

  private void scheduleStart() {
    if (!isStartScheduled && small.waiterCount + large.waiterCount > 0) {
      isStartScheduled = true;
      loop.execute(
          () -> {
            isStartScheduled = false;
            startWaiters(large);
            startWaiters(small);
          });
    }
  }

  private void startWaiters(SizeClass sizeClass) {
    for (Waiter next = findNextWaiter(sizeClass);
        next != null && canStart(sizeClass, next);
        next = findNextWaiter(sizeClass)) {
      sizeClass.waitersByKind.get(next.reservation.kind.ordinal()).remove(next);
      sizeClass.waiterCount--;
      next.start.run();
    }
  }

  private @Nullable Waiter findNextWaiter(SizeClass sizeClass) {
    // An older waiter of the same kind can wait for the holder whose next job is behind it.
    return sizeClass.waitersByKind.stream()
        .filter(waiters -> !waiters.isEmpty())
        .flatMap(
            waiters ->
                waitsForItsKind(sizeClass, waiters.element())
                    ? waiters.stream().filter(waiter -> waiter.reservation.largeBytes > 0)
                    : Stream.of(waiters.element()))
        .min(START_ORDER)
        .orElse(null);
  }
}
