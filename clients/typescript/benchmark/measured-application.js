// Runs in a worker thread of Node.js and in Chromium.
import { TypeScriptApplication } from '../test/write-rules/typescript-application.js';

export { openIndexedDbStore } from '@epochsync/client';

/** An application that also measures its event loop. */
export class MeasuredApplication extends TypeScriptApplication {
  #timer;
  #maxStallMillis = 0;

  async startStallMonitor() {
    let previousMillis = performance.now();
    this.#timer = setInterval(() => {
      const nowMillis = performance.now();
      this.#maxStallMillis = Math.max(this.#maxStallMillis, nowMillis - previousMillis);
      previousMillis = nowMillis;
    }, 1);
  }

  /** Returns the longest time between two runs of a timer, in milliseconds. */
  async stopStallMonitor() {
    await new Promise((resolve) => setTimeout(resolve, 20));
    clearInterval(this.#timer);
    return this.#maxStallMillis;
  }
}
