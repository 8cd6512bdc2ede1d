/** Runs at most `permitCount` asynchronous actions at a time, in call order. It is not reentrant. */
export class Semaphore {
  private readonly waiters = new Set<(hasPermit: boolean) => void>();

  constructor(private permitCount: number) {}

  hasWaiters(): boolean {
    return this.waiters.size > 0;
  }

  async runWithPermit<T>(action: () => Promise<T>): Promise<T> {
    await this.acquirePermit();
    try {
      return await action();
    } finally {
      this.releasePermit();
    }
  }

  /** Returns whether it got a permit, which is false only after `timeoutMillis`. */
  acquirePermit(timeoutMillis?: number): Promise<boolean> {
    if (this.permitCount > 0) {
      this.permitCount--;
      return Promise.resolve(true);
    }
    return new Promise((resolve) => {
      const wake = (hasPermit: boolean): void => {
        clearTimeout(timer);
        this.waiters.delete(wake);
        resolve(hasPermit);
      };
      const timer =
        timeoutMillis === undefined ? undefined : setTimeout(wake, timeoutMillis, false);
      this.waiters.add(wake);
    });
  }

  releasePermit(): void {
    const [wake] = this.waiters;
    if (wake) {
      wake(true);
    } else {
      this.permitCount++;
    }
  }
}

/** Runs the actions that have the same key one at a time, in call order. */
export class KeyedMutex {
  private readonly mutexes = new Map<string, Semaphore>();

  runExclusive<T>(key: string, action: () => Promise<T>): Promise<T> {
    const mutex = this.mutexes.get(key) ?? new Semaphore(1);
    this.mutexes.set(key, mutex);
    return mutex.runWithPermit(action);
  }
}
