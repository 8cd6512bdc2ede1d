import { runAsPromise } from '../promises.js';
import type { BrowserMarkers } from './browser-marker.js';
import type { Marker } from './store.js';

/** The key of the row in the table `segments` that has the ID of the store's latest session. */
export const SESSION_KEY = 'session';

/**
 * Markers for a browser that cannot sync anything on a full disk. A session lasts while the store is
 * open. Its start commits a new ID, and its end writes that ID to `localStorage` for each marker that
 * is clear. So a marker is set after a crash, and after a power loss that reverts `localStorage`.
 */
export class SessionMarkers implements BrowserMarkers {
  private readonly clearNames = new Set<string>();

  /** @param previousSession undefined for a new store, and for one of release 0.2.0 or earlier */
  constructor(
    private readonly session: string,
    private readonly previousSession: string | undefined,
  ) {
    globalThis.addEventListener('pagehide', this.handlePageHide);
  }

  createMarker(name: string): Marker {
    // Release 0.2.0 set a marker by creating the item `name`.
    let isSet =
      this.previousSession === undefined
        ? localStorage.getItem(name) !== null || undefined
        : localStorage.getItem(getItemName(name)) !== this.previousSession;
    if (isSet) {
      localStorage.removeItem(getItemName(name));
    } else {
      this.clearNames.add(name);
    }
    return {
      read: () => Promise.resolve(isSet),
      write: (value) =>
        runAsPromise(() => {
          isSet = value;
          this.clearNames[value ? 'delete' : 'add'](name);
        }),
    };
  }

  /** Each commit repeats the ID, because the browser can evict the database during a session. */
  writeRows(segments: IDBObjectStore): IDBRequest {
    return segments.put(this.session, SESSION_KEY);
  }

  abandon(): void {
    globalThis.removeEventListener('pagehide', this.handlePageHide);
    this.endSession();
  }

  close(): Promise<void> {
    this.abandon();
    return Promise.resolve();
  }

  private readonly handlePageHide = (): void => this.endSession();

  private endSession(): void {
    try {
      this.clearNames.forEach((name) => localStorage.setItem(getItemName(name), this.session));
    } catch {
      // Without its item, a marker is set.
    }
  }
}

function getItemName(markerName: string): string {
  return `clear:${markerName}`;
}
