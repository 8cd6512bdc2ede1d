import { abortWithReason, getAbortReason, throwIfAborted } from '../abort.js';
import { isSecureUrl } from '../config.js';
import { ApiError, MalformedDataError, NetworkError, TokenError } from '../errors.js';
import type { WriteResponse } from '../local/write-tracker.js';
import { awaitWithTimeout, runAsPromise } from '../promises.js';
import { CHUNK_BYTES, CHUNK_MEDIA_TYPE } from '../protocol/attachment.js';
import type { AttachmentAddress } from '../protocol/attachment.js';
import { ByteWriter } from '../protocol/bytes.js';
import type { Page } from '../protocol/events.js';
import type { Identity, TokenClaims } from '../protocol/identity.js';
import { isPlainObject, parseObject } from '../protocol/json-text.js';
import type { AwaitingWrite, MutationResult, WriteStatus } from '../protocol/mutation.js';
import { parseWritePolicy } from '../protocol/write-policy.js';
import type { WritePolicy } from '../protocol/write-policy.js';
import { PAGES_MEDIA_RANGE, PAGES_MEDIA_TYPE, readPages } from '../protocol/page-reader.js';
import { decodeResults, PushEncoder, PUSH_MEDIA_TYPE, RESULT_STATUSES } from '../protocol/push.js';
import { decodeUtf8 } from '../protocol/utf8.js';
import { createRequestOptions, hasBodyStream } from './fetch-support.js';
import type { BodyReader } from './fetch-support.js';
import { batchPages } from './page-batches.js';
import { DEFERRED_MEDIA_TYPE, openResponse, type ResponseHead } from './deferred-response.js';
import { getSilenceMillis, PeerWatcher } from './peer-watcher.js';
import { SLOW_LINK_PAGE_BYTES } from './size-limit.js';
import type { RequestBatch } from './size-limit.js';
import type { SyncContext } from './sync-context.js';
import type { TeamRoute } from './topology.js';

/** The value of the header `Epochsync-Client`. Its version is that of package.json. */
const CLIENT_NAME = 'typescript/0.5.0';
const HISTORY_HEADER = 'Epochsync-History';
const BACKLOG_HEADER = 'Epochsync-Backlog';
const JSON_MEDIA_TYPE = 'application/json';
/** Counted in pages of the requested size. */
const MAX_PAGES_PER_BATCH = 4;
const MAX_RETRY_AFTER_MILLIS = 3_600_000;
/** The time of a chunk at 16 kbit/s, while `fetch` shows no progress. */
const CHUNK_MILLIS = CHUNK_BYTES / 2;
const WRITE_STATUSES: readonly unknown[] = [...RESULT_STATUSES, 'unknown'];

interface PullBody extends Partial<Identity> {
  readonly cursor: string | null;
  readonly maxBytes: number;
  readonly follow: boolean;
  readonly store?: string | undefined;
  readonly isErasurePending?: boolean;
  readonly uploadPatients?: readonly string[];
  readonly isSinglePage?: boolean;
  readonly priorityPatients?: readonly string[];
}

interface ApiRequest {
  readonly baseUrl: string;
  readonly path: string;
  /** The default is POST with a body, and GET without. */
  readonly method?: 'PUT';
  readonly mediaType?: string;
  /** The binary body of a POST has the media type of its response. */
  readonly body?: string | Uint8Array<ArrayBuffer>;
  readonly history?: string | undefined;
  /** Replaces the owner's token. With null, the request has none. */
  readonly token?: string | null | undefined;
  /** Added to the timeout for the response's headers. */
  readonly uploadMillis?: number;
  /** Whether the response's body is silent until something changes. */
  readonly follow?: boolean;
  /** Is called just before `fetch`. */
  readonly onSend?: () => void;
  /** Is called with the headers of a 200 response, before its body. */
  readonly onHeaders?: (headers: Headers) => void;
}

/** Makes single attempts at the tablet API's requests, until `signal` aborts. */
export class Transport {
  /** Whether a pull with a token was refused, and no request with one has succeeded since. */
  isTokenRefused = false;
  private readonly controllers = new Set<AbortController>();
  private readonly peerWatcher: PeerWatcher;
  private hasTokenFailed = false;

  constructor(
    private readonly context: SyncContext,
    readonly signal: AbortSignal,
  ) {
    this.peerWatcher = new PeerWatcher(context.config, context.topology, signal);
    signal.addEventListener('abort', () => {
      this.controllers.forEach((controller) => abortWithReason(controller, getAbortReason(signal)));
    });
  }

