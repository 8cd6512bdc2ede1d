import type { BootTime, WriteBatch } from '../store/store.js';

const CLOCK_KEY = 'offlineClock';
/** Smaller differences between the two clocks are left to add up. */
const TOLERANCE_MILLIS = 1000;
/** A clock that is set back further can have hidden any time that the uptime has not measured. */
const MAX_CORRECTION_MILLIS = 2 * 3_600_000;
/** Keeps the offset exact if `maxOfflineDurationMillis` is unlimited. */
const MAX_FORCED_AGE_MILLIS = 3650 * 24 * 3_600_000;
/** On some systems, the uptime is derived from the wall clock and can decrease by its rounding. */
const MAX_UPTIME_DECREASE_MILLIS = 60_000;
const MAX_SAVE_INTERVAL_MILLIS = 10 * 60_000;
const MAX_STREAM_AGE_MILLIS = 15 * 60_000;
const HEARTBEAT_INTERVAL_MILLIS = 15_000;

/** When a pull was sent. The server sent each of its pages later. */
export interface RequestTime {
  /** The time of the `OfflineClock`. */
  readonly offlineMillis: number;
  readonly wallMillis: number;
}

/** The clocks, and the age at which a team stops being shown. */
export interface ClockPolicy {
  readonly getNowMillis: () => number;
  /** The default is `performance.now`. */
  readonly getMonotonicMillis?: () => number;
  readonly readBootTime?: () => BootTime | undefined;
  readonly maxOfflineDurationMillis: number;
}

/** A reading of the clock, and by how much it was ahead of the wall clock. */
export interface ClockRow {
  readonly timeMillis: number;
  readonly offsetMillis: number;
  readonly bootTime?: BootTime | undefined;
}

export function parseClockRow(metadata: ReadonlyMap<string, string>): ClockRow {
  const json = metadata.get(CLOCK_KEY);
  return json ? (JSON.parse(json) as ClockRow) : { timeMillis: 0, offsetMillis: 0 };
}

/**
 * Measures how long a team has not synced. It is the wall clock, which runs during sleep, plus an
 * offset that grows when that clock falls behind the time that has certainly passed. The uptime
 * measures that across sleep and restarts of the client, and the monotonic clock while it runs.
 */
export class OfflineClock {
  private offsetMillis: number;
  /** The highest difference so far between this clock and `getElapsedMillis`. */
  private maxLeadMillis: number;
  /** The latest reading of the uptime. */
  private bootTime: BootTime | undefined;
  /** The first difference between the uptime and the monotonic clock. */
  private uptimeLeadMillis: number | undefined;
  /** By how much that difference has grown. */
  private sleepMillis = 0;
  /** Whether the time since the saved reading includes some that the uptime has not measured. */
  private hasUnmeasuredTime = true;

  constructor(
    private readonly policy: ClockPolicy,
    saved: ClockRow,
    lastSyncTimesMillis: readonly number[],
  ) {
    this.offsetMillis = saved.offsetMillis;
    let minTimeMillis = Math.max(saved.timeMillis, ...lastSyncTimesMillis);
    const elapsedMillis = this.getElapsedMillis();
    if (this.bootTime && saved.bootTime) {
      const { uptimeMillis } = this.bootTime;
      this.hasUnmeasuredTime = !this.isSameBoot(saved.bootTime);
      minTimeMillis = this.hasUnmeasuredTime
        ? minTimeMillis + uptimeMillis
        : Math.max(minTimeMillis, saved.timeMillis + uptimeMillis - saved.bootTime.uptimeMillis);
    }
    this.maxLeadMillis = minTimeMillis - elapsedMillis;
  }

  getTimeMillis(): number {
    // In this order, a pause between the two readings cannot look like a clock that was set back.
    const elapsedMillis = this.getElapsedMillis();
    const wallMillis = this.policy.getNowMillis();
    const lagMillis = this.maxLeadMillis + elapsedMillis - (wallMillis + this.offsetMillis);
    if (lagMillis > TOLERANCE_MILLIS) {
      const { maxOfflineDurationMillis } = this.policy;
      const isAgeUnknown =
        lagMillis > maxOfflineDurationMillis ||
        (lagMillis > MAX_CORRECTION_MILLIS && (this.hasUnmeasuredTime || !this.bootTime));
      this.offsetMillis +=
        lagMillis +
        (isAgeUnknown ? Math.min(maxOfflineDurationMillis, MAX_FORCED_AGE_MILLIS) + 1 : 0);
    }
    this.hasUnmeasuredTime = false;
    const timeMillis = wallMillis + this.offsetMillis;
    this.maxLeadMillis = Math.max(this.maxLeadMillis, timeMillis - this.getElapsedMillis());
    return timeMillis;
  }

  /** Returns the time before which a team's last sync has expired. */
  getMinSyncMillis(): number {
    return this.getTimeMillis() - this.policy.maxOfflineDurationMillis;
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
      this.offsetMillis !== saved.offsetMillis ||
      !this.isSameBoot(saved.bootTime)
    );
  }

  /** Adds the time and the offset to `batch`, and returns them. */
  writeRow(batch: WriteBatch): ClockRow {
    const row = {
      timeMillis: this.getTimeMillis(),
      offsetMillis: this.offsetMillis,
      bootTime: this.bootTime,
    };
    batch.metadata.set(CLOCK_KEY, JSON.stringify(row));
    return row;
  }

  /** Returns false if the system has certainly restarted since `saved`, or `saved` lacks an uptime. */
  private isSameBoot(saved: BootTime | undefined): boolean {
    const { bootTime } = this;
    return (
      !bootTime ||
      (bootTime.bootId === saved?.bootId &&
        bootTime.uptimeMillis >= saved.uptimeMillis - MAX_UPTIME_DECREASE_MILLIS)
    );
  }

  /** Returns the monotonic time plus the sleep that the uptime has shown. */
  getElapsedMillis(): number {
    const startMillis = this.getMonotonicMillis();
    this.bootTime = this.policy.readBootTime?.();
    const monotonicMillis = this.getMonotonicMillis();
    if (this.bootTime) {
      const { uptimeMillis } = this.bootTime;
      // With these two monotonic times, a pause between the readings cannot look like sleep.
      this.uptimeLeadMillis ??= uptimeMillis - startMillis;
      this.sleepMillis = Math.max(
        this.sleepMillis,
        uptimeMillis - monotonicMillis - this.uptimeLeadMillis,
      );
    }
    return monotonicMillis + this.sleepMillis;
  }

  private getMonotonicMillis(): number {
    return Math.floor(this.policy.getMonotonicMillis?.() ?? performance.now());
  }
}
