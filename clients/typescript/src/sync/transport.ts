import { isSecureUrl } from '../config.js';
import type { ClientConfig } from '../config.js';
import { ApiError, MalformedDataError, NetworkError } from '../errors.js';
import { ByteWriter } from '../protocol/bytes.js';
import type { Page } from '../protocol/events.js';
import { isPlainObject } from '../protocol/json-text.js';
import type { MutationResult } from '../protocol/mutation.js';
import { PAGES_MEDIA_TYPE, readPages } from '../protocol/page-reader.js';
import { decodeUtf8 } from '../protocol/utf8.js';
import { batchPages } from './page-batches.js';

/** `fetch` reports no upload progress, so the timeout allows for an upload at 64 kbit/s. */
const MIN_UPLOAD_BYTES_PER_MILLI = 8;
/** Counted in pages of `maxPageBytes`. */
const MAX_PAGES_PER_BATCH = 4;
const MAX_RETRY_AFTER_SECONDS = 3600;
const RESULT_STATUSES: unknown[] = ['applied', 'held', 'rejected', 'retry'];

/** A team and the base URLs of its replicas, with the leader first. */
export interface TeamRoute {
  readonly team: string;
  readonly replicas: readonly string[];
}

/** A mutation's key and its JSON text. */
export interface EncodedMutation {
  readonly key: string;
  readonly json: string;
}

/** Makes single attempts at the tablet API's requests, until `signal` aborts. */
export class Transport {
  private readonly requests = new Set<AbortController>();

  constructor(
    private readonly config: ClientConfig,
    private readonly signal: AbortSignal,
  ) {
    signal.addEventListener('abort', () => {
      this.requests.forEach((request) => {
        request.abort();
      });
    });
  }

  async listTeams(baseUrl: string): Promise<TeamRoute[]> {
    const teams = await readObjects(this.send(`${baseUrl}/v1/teams`, 'application/json'), 'teams');
    return teams.map(({ team, replicas }) => ({
      team: String(team),
      replicas: filterReplicas(baseUrl, replicas),
    }));
  }

  /** Returns one result for each of `mutations`, in order. */
  async push(baseUrl: string, mutations: readonly EncodedMutation[]): Promise<MutationResult[]> {
    const body = `{"mutations":[${mutations.map(({ json }) => json).join(',')}]}`;
    const results = await readObjects(
      this.send(`${baseUrl}/v1/push`, 'application/json', body),
      'results',
    );
    if (results.length !== mutations.length) {
      throw new MalformedDataError(
        `push of ${mutations.length} mutations has ${results.length} results`,
      );
    }
    return results.map(({ key, ...result }, index) => {
      if (key !== mutations[index]?.key || !RESULT_STATUSES.includes(result.status)) {
        throw new MalformedDataError(`results[${index}] of a push has an unexpected key or status`);
      }
      return result as unknown as MutationResult;
    });
  }

  /** Yields the pages after `cursor`, in batches for one transaction each. */
  async *pull(
    baseUrl: string,
    team: string,
    cursor: string | null,
    follow: boolean,
  ): AsyncGenerator<Page[]> {
    const body = JSON.stringify({ cursor, maxBytes: this.config.maxPageBytes, follow });
    const chunks = this.send(
      `${baseUrl}/v1/teams/${encodeURIComponent(team)}/pull`,
      PAGES_MEDIA_TYPE,
      body,
    );
    for await (const pages of batchPages(
      readPages(chunks),
      MAX_PAGES_PER_BATCH * this.config.maxPageBytes,
    )) {
      // One chunk can hold many pages, none of which is applied after an abort.
      this.signal.throwIfAborted();
      yield pages;
    }
  }

  /** Yields the body of a 200 response. Time that the consumer takes does not count as a timeout. */
  private async *send(url: string, mediaType: string, body?: string): AsyncGenerator<Uint8Array> {
    const token = await this.config.getToken();
    this.signal.throwIfAborted();
    const request = new AbortController();
    this.requests.add(request);
    const awaitNetwork = async <T>(start: () => Promise<T>, uploadMillis = 0): Promise<T> => {
      const timeoutMillis = this.config.requestTimeoutMillis + uploadMillis;
      const timer = setTimeout(() => {
        request.abort();
      }, timeoutMillis);
      try {
        return await start();
      } catch (cause) {
        this.signal.throwIfAborted();
        throw new NetworkError(
          request.signal.aborted
            ? `${url} sent nothing for ${timeoutMillis} ms`
            : `request to ${url} failed`,
          { cause },
        );
      } finally {
        clearTimeout(timer);
      }
    };
    try {
      const headers = {
        Authorization: `Bearer ${token}`,
        Accept: mediaType,
        ...(body && { 'Content-Type': 'application/json' }),
      };
      const response = await awaitNetwork(
        () =>
          this.config.fetch(url, {
            method: body ? 'POST' : 'GET',
            headers,
            body: body ?? null,
            signal: request.signal,
            cache: 'no-store',
            redirect: 'error',
          }),
        Math.floor((body?.length ?? 0) / MIN_UPLOAD_BYTES_PER_MILLI),
      );
      if (!response.ok) {
        throw parseProblem(url, response, await awaitNetwork(() => response.text()));
      }
      // A captive portal answers every request with 200 and a page of its own.
      const contentType = response.headers.get('Content-Type');
      if (!response.body || !contentType?.startsWith(mediaType)) {
        throw new NetworkError(
          `${url} answered with Content-Type ${contentType ?? 'unset'}, expected ${mediaType}`,
        );
      }
      const reader = response.body.getReader();
      for (let chunk; !(chunk = await awaitNetwork(() => reader.read())).done;) {
        yield chunk.value;
      }
    } finally {
      this.requests.delete(request);
      request.abort();
    }
  }
}

/** Reads a JSON object and returns its member `name`, which must be an array of objects. */
async function readObjects(
  chunks: AsyncIterable<Uint8Array>,
  name: string,
): Promise<Record<string, unknown>[]> {
  const body = new ByteWriter();
  for await (const chunk of chunks) {
    body.writeRaw(chunk);
  }
  const elements = parseObject(decodeUtf8(body.toBytes()))[name];
  if (!Array.isArray(elements) || !elements.every(isPlainObject)) {
    throw new MalformedDataError(`response of ${body.size} bytes has no array ${name}`);
  }
  return elements;
}

/** Returns the JSON object in `text`, or an empty one if there is none. */
function parseObject(text: string): Record<string, unknown> {
  try {
    const value: unknown = JSON.parse(text);
    return isPlainObject(value) ? value : {};
  } catch {
    return {};
  }
}

function parseProblem(url: string, response: Response, text: string): Error {
  const { code, detail, replicas } = parseObject(text);
  if (typeof code !== 'string') {
    // A proxy's 403 or 400 must not be taken for the server's, which drops a team or a mutation.
    return new NetworkError(`${url} answered ${response.status} without a problem code`);
  }
  const retryAfterSeconds = Math.min(
    Number(response.headers.get('Retry-After')) || 0,
    MAX_RETRY_AFTER_SECONDS,
  );
  return new ApiError(
    response.status,
    code,
    String(detail),
    filterReplicas(url, replicas),
    Math.max(0, retryAfterSeconds) * 1000,
  );
}

/** Returns the base URLs in `replicas`. A client on HTTPS never sends its token over plain HTTP. */
function filterReplicas(sourceUrl: string, replicas: unknown): string[] {
  const urls = Array.isArray(replicas) ? replicas.filter(isSecureUrl) : [];
  return urls.filter((url) => url.startsWith('https:') || !sourceUrl.startsWith('https:'));
}
