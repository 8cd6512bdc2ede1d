import type { WriteBatch } from '../store/store.js';

const CLOCK_KEY = 'offlineClock';
/** Smaller differences between the two clocks are left to add up. */
const TOLERANCE_MILLIS = 1000;
const MAX_SAVE_INTERVAL_MILLIS = 10 * 60_000;
const MAX_STREAM_AGE_MILLIS = 15 * 60_000;
const HEARTBEAT_INTERVAL_MILLIS = 15_000;

/** The clocks, and the age at which a team stops being shown. */
export interface ClockPolicy {
  readonly getNowMillis: () => number;
  /** The default is `performance.now`. */
  readonly getMonotonicMillis?: () => number;
  readonly maxOfflineDurationMillis: number;
}

/** A reading of the clock, and by how much it was ahead of the wall clock. */
export interface ClockRow {
  readonly timeMillis: number;
  readonly offsetMillis: number;
}

export function parseClockRow(metadata: ReadonlyMap<string, string>): ClockRow {
  const json = metadata.get(CLOCK_KEY);
  return json ? (JSON.parse(json) as ClockRow) : { timeMillis: 0, offsetMillis: 0 };
}

/**
 * Measures how long a team has not synced. It is the wall clock, which runs during sleep, plus an
 * offset that grows when that clock falls behind the monotonic one or behind the saved time.
 */
export class OfflineClock {
  private offsetMillis: number;
  /** The highest difference so far between this clock and the monotonic one. */
  private maxLeadMillis: number;

  constructor(
    private readonly policy: ClockPolicy,
    saved: ClockRow,
    lastSyncTimesMillis: readonly number[],
  ) {
    this.offsetMillis = saved.offsetMillis;
    this.maxLeadMillis =
      Math.max(saved.timeMillis, ...lastSyncTimesMillis) - this.getMonotonicMillis();
  }

  getTimeMillis(): number {
    // In this order, a pause between the two readings cannot look like a clock that was set back.
    const monotonicMillis = this.getMonotonicMillis();
    const wallMillis = this.policy.getNowMillis();
    const lagMillis = this.maxLeadMillis + monotonicMillis - (wallMillis + this.offsetMillis);
    if (lagMillis > TOLERANCE_MILLIS) {
      // A wall clock that is this far off says nothing about the time asleep or closed.
      this.offsetMillis += lagMillis * (lagMillis > this.policy.maxOfflineDurationMillis ? 2 : 1);
    }
    const timeMillis = wallMillis + this.offsetMillis;
    this.maxLeadMillis = Math.max(this.maxLeadMillis, timeMillis - this.getMonotonicMillis());
    return timeMillis;
  }

  hasExpired(lastSyncMillis: number): boolean {
    return this.getTimeMillis() - lastSyncMillis > this.policy.maxOfflineDurationMillis;
  }

  /** Returns whether a stream must be requested again, because only its request counts as a sync. */
  isStreamRenewalDue(requestMillis: number): boolean {
    const maxAgeMillis = Math.min(
      MAX_STREAM_AGE_MILLIS,
      this.policy.maxOfflineDurationMillis / 2 - HEARTBEAT_INTERVAL_MILLIS,
    );
    return this.getTimeMillis() - requestMillis > Math.max(TOLERANCE_MILLIS, maxAgeMillis);
  }

  isSaveDue(saved: ClockRow): boolean {
    const intervalMillis = Math.min(
      MAX_SAVE_INTERVAL_MILLIS,
      this.policy.maxOfflineDurationMillis / 20,
    );
    return (
      this.getTimeMillis() - saved.timeMillis > intervalMillis ||
      this.offsetMillis !== saved.offsetMillis
    );
  }

  /** Adds the time and the offset to `batch`, and returns them. */
  writeRow(batch: WriteBatch): ClockRow {
    const row = { timeMillis: this.getTimeMillis(), offsetMillis: this.offsetMillis };
    batch.metadata.set(CLOCK_KEY, JSON.stringify(row));
    return row;
  }

  private getMonotonicMillis(): number {
    return Math.floor(this.policy.getMonotonicMillis?.() ?? performance.now());
  }
}
