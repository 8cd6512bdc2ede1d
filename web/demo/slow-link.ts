const BYTES_PER_MILLISECOND = 125;
const ROUND_TRIP_MILLIS = 150;
/** The responses of one link take turns after this many bytes. */
const SLICE_BYTES = 4096;

/** Returns a `fetch` with a round trip of 150 ms and 1 Mbit/s each way while `isSlow()`. */
export function createLinkFetch(
  isSlow: () => boolean,
): (url: string, request: RequestInit) => Promise<Response> {
  let idleAtMillis = 0;
  const throttleChunk = async (
    chunk: Uint8Array,
    controller: TransformStreamDefaultController<Uint8Array>,
  ): Promise<void> => {
    for (let start = 0; start < chunk.length;) {
      const slice = chunk.subarray(start, isSlow() ? start + SLICE_BYTES : chunk.length);
      if (isSlow()) {
        idleAtMillis =
          Math.max(idleAtMillis, performance.now()) + slice.length / BYTES_PER_MILLISECOND;
        await sleep(idleAtMillis - performance.now());
      }
      controller.enqueue(slice);
      start += slice.length;
    }
  };
  return async (url, request) => {
    if (isSlow()) {
      const uploadBytes = request.body instanceof Uint8Array ? request.body.length : 0;
      await sleep(ROUND_TRIP_MILLIS + uploadBytes / BYTES_PER_MILLISECOND);
    }
    const response = await fetch(url, request);
    return response.ok && response.body
      ? new Response(
          response.body.pipeThrough(new TransformStream({ transform: throttleChunk })),
          response,
        )
      : response;
  };
}

function sleep(delayMillis: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMillis));
}
