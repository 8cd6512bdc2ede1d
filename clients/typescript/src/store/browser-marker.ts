import { awaitResource } from './browser-resources.js';
import type { Marker } from './store.js';

/** Setting a marker frees these bytes, which can let the store commit. */
const MARKER_BYTES = 256 << 10;

/** The handle of a page that has just been unloaded can outlast that page's Web Lock. */
const MAX_OPEN_ATTEMPTS = 100;
const OPEN_RETRY_MILLIS = 50;

interface MarkerRequest {
  readonly action: 'read' | 'set' | 'clear' | 'close';
  readonly fileName: string;
}

/** `size` is absent if the file is missing or closed. */
interface MarkerResponse {
  readonly size?: number;
  readonly error?: string;
}

/**
 * Answers each `MarkerRequest`, in order, on the port that comes with it. It is text, so that an
 * application's bundler needs no configuration for it.
 */
const WORKER_SOURCE = `
const handles = new Map();
let queue = Promise.resolve();

async function openHandle(fileName, create) {
  const directory = await navigator.storage.getDirectory();
  for (let attempt = 1; ; attempt++) {
    try {
      const file = await directory.getFileHandle(fileName, { create });
      return await file.createSyncAccessHandle();
    } catch (error) {
      if (error.name === 'NotFoundError' && !create) {
        return undefined;
      }
      if (error.name !== 'NoModificationAllowedError' || attempt === ${MAX_OPEN_ATTEMPTS}) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, ${OPEN_RETRY_MILLIS}));
    }
  }
}

async function runRequest({ action, fileName }) {
  if (action === 'close') {
    handles.forEach((handle) => handle?.close());
    return {};
  }
  const handle = handles.get(fileName) ?? (await openHandle(fileName, action !== 'read'));
  handles.set(fileName, handle);
  if (action === 'set') {
    handle.truncate(0);
    handle.flush();
  } else if (action === 'clear') {
    handle.write(new Uint8Array(${MARKER_BYTES}), { at: 0 });
    handle.flush();
  }
  return { size: handle?.getSize() };
}

onmessage = ({ data, ports: [port] }) => {
  queue = queue
    .then(() => runRequest(data))
    .catch((error) => ({ error: String(error) }))
    .then((response) => port.postMessage(response));
};
`;

/** The markers of one open store. */
export interface BrowserMarkers {
  createMarker(name: string): Marker;
  /** Adds the rows that the markers need to a transaction on the table `segments`. */
  writeRows?(segments: IDBObjectStore): IDBRequest;
  /** Closes the markers within the current task. */
  abandon(): void;
  close(): Promise<void>;
}

/**
 * Markers in the origin private file system, each of which is set while its file is empty. Only a
 * worker can truncate a file in place and sync it. The files stay open, because opening one fails
 * on a full disk.
 */
export class MarkerWorker implements BrowserMarkers {
  private readonly url = URL.createObjectURL(
    new Blob([WORKER_SOURCE], { type: 'text/javascript' }),
  );
  private readonly worker = new Worker(this.url);
  private failRequests: (response: MarkerResponse) => void = () => undefined;
  private readonly failure = new Promise<MarkerResponse>((resolve) => {
    this.failRequests = resolve;
    this.worker.onerror = () =>
      resolve({ error: 'its worker did not start; the page must allow worker-src blob:' });
  });

  /** Returns the marker in the file `name`. */
  createMarker(name: string): Marker {
    const fileName = encodeURIComponent(name);
    // Release 0.2.0 or an older browser kept the marker in localStorage, which a worker lacks.
    const storage = globalThis.localStorage as Storage | undefined;
    return {
      read: async () => {
        const size = await this.sendRequest({ action: 'read', fileName });
        return typeof storage?.getItem(name) === 'string' || (size === undefined ? size : !size);
      },
      write: async (isSet) => {
        await this.sendRequest({ action: isSet ? 'set' : 'clear', fileName });
        if (!isSet) {
          storage?.removeItem(name);
        }
      },
    };
  }

  /** Closes the files. If that fails, the end of the worker closes them. */
  async close(): Promise<void> {
    const request = this.sendRequest({ action: 'close', fileName: '' });
    await awaitResource(request, 'the marker worker', () => undefined).catch(() => undefined);
    this.abandon();
  }

  abandon(): void {
    this.worker.terminate();
    this.failRequests({ error: 'its worker has ended' });
    URL.revokeObjectURL(this.url);
  }

  private async sendRequest(request: MarkerRequest): Promise<number | undefined> {
    const { port1, port2 } = new MessageChannel();
    const response = new Promise<MarkerResponse>((resolve) => {
      port1.onmessage = ({ data }: MessageEvent<MarkerResponse>) => resolve(data);
    });
    this.worker.postMessage(request, [port2]);
    const { size, error } = await Promise.race([response, this.failure]);
    port1.close();
    if (error !== undefined) {
      throw new Error(`cannot ${request.action} file ${request.fileName}: ${error}`);
    }
    return size;
  }
}