  async listTeams(baseUrl: string): Promise<{ routes: TeamRoute[]; capabilities: unknown[] }> {
    const text = await readText(this.send({ baseUrl, path: 'teams' }));
    const routes = parseObjects(text, 'teams').map(({ team, replicas }) => ({
      team: String(team),
      replicas: filterReplicas(baseUrl, replicas),
    }));
    // Release 0.4.0 names no capabilities.
    const { capabilities } = parseObject(text);
    return { routes, capabilities: Array.isArray(capabilities) ? capabilities : [] };
  }

  async push(
    baseUrl: string,
    batch: RequestBatch,
    body: Uint8Array<ArrayBuffer>,
    history: string | undefined,
    token: string | undefined,
  ): Promise<WriteResponse<MutationResult>[]> {
    const { uploadMillis } = batch;
    const request = {
      baseUrl,
      path: `push${this.context.topology.formatQueuedQuery()}`,
      mediaType: PUSH_MEDIA_TYPE,
      body,
      history,
      uploadMillis,
      ...(token !== undefined && { token }),
    };
    const endRequest = this.context.urgentRequests.startRequest();
    const { firstKey, results } = decodeResults(
      await readBytes(this.send(request)).finally(endRequest),
    );
    if (firstKey !== batch.mutations[0]?.key) {
      throw new MalformedDataError('the response of push has an unexpected key');
    }
    return pairResults(request.path, batch, results);
  }

  async getWriteStatuses(
    baseUrl: string,
    batch: RequestBatch,
    body: string,
  ): Promise<{ answers: WriteResponse<WriteStatus>[]; accessiblePatients: Set<string> }> {
    const request = { baseUrl, path: 'writes/status', body, uploadMillis: batch.uploadMillis };
    const text = await readText(this.send(request));
    const results = parseObjects(text, 'results');
    const statuses = results.map(({ key, ...result }, index) => {
      if (key !== batch.mutations[index]?.key || !WRITE_STATUSES.includes(result.status)) {
        throw new MalformedDataError(
          `results[${index}] of ${request.path} has an unexpected key or status`,
        );
      }
      return result as unknown as WriteStatus;
    });
    // Release 0.3.0 names no accessible patients.
    const { accessiblePatients: patients } = parseObject(text);
    return {
      answers: pairResults(request.path, batch, statuses),
      accessiblePatients: new Set(Array.isArray(patients) ? patients.map(String) : []),
    };
  }

  async listAwaitingWrites(baseUrl: string, patient: string): Promise<AwaitingWrite[]> {
    const path = `patients/${encodeURIComponent(patient)}/held`;
    return (await readObjects(this.send({ baseUrl, path }), 'held')) as unknown as AwaitingWrite[];
  }

  async readWritePolicy(baseUrl: string): Promise<WritePolicy> {
    return parseWritePolicy(await readText(this.send({ baseUrl, path: 'policy' })));
  }

  async withdrawWrite(baseUrl: string, patient: string, key: string): Promise<void> {
    const path = `patients/${encodeURIComponent(patient)}/held/withdraw`;
    await readObjects(
      this.send({ baseUrl, path, body: JSON.stringify({ keys: [key] }) }),
      'results',
    );
  }

  /** Returns the version of each collection by its name. */
  async listCollections(baseUrl: string): Promise<Map<unknown, number>> {
    const collections = await readObjects(this.send({ baseUrl, path: 'reference' }), 'collections');
    return new Map(collections.map(({ name, version }) => [name, Number(version)]));
  }

  downloadCollection(baseUrl: string, name: string): Promise<Uint8Array> {
    const path = `reference/${encodeURIComponent(name)}`;
    return readBytes(this.send({ baseUrl, path, uploadMillis: this.getDownloadMillis() }));
  }

  /** Returns the indexes of the chunks that the server has. */
  async listChunks(baseUrl: string, address: AttachmentAddress): Promise<number[]> {
    const { chunks } = parseObject(
      await readText(this.send({ baseUrl, path: formatAttachmentPath(address) })),
    );
    if (!Array.isArray(chunks)) {
      throw new MalformedDataError('the listing of an attachment has no array chunks');
    }
    return chunks.map(Number);
  }

  async uploadChunk(
    baseUrl: string,
    address: AttachmentAddress,
    index: number,
    chunk: Uint8Array,
  ): Promise<void> {
    const path = formatAttachmentPath(address, index);
    const body = chunk as Uint8Array<ArrayBuffer>;
    const text = await readText(
      this.send({ baseUrl, path, method: 'PUT', body, uploadMillis: CHUNK_MILLIS }),
    );
    if (parseObject(text).index !== index) {
      throw new MalformedDataError(`the response does not confirm chunk ${index}`);
    }
  }

