import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import type { Page } from '../protocol/events.js';
import { isDecoderPaused } from '../protocol/page-reader.js';

/** A batch ends when the next page has not arrived after this time. */
const MAX_PAGE_DELAY_MILLIS = 20;
/** The sync of a commit and its checkpoint block the thread, in proportion to its changes. */
const MAX_EVENT_COUNT = 40_000;
const MAX_UNSLICED_BYTES = 16 << 10;
/** States share no rows, so a large batch of them only makes its commit block the thread for longer. */
const STATE_WEIGHT = 4;

/**
 * Groups the pages that have already arrived, so that they share one transaction. A transaction
 * writes one row for each patient that it touches, so a client that is slower than its network
 * writes fewer rows for each change (journal/typescript-client.md).
 *
 * A removal ends its batch at once. Pages that precede an error are yielded before it is thrown.
 *
 * @param maxBytes a batch ends with the page that reaches this size
 */
export async function* batchPages(
  pages: AsyncGenerator<Page>,
  maxBytes: number,
): AsyncGenerator<Page[]> {
  let pending: Promise<IteratorResult<Page>> | undefined;
  try {
    for (let first; !(first = await (pending ?? pages.next())).done;) {
      pending = undefined;
      let page = first.value;
      let byteCount = getWeightedBytes(page);
      let eventCount = page.events.length;
      const batch = [page];
      while (
        page.hasMore &&
        page.events[0]?.type !== 'remove' &&
        byteCount < maxBytes &&
        eventCount < MAX_EVENT_COUNT
      ) {
        if (isTimeSliceOver()) {
          await yieldToEventLoop();
        }
        const next = pages.next();
        const nextPage = await pollPage(next);
        if (!nextPage) {
          pending = next;
          break;
        }
        batch.push((page = nextPage));
        byteCount += getWeightedBytes(page);
        eventCount += page.events.length;
      }
      if (byteCount > MAX_UNSLICED_BYTES && isTimeSliceOver()) {
        await yieldToEventLoop();
      }
      yield batch;
    }
  } finally {
    // Not awaited, because it is queued behind a pending read.
    void pages.return(undefined);
  }
}

function getWeightedBytes({ events, byteCount }: Page): number {
  return events[events.length - 1]?.type === 'state' ? STATE_WEIGHT * byteCount : byteCount;
}

/** Returns the page of `next`, or undefined if it fails, ends the stream or takes too long. */
function pollPage(next: Promise<IteratorResult<Page>>): Promise<Page | undefined> {
  return new Promise((resolve) => {
    const handleTimeout = (): void => {
      if (isDecoderPaused()) {
        timer = setTimeout(handleTimeout, MAX_PAGE_DELAY_MILLIS);
      } else {
        resolve(undefined);
      }
    };
    let timer = setTimeout(handleTimeout, MAX_PAGE_DELAY_MILLIS);
    next
      .then(
        (result) => resolve(result.done ? undefined : result.value),
        () => resolve(undefined),
      )
      .finally(() => clearTimeout(timer));
  });
}
