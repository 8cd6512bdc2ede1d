import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';

/** The product's behavior is wrong. Any other error is an error of the case or its setup. */
export class CheckFailure extends Error {}

export function assertTrue(condition, message) {
  if (!condition) {throw new CheckFailure(message);}
}

export function assertEqual(actual, expected, description) {
  const formatValue = (value) => JSON.stringify(value)?.slice(0, 600);
  assertTrue(
    isDeepStrictEqual(actual, expected),
    `${description}: expected ${formatValue(expected)}, got ${formatValue(actual)}`,
  );
}

/** Returns 'ok', the message of a CheckFailure, or 'pending' if `promise` is not settled after `timeoutMillis`. */
export async function getOutcome(promise, timeoutMillis = 120_000) {
  try {
    return await Promise.race([promise.then(() => 'ok'), sleep(timeoutMillis, 'pending')]);
  } catch (error) {
    if (error instanceof CheckFailure) {return error.message;}
    throw error;
  }
}

/** Repeats `check` until it throws no CheckFailure. Rethrows the last one after `timeoutMillis`. */
export async function retryCheck(check, timeoutMillis = 30_000) {
  const deadlineMillis = Date.now() + timeoutMillis;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (!(error instanceof CheckFailure)) {throw error;}
      if (Date.now() > deadlineMillis)
        {throw new CheckFailure(`after ${timeoutMillis / 1000} s, ${error.message}`);}
    }
    await sleep(200);
  }
}