  downloadChunk(baseUrl: string, address: AttachmentAddress, index: number): Promise<Uint8Array> {
    const path = formatAttachmentPath(address, index);
    return readBytes(
      this.send({
        baseUrl,
        path,
        mediaType: CHUNK_MEDIA_TYPE,
        uploadMillis: this.getDownloadMillis(),
      }),
    );
  }

  /** Returns the status of the write `key`, with the purge of `record`. */
  async getUploadStatus(
    baseUrl: string,
    { patient, key, record }: AttachmentAddress,
  ): Promise<WriteStatus | undefined> {
    const body = JSON.stringify({ writes: [{ patient, key, records: [record] }] });
    const [status] = await readObjects(
      this.send({ baseUrl, path: 'writes/status', body }),
      'results',
    );
    return status as WriteStatus | undefined;
  }

  /**
   * Returns whether `error` can be the timeout of a response that was still arriving: `fetch` does not
   * stream, and the node at `baseUrl` answers a small request.
   */
  async isSlowDownload(error: unknown, baseUrl: string): Promise<boolean> {
    return (
      error instanceof NetworkError &&
      error.isTimeout &&
      !this.context.hasStreamingFetch &&
      this.listTeams(baseUrl).then(
        () => true,
        () => false,
      )
    );
  }

  /**
   * Yields the pages after `request.cursor`, in batches for one transaction each. Throws
   * `SlowPageError` if the link is too slow for `request.maxBytes`.
   *
   * @param downloadMillis is added to the timeout for the response's headers
   * @param controller aborts this request, also while a read is pending
   */
  async *pull(
    baseUrl: string,
    team: string,
    request: PullBody,
    token?: string | null,
    downloadMillis = 0,
    controller = new AbortController(),
  ): AsyncGenerator<Page[]> {
    const path = `teams/${encodeURIComponent(team)}/pull${this.context.topology.formatQueuedQuery()}`;
    let getElapsedMillis = (): number => 0;
    const chunks = this.send(
      {
        baseUrl,
        path,
        mediaType: PAGES_MEDIA_TYPE,
        body: JSON.stringify(
          this.context.hasStreamingFetch
            ? request
            : { ...request, follow: false, isSinglePage: true },
        ),
        token,
        uploadMillis: downloadMillis,
        follow: request.follow,
        onSend: () => {
          getElapsedMillis = startStopwatch();
        },
        onHeaders: (headers) =>
          this.context.getTeamState(team).pull.recordBacklog(headers.get(BACKLOG_HEADER)),
      },
      controller,
    );
    const endCatchUp = this.context.urgentRequests.startRequest();
    try {
      for await (const pages of batchPages(
        readPages(
          chunks,
          request.maxBytes > SLOW_LINK_PAGE_BYTES ? this.getTimeoutMillis() / 2 : Infinity,
          () => getElapsedMillis(),
        ),
        MAX_PAGES_PER_BATCH * request.maxBytes,
      )) {
        // One chunk can hold many pages, none of which is applied after an abort.
        throwIfAborted(this.signal);
        if (pages.at(-1)?.hasMore === false) {
          endCatchUp();
        }
        yield pages;
      }
    } finally {
      endCatchUp();
      // batchPages can leave a read pending, which would keep the connection.
      controller.abort();
    }
  }

  /**
   * Sends an empty push unless the latest request was answered. A replay would hold each write that
   * was sent during the outage before a restore. Returns the owner's token for the push.
   */
  async probeConnection(baseUrl: string): Promise<string> {
    const token = await this.getOwnerToken(this.signal);
    if (!this.context.isConnected) {
      const body = new PushEncoder({}).encodeBody(0);
      await readBytes(
        this.send({ baseUrl, path: 'push', mediaType: PUSH_MEDIA_TYPE, body, token }),
      );
    }
    return token;
  }

  /** Returns the application's token, whoever it belongs to. */
  getUncheckedToken(): Promise<string> {
    return this.context.tokens.getUncheckedToken(this.signal);
  }

  isAborted(): boolean {
    return this.signal.aborted;
  }

  getReceivedHistory(): string | undefined {
    return this.context.receivedHistory;
  }

  getTimeoutMillis(): number {
    return this.context.config.requestTimeoutMillis;
  }

  getTokenClaims(): TokenClaims {
    return this.context.config;
  }

  private getDownloadMillis(): number {
    return this.context.hasStreamingFetch ? 0 : CHUNK_MILLIS;
  }

