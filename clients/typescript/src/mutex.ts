/** Runs asynchronous actions one at a time, in call order. It is not reentrant. */
export class Mutex {
  private tail: Promise<unknown> = Promise.resolve();

  runExclusive<T>(action: () => Promise<T>): Promise<T> {
    const result = this.tail.then(action);
    this.tail = result.then(
      () => undefined,
      () => undefined,
    );
    return result;
  }
}
