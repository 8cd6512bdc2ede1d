/**
 * The unfinished requests, in the order of their start.
 *
 * @type {Set<SilenceTimeout>}
 */
const pendingTimeouts = new Set();

/**
 * Aborts a request that has received nothing for a time. A browser queues the requests to one origin,
 * so the progress of an earlier one there restarts the timeout too.
 */
export class SilenceTimeout {
  #controller = new AbortController();
  signal = this.#controller.signal;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #origin;
  #timeoutMillis;

  /**
   * @param {string} url
   * @param {number} timeoutMillis
   */
  constructor(url, timeoutMillis) {
    this.#origin = new URL(url).origin;
    this.#timeoutMillis = timeoutMillis;
    pendingTimeouts.add(this);
    this.#restartTimer();
  }

  /** @param {Response} response the response to this request */
  readBody({ body }) {
    /** @type {TransformStream<Uint8Array, Uint8Array>} */
    const observer = new TransformStream({
      transform: (chunk, controller) => {
        this.#recordProgress();
        controller.enqueue(chunk);
      },
    });
    return new Response(body?.pipeThrough(observer)).arrayBuffer();
  }

  cancel() {
    clearTimeout(this.#timer);
    pendingTimeouts.delete(this);
  }

  #recordProgress() {
    const timeouts = [...pendingTimeouts];
    for (const timeout of timeouts.slice(timeouts.indexOf(this))) {
      if (timeout.#origin === this.#origin) {
        timeout.#restartTimer();
      }
    }
  }

  #restartTimer() {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#controller.abort(), this.#timeoutMillis);
  }
}