  /** After one failure, a blocked callback does not delay each team's removals in turn. */
  private async getOwnerToken(signal: AbortSignal): Promise<string> {
    try {
      const token = await this.context.tokens.getToken(signal, this.hasTokenFailed);
      this.hasTokenFailed = false;
      return token;
    } catch (error) {
      this.hasTokenFailed ||= error instanceof TokenError;
      throw error;
    }
  }

  /**
   * Yields the body of a 200 response. Time that the consumer takes does not count as a timeout.
   *
   * Node.js forgets a request's signal at a garbage collection. So no wait relies on the signal to
   * end it, and the body is cancelled through its reader.
   */
  private async *send(
    {
      baseUrl,
      path,
      method,
      mediaType = JSON_MEDIA_TYPE,
      body,
      token,
      history,
      uploadMillis = 0,
      follow,
      onSend,
      onHeaders,
    }: ApiRequest,
    controller = new AbortController(),
  ): AsyncGenerator<Uint8Array> {
    const { config, topology } = this.context;
    const { signal } = controller;
    const url = `${baseUrl}/v1/${path}`;
    let reader: BodyReader | undefined;
    let connection: BodyReader | undefined;
    const mediaRange = mediaType === PAGES_MEDIA_TYPE ? PAGES_MEDIA_RANGE : mediaType;
    const awaitNetwork = async <T>(
      start: (onKeepalive: () => void) => Promise<T>,
      extraMillis = 0,
    ): Promise<T> => {
      throwIfAborted(signal);
      const timeoutMillis = config.requestTimeoutMillis + extraMillis;
      const isResponseTruncated = reader !== undefined;
      // A fetch that does not stream hides whether the response had begun.
      const errorOptions = {
        isResponseTruncated: isResponseTruncated || !this.context.hasStreamingFetch,
      };
      const reportFailure = (cause: unknown): never => {
        // A healthy node resets a response whose unsent bytes hold revoked data.
        if (!isResponseTruncated && !signal.aborted) {
          topology.recordNoAnswer(baseUrl);
        }
        throw new NetworkError(`request to ${url} failed`, { cause, ...errorOptions });
      };
      const abandonNode =
        (message: string, isTimeout = false) =>
        (): Error => {
          topology.recordNoAnswer(baseUrl);
          return new NetworkError(message, { ...errorOptions, isTimeout });
        };
      const startWithTimeout = (onKeepalive: () => void): Promise<T> =>
        awaitWithTimeout(
          runAsPromise(() => start(onKeepalive)).catch(reportFailure),
          timeoutMillis,
          abandonNode(`${url} sent nothing for ${timeoutMillis} ms`, true),
          signal,
        );
      const value = await (follow && isResponseTruncated
        ? startWithTimeout(() => undefined)
        : this.peerWatcher.awaitWhileReachable(
            startWithTimeout,
            baseUrl,
            getSilenceMillis(Boolean(body), this.context.hasStreamingFetch && !isResponseTruncated),
            abandonNode(`the cluster cannot reach ${baseUrl}`),
          ));
      topology.recordAnswer(baseUrl);
      return value;
    };
    async function* readChunks(source = reader): AsyncGenerator<Uint8Array> {
      for (let chunk; source && !(chunk = await awaitNetwork(() => source.read())).done;) {
        yield chunk.value;
      }
    }
    throwIfAborted(this.signal);
    this.controllers.add(controller);
    try {
      const headers = {
        ...(token !== null && {
          Authorization: createAuthorization(token ?? (await this.getOwnerToken(signal))),
        }),
        Accept: this.context.hasStreamingFetch
          ? `${mediaRange}, ${DEFERRED_MEDIA_TYPE}`
          : mediaRange,
        'Epochsync-Client': CLIENT_NAME,
        ...(history !== undefined && { [HISTORY_HEADER]: history }),
        ...(body && {
          'Content-Type':
            typeof body === 'string' ? JSON_MEDIA_TYPE : method ? CHUNK_MEDIA_TYPE : mediaType,
        }),
      };
      onSend?.();
      const { head: response, body: bodyReader } = await awaitNetwork(async (onKeepalive) => {
        const received = await config.fetch(url, {
          method: method ?? (body ? 'POST' : 'GET'),
          headers,
          body: body ?? null,
          ...createRequestOptions(signal),
        });
        this.context.hasStreamingFetch = hasBodyStream(received);
        return openResponse(received, (opened) => (connection = opened), onKeepalive);
      }, uploadMillis);
      reader = bodyReader;
      await this.context.recordResponse(
        response.headers.get(HISTORY_HEADER),
        response.headers.get('Date'),
      );
      if (response.status < 200 || response.status > 299) {
        throw parseProblem(url, response, await readText(readChunks()));
      }
      // A captive portal answers every request with 200 and a page of its own.
      const contentType = response.headers.get('Content-Type');
      if (!contentType?.startsWith(mediaType)) {
        throw new NetworkError(
          `${url} answered with Content-Type ${contentType ?? 'unset'}, expected ${mediaType}`,
        );
      }
      this.isTokenRefused &&= token === null;
      onHeaders?.(response.headers);
      yield* readChunks();
    } catch (error) {
      this.context.isConnected &&= !(error instanceof NetworkError);
      throw error;
    } finally {
      this.controllers.delete(controller);
      connection?.cancel().catch(() => undefined);
      controller.abort();
    }
  }
}

