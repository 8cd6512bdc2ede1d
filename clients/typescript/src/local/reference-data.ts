import { MalformedDataError } from '../errors.js';
import { JsonText, parseObject } from '../protocol/json-text.js';
import { decodeUtf8 } from '../protocol/utf8.js';
import type { Store, WriteBatch } from '../store/store.js';

const KEY_PREFIX = 'reference/';
const DOCUMENT_START = /^\{"version":([1-9]\d{0,15}),"content":/;

/** One version of a collection. */
export interface ReferenceData {
  readonly version: number;
  readonly content: JsonText;
}

/**
 * The stored collections. Methods change memory at once and add their writes to `batch`. The key
 * `reference/NAME` has the version in the metadata, and the server's response in the segments.
 */
export class ReferenceCollections {
  private readonly versionsByName: Map<string, number>;

  constructor(
    private readonly store: Store,
    private readonly batch: WriteBatch,
    metadata: ReadonlyMap<string, string>,
  ) {
    this.versionsByName = new Map(
      [...metadata]
        .filter(([key]) => key.startsWith(KEY_PREFIX))
        .map(([key, version]) => [key.slice(KEY_PREFIX.length), Number(version)]),
    );
  }

  /** Returns 0 if the collection is not stored. */
  getVersion(name: string): number {
    return this.versionsByName.get(name) ?? 0;
  }

  async readCollection(name: string): Promise<ReferenceData | undefined> {
    const [document] = this.versionsByName.has(name)
      ? await this.store.readSegments([KEY_PREFIX + name])
      : [];
    return (
      document && {
        version: this.getVersion(name),
        content: JsonText.wrapValidated(
          decodeUtf8(document).replace(DOCUMENT_START, '').slice(0, -1),
        ),
      }
    );
  }

  /** Stores `document` unless `version` is not above the stored one, and returns whether it does. */
  putCollection(name: string, version: number, document: Uint8Array): boolean {
    if (version <= this.getVersion(name)) {
      return false;
    }
    this.versionsByName.set(name, version);
    this.batch.metadata.set(KEY_PREFIX + name, String(version));
    this.batch.segments.set(KEY_PREFIX + name, document);
    return true;
  }

  removeAll(): void {
    for (const name of this.versionsByName.keys()) {
      this.batch.metadata.set(KEY_PREFIX + name, null);
      this.batch.segments.set(KEY_PREFIX + name, null);
    }
    this.versionsByName.clear();
  }
}

/** Returns the version of a response, after checking that it is a whole document. */
export function parseReferenceVersion(document: Uint8Array): number {
  const text = decodeUtf8(document);
  const version = DOCUMENT_START.exec(text)?.[1];
  if (version === undefined || !text.endsWith('}') || Object.keys(parseObject(text)).length !== 2) {
    throw new MalformedDataError(
      `the collection of ${document.length} bytes is not a document with a version and content`,
    );
  }
  return Number(version);
}
