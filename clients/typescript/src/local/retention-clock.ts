import type { OfflineClock } from './offline-clock.js';

const RETENTION_MILLIS = 72 * 3600 * 1000;
const MAX_CLOCK_SKEW_MILLIS = 3600 * 1000;

/**
 * Measures the retention of applied writes by the wall clock and the server's clock. It starts at the
 * later time and ends by the earlier one, so an error of one clock cannot shorten it. Until a response
 * has given the server's time, the wall clock alone decides.
 */
export class RetentionClock {
  /** The server's time minus the elapsed time of `offlineClock`. */
  private serverOffsetMillis: number | undefined;

  constructor(
    private readonly getNowMillis: () => number,
    private readonly offlineClock: OfflineClock,
  ) {}

  recordServerTime(serverMillis: number): void {
    this.serverOffsetMillis = serverMillis - this.offlineClock.getElapsedMillis();
  }

  /** Returns the start time of a retention that begins now. */
  getStartMillis(): number {
    return Math.max(this.getNowMillis(), this.getServerMillis());
  }

  hasExpired(startMillis: number): boolean {
    return Math.min(this.getNowMillis(), this.getServerMillis()) - startMillis > RETENTION_MILLIS;
  }

  /** Returns whether `startMillis` is from a clock that was ahead, and has been corrected since. */
  isInFuture(startMillis: number): boolean {
    return (
      this.serverOffsetMillis !== undefined &&
      startMillis - this.getStartMillis() > MAX_CLOCK_SKEW_MILLIS
    );
  }

  private getServerMillis(): number {
    return this.serverOffsetMillis === undefined
      ? this.getNowMillis()
      : this.serverOffsetMillis + this.offlineClock.getElapsedMillis();
  }
}