function formatAttachmentPath(
  { patient, record, keyHash, key }: AttachmentAddress,
  index?: number,
): string {
  const chunk = index === undefined ? '' : `/chunks/${index}`;
  const query = `keyHash=${keyHash}${key === undefined ? '' : `&key=${encodeURIComponent(key)}`}`;
  return `patients/${encodeURIComponent(patient)}/attachments/${encodeURIComponent(record)}${chunk}?${query}`;
}

/** Returns a function for the time since this call, on both clocks: the monotonic one stops during sleep. */
function startStopwatch(): () => number {
  const [startMillis, startWallMillis] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - startMillis, Date.now() - startWallMillis);
}

/** `fetch` would report an invalid header as a failure of the network. */
function createAuthorization(token: string): string {
  if (/[^ -~]/.test(token)) {
    throw new TokenError('the token has a character that is not printable ASCII');
  }
  return `Bearer ${token}`;
}

/** Returns one answer for each of `mutations`, in order. */
function pairResults<Result extends WriteStatus>(
  path: string,
  { mutations }: RequestBatch,
  results: readonly Result[],
): WriteResponse<Result>[] {
  if (results.length !== mutations.length) {
    throw new MalformedDataError(
      `${path} has ${results.length} results, expected ${mutations.length}`,
    );
  }
  return mutations.map((mutation, index) => ({ mutation, result: results[index] as Result }));
}

async function readText(chunks: AsyncIterable<Uint8Array>): Promise<string> {
  return decodeUtf8(await readBytes(chunks));
}

async function readBytes(chunks: AsyncIterable<Uint8Array>): Promise<Uint8Array> {
  const body = new ByteWriter();
  for await (const chunk of chunks) {
    body.writeRaw(chunk);
  }
  return body.toBytes();
}

/** Reads a JSON object and returns its member `name`, which must be an array of objects. */
async function readObjects(
  chunks: AsyncIterable<Uint8Array>,
  name: string,
): Promise<Record<string, unknown>[]> {
  return parseObjects(await readText(chunks), name);
}

function parseObjects(text: string, name: string): Record<string, unknown>[] {
  const elements = parseObject(text)[name];
  if (!Array.isArray(elements) || !elements.every(isPlainObject)) {
    throw new MalformedDataError(`response of length ${text.length} has no array ${name}`);
  }
  return elements;
}

function parseProblem(url: string, response: ResponseHead, text: string): Error {
  const { code, detail, replicas } = parseObject(text);
  const retryAfterMillis = parseRetryAfterMillis(response.headers);
  if (typeof code !== 'string') {
    // A proxy's 403 must not be taken for the server's, which drops a team.
    return new NetworkError(`${url} answered ${response.status} without a problem code`, {
      status: response.status,
      retryAfterMillis,
    });
  }
  return new ApiError(
    response.status,
    code,
    String(detail),
    filterReplicas(url, replicas),
    retryAfterMillis,
  );
}

/** `Retry-After` is a number of seconds or a date. A date counts from the sender's own clock. */
function parseRetryAfterMillis(headers: Headers): number {
  const value = headers.get('Retry-After') ?? '';
  const millis = Number.isNaN(Number(value))
    ? Date.parse(value) - (Date.parse(headers.get('Date') ?? '') || Date.now())
    : Number(value) * 1000;
  return Math.min(Math.max(millis || 0, 0), MAX_RETRY_AFTER_MILLIS);
}

/** Returns the base URLs in `replicas`. A client on HTTPS never sends its token over plain HTTP. */
function filterReplicas(sourceUrl: string, replicas: unknown): string[] {
  const urls = Array.isArray(replicas) ? replicas.filter(isSecureUrl) : [];
  return urls.filter((url) => url.startsWith('https:') || !sourceUrl.startsWith('https:'));
}
