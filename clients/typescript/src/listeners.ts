import type { Upload } from './local/pending-uploads.js';
import type { Notice } from './protocol/events.js';
import type { Mutation, MutationResult } from './protocol/mutation.js';

/** The progress of one team since it was last current. */
export interface SyncProgress {
  readonly team: string;
  readonly stateCount: number;
  readonly changeCount: number;
  readonly byteCount: number;
  /** Whether the team has everything that was acknowledged before the last request. */
  readonly isCurrent: boolean;
}

/** The argument of each kind of listener. Listeners run after the change is on disk. */
export interface ClientEvents {
  /** `getPatient` or `listHeldWrites` may return something else for these patients. */
  change: { readonly patients: readonly string[] };
  /** A page was applied. */
  progress: SyncProgress;
  /** The server removed or resynced something. */
  notice: { readonly team: string; readonly notice: Notice };
  /** A mutation was applied, held or rejected. */
  result: { readonly mutation: Mutation; readonly result: MutationResult };
  /** The server has `storedBytes` of an attachment, all of it at `upload.size`, or `upload.failure` is new. */
  upload: { readonly upload: Upload; readonly storedBytes: number };
  /** `getReferenceData(name)` returns a new version. */
  reference: { readonly name: string; readonly version: number };
  /** A request, the store or `getToken` failed, a gap is being repaired, or a listener threw. */
  error: unknown;
  /** @internal A write that a restored server has lost was queued again. */
  requeue: undefined;
  /** @internal A stored write needs a status call. */
  uncheckedWrite: undefined;
  /** @internal A removal has left an older copy of its patient. */
  outdatedCopy: undefined;
}

/** The registered listeners. One that throws affects neither the others nor the client. */
export class Listeners {
  private readonly listeners: {
    [Name in keyof ClientEvents]: Set<(event: ClientEvents[Name]) => void>;
  } = {
    change: new Set(),
    progress: new Set(),
    notice: new Set(),
    result: new Set(),
    upload: new Set(),
    reference: new Set(),
    error: new Set(),
    requeue: new Set(),
    uncheckedWrite: new Set(),
    outdatedCopy: new Set(),
  };

  /** Returns a function that removes `listener`. */
  add<Name extends keyof ClientEvents>(
    name: Name,
    listener: (event: ClientEvents[Name]) => void,
  ): () => void {
    if (!Object.hasOwn(this.listeners, name)) {
      throw new TypeError(
        `event name ${name} must be one of ${Object.keys(this.listeners).join(', ')}`,
      );
    }
    this.listeners[name].add(listener);
    return () => this.listeners[name].delete(listener);
  }

  emit<Name extends keyof ClientEvents>(name: Name, event: ClientEvents[Name]): void {
    for (const listener of this.listeners[name]) {
      try {
        listener(event);
      } catch (error) {
        if (name !== 'error') {
          this.emit('error', error);
        }
      }
    }
  }
}
