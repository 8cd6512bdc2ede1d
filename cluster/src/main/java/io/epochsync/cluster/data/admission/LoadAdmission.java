package io.epochsync.cluster.data.admission;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the patient content that the operations of one shard have loaded, and pin until they end.
 * Small and large operations each have a window, so that a large patient delays no ordinary write.
 *
 * <p>An operation can need further loads while it pins earlier ones, and can await a load of
 * another operation. A full window therefore still runs one job at a time, that of the oldest
 * operation. Owned by the event loop.
 */
public final class LoadAdmission {
  private static final long MAX_SMALL_BYTES = 1 << 20;
  private static final long MIN_WINDOW_BYTES = 8 << 20;

  private final EventLoop loop;
  private final long windowBytes;
  private final SizeClass small = new SizeClass();
  private final SizeClass large = new SizeClass();

  /** For each operation that awaits large jobs, how many. */
  private final Map<Ticket, Integer> largeWaitCounts = new HashMap<>();

  private long lastSequence;
  private boolean isStartScheduled;

  private record Waiter(Ticket ticket, long sequence, Runnable start) {}

  private static final class SizeClass {
    final Queue<Waiter> waiters =
        new PriorityQueue<>(
            Comparator.<Waiter>comparingLong(waiter -> waiter.ticket.sequence)
                .thenComparingLong(Waiter::sequence));
    long usedBytes;
    int runningCount;
  }

  /** The loads of one operation. */
  public final class Ticket {
    private final long sequence = ++lastSequence;
    private long requestedBytes;
    private long smallBytes;
    private long largeBytes;
    private boolean isReleased;

    /** Starts {@code job} when its {@code byteCount} fits. Returns whether it is a large job. */
    public boolean submitJob(long byteCount, Supplier<CompletableFuture<?>> job) {
      requestedBytes += byteCount;
      SizeClass sizeClass = requestedBytes > MAX_SMALL_BYTES ? large : small;
      if (sizeClass.equals(large)) {
        countLargeWaits(1);
      }
      Runnable start = () -> startJob(sizeClass, byteCount, job);
      if (sizeClass.waiters.isEmpty() && canStart(sizeClass)) {
        start.run();
      } else {
        sizeClass.waiters.add(new Waiter(this, ++lastSequence, start));
        scheduleStart();
      }
      return sizeClass.equals(large);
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

    /** Call it when the operation no longer pins what it has loaded. */
    public void release() {
      isReleased = true;
      small.usedBytes -= smallBytes;
      large.usedBytes -= largeBytes;
      smallBytes = 0;
      largeBytes = 0;
      scheduleStart();
    }

    private void startJob(SizeClass sizeClass, long byteCount, Supplier<CompletableFuture<?>> job) {
      // Other operations can still await the job of one that has failed.
      if (!isReleased && sizeClass.equals(small)) {
        small.usedBytes += byteCount;
        smallBytes += byteCount;
      } else if (!isReleased) {
        small.usedBytes -= smallBytes;
        large.usedBytes += smallBytes + byteCount;
        largeBytes += smallBytes + byteCount;
        smallBytes = 0;
      }
      sizeClass.runningCount++;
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

  public LoadAdmission(EventLoop loop, long windowBytes) {
    this.loop = loop;
    this.windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes);
  }

  public Ticket createTicket() {
    return new Ticket();
  }

  /** Runs {@code job}, which needs {@code byteCount} only while it runs. */
  public <T> CompletableFuture<T> runJob(long byteCount, Supplier<CompletableFuture<T>> job) {
    Ticket ticket = createTicket();
    CompletableFuture<T> result = new CompletableFuture<>();
    ticket.submitJob(
        byteCount,
        () -> {
          CompletableFuture<T> end = job.get().whenComplete((_, _) -> ticket.release());
          Futures.forwardResult(loop, end, result);
          return end;
        });
    return result;
  }

  /**
   * Small operations that wait for a large job keep their bytes, so no further one may join them
   * once they fill the window.
   */
  private boolean canStart(SizeClass sizeClass) {
    return sizeClass.usedBytes < windowBytes
        || (sizeClass.runningCount == 0
            && (sizeClass.equals(large) || sumSmallBytesOfLargeWaiters() < windowBytes));
  }

  private long sumSmallBytesOfLargeWaiters() {
    return largeWaitCounts.keySet().stream().mapToLong(ticket -> ticket.smallBytes).sum();
  }

  private void scheduleStart() {
    if (!isStartScheduled && !(small.waiters.isEmpty() && large.waiters.isEmpty())) {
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
    while (!sizeClass.waiters.isEmpty() && canStart(sizeClass)) {
      sizeClass.waiters.remove().start.run();
    }
  }
}
