import { SyncClient } from '@epochsync/client';
import { openSqliteStore } from '@epochsync/client/sqlite';
import { readFixture } from './files.js';
import { convertPushes } from './push-json.js';
import { createPageResponse, createUnsignedToken, encodePage } from './responses.js';

export const FIRST_PAGE = readFixture('operations.json').steps[0].page;
export const PATIENT = FIRST_PAGE.events.find(({ patient }) => patient).patient;

const appliedKeys = new Set();

/** A client replays a write that no page includes until the answer is a duplicate. */
function applyMutation(key) {
  const duplicate = appliedKeys.has(key);
  appliedKeys.add(key);
  return { key, status: 'applied', version: 9, ...(duplicate && { duplicate }) };
}

export const DEFAULT_HANDLERS = {
  teams: () => Response.json({ teams: [{ team: FIRST_PAGE.team, replicas: [] }] }),
  pull: () => createPageResponse(Buffer.from(FIRST_PAGE.binary, 'base64')),
  tokenless: () => Response.json({ code: 'unauthenticated' }, { status: 401 }),
  push: ({ body }) =>
    Response.json({
      results: JSON.parse(body).mutations.map(({ key }) => applyMutation(key)),
    }),
  status: createStatusHandler({ status: 'unknown' }),
};

/** Returns a handler that answers each entry of a status call with `result`. */
export function createStatusHandler(result, accessiblePatients = []) {
  return ({ body }) =>
    Response.json({
      results: JSON.parse(body).writes.map(({ key }) => ({ key, ...result })),
      accessiblePatients,
    });
}

/**
 * Opens a client whose requests go to the member of `handlers` that the URL's last segment names, as
 * `(request, url)`, or else to `tokenless`. A test can change `handlers` later. Handlers see
 * pushes as JSON.
 */
export async function openClient(context, handlers = {}, options = {}) {
  const callHandler = async (url, request) => {
    const name = request.headers.Authorization ? url.split('/').at(-1) : 'tokenless';
    return { ...DEFAULT_HANDLERS, ...handlers }[name](request, url);
  };
  const client = await SyncClient.open({
    baseUrls: ['http://127.0.0.1'],
    getToken: () => createUnsignedToken(),
    initialDelayMillis: 1,
    ...options,
    fetch: convertPushes(options.fetch ?? callHandler),
    store: options.store ?? (await openSqliteStore(':memory:')),
  });
  context.after(() => client.close());
  return client;
}

/** Returns a response whose second page removes `PATIENT`. */
export function createRemovalResponse() {
  const pages = [
    { cursor: 'partial', hasMore: true, removedPatients: ['other'] },
    { cursor: 'removed', removedPatients: [PATIENT] },
  ];
  return createPageResponse(Buffer.concat(pages.map(encodePage)));
}

/** Returns a response that sends `bytes` and stays open until `onCancel`. It ignores the abort signal. */
export function createOpenStream(bytes, onCancel) {
  return createPageResponse(
    new ReadableStream({ start: (controller) => controller.enqueue(bytes), cancel: onCancel }),
  );
}

export function blockForever() {
  return new Promise(() => {});
}
