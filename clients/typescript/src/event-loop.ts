/** Long computations end their task after this time, so that the application stays responsive. */
const TIME_SLICE_MILLIS = 15;

/** A loop over the events of a page checks its time slice after this many. */
export const EVENTS_PER_YIELD_CHECK = 2048;

/** It is shared, because the steps of all clients can follow each other as microtasks of one task. */
let sliceStartMillis = 0;

let lastYield = Promise.resolve();

/** Resolves in a later task. Callers take turns, so that timers and input can run between any two. */
export function yieldToEventLoop(): Promise<void> {
  return (lastYield = lastYield.then(awaitNextTask));
}

/** Returns whether a long computation must now await `yieldToEventLoop`. */
export function isTimeSliceOver(): boolean {
  return performance.now() - sliceStartMillis >= TIME_SLICE_MILLIS;
}

async function awaitNextTask(): Promise<void> {
  await new Promise((resolve) => {
    // A hidden tab delays timers by up to a minute. React Native has only timers.
    if (typeof MessageChannel === 'function') {
      const { port1, port2 } = new MessageChannel();
      port1.onmessage = (): void => {
        port1.close();
        resolve(undefined);
      };
      port2.postMessage(undefined);
    } else {
      setTimeout(resolve, 0);
    }
  });
  sliceStartMillis = performance.now();
}
