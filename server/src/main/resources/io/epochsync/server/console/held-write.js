// The held writes of one patient, as the API returns them.
import { hasStatus, joinPath } from './admin-api.js';
import { MAX_LISTING_LIMIT, readListing } from './listing.js';

/**
 * @typedef {Record<string, unknown>} Fields
 * @typedef {{op: 'create' | 'update' | 'delete', record: string, set?: Fields, unset?: string[]}} Operation
 * @typedef {{key: string, user: string, device: string, reason: string, heldAt: string}} Origin
 * @typedef {Origin & {patient: string, status: 'held' | 'discarded', admissionTeam?: string}} HeldWrite
 * @typedef {{record: string, field?: string, version: number, user?: string, changedAt?: string,
 *   rule?: string, check?: string}} Conflict
 * @typedef {Origin & {operations: Operation[], missingDependencies: string[],
 *   action: 'release' | 'copy', conflicts: Conflict[],
 *   overwrites: {record: string, field?: string}[]}} GroupWrite
 * @typedef {{record: string, current: Fields | null, result: Fields | null, isDeleted?: boolean}} RecordPreview
 * @typedef {HeldWrite & {operations: Operation[], version: number, history: string, group: GroupWrite[],
 *   records: RecordPreview[], discardedBy?: string, discardedAt?: string, isCopied?: boolean}} HeldReview
 * @typedef {HeldReview & {overlapWarning: string, isDecidable: boolean}} AssessedReview
 * @typedef {Map<string, string[]>} RecordCache the records of held writes, by patient and key
 * @typedef {{at: string, actor: string, action: string, key: string | null}} AuditEvent
 * @typedef {import('./admin-api.js').AdminApi} AdminApi
 */

const OVERLAP_SEARCH_LIMIT = 50;

/**
 * Returns undefined if the write was released or purged.
 *
 * @param {AdminApi} api
 * @param {HeldWrite} write
 */
async function readReview(api, { patient, key }) {
  try {
    return parseReview(await api.getText(joinPath('patients', patient, 'held', key)));
  } catch (error) {
    if (hasStatus(error, 404)) {
      return undefined;
    }
    throw error;
  }
}

/**
 * As `readReview`, with what a decision depends on besides the group.
 *
 * @param {AdminApi} api
 * @param {HeldWrite} write
 * @param {RecordCache} recordCache
 * @returns {Promise<AssessedReview | undefined>}
 */
export async function readAssessedReview(api, write, recordCache) {
  const review = await readReview(api, write);
  const isHeld = review?.status === 'held';
  return (
    review && {
      ...review,
      overlapWarning: isHeld ? await findOverlapWarning(api, review, recordCache) : '',
      isDecidable: isHeld && (await canDecideFor(api, review.patient)),
    }
  );
}

/**
 * A token that reads all teams can still be limited to deciding for some.
 *
 * @param {AdminApi} api
 * @param {string} patient one that has a held write
 */
async function canDecideFor(api, patient) {
  if (api.hasScope('admin:write') || api.findReviewTeams()) {
    return true;
  }
  const pages = await Promise.all(
    api.getReviewTeams().map((team) =>
      readListing(api, 'held', { team, patient, limit: 1 }).catch(
        (/** @type {unknown} */ error) => {
          if (!hasStatus(error, 404)) {
            throw error;
          }
        },
      ),
    ),
  );
  return pages.some((page) => page?.items.length);
}

/**
 * Returns the audit event of the last decision on `write`, if the trail is available and has one.
 *
 * @param {AdminApi} api
 * @param {HeldWrite} write
 */
export async function findLastDecision(api, { patient, key }) {
  const query = { patient, limit: MAX_LISTING_LIMIT };
  const page = await readListing(api, 'audit', query, 'events').catch(() => undefined);
  return /** @type {AuditEvent[] | undefined} */ (page?.items)?.findLast(
    (event) => event.key === key,
  );
}

/**
 * Returns a warning if a held write outside the group of `review` may write to its records. Saves
 * that state neither a base nor a dependency are in separate groups, also if one corrects another.
 *
 * @param {AdminApi} api
 * @param {HeldReview} review
 * @param {RecordCache} recordCache
 */
async function findOverlapWarning(api, review, recordCache) {
  const groupKeys = new Set(listKeys(review));
  const query = {
    patient: review.patient,
    limit: Math.min(groupKeys.size + OVERLAP_SEARCH_LIMIT + 1, MAX_LISTING_LIMIT),
  };
  const { items } = await readListing(api, 'held', query);
  const others = /** @type {HeldWrite[]} */ (items).filter(({ key }) => !groupKeys.has(key));
  if (others.length > OVERLAP_SEARCH_LIMIT || items.length === query.limit) {
    return 'This patient has many other held writes, which may change the same records.';
  }
  const records = new Set(review.records.map(({ record }) => record));
  const otherRecords = await Promise.all(
    others.map(async (write) => {
      const id = joinPath(write.patient, write.key);
      const written =
        recordCache.get(id) ??
        (await readReview(api, write))?.operations.map(({ record }) => record) ??
        [];
      recordCache.set(id, written);
      return written;
    }),
  );
  const keys = others.flatMap(({ key }, index) =>
    otherRecords[index]?.some((record) => records.has(record)) ? key : [],
  );
  return keys.length > 0
    ? `Other held writes change the same records, so this result may not be the final one: ${keys.join(', ')}. Decide on the oldest first.`
    : '';
}

/** @param {HeldReview} review */
export function listKeys({ group }) {
  return group.map(({ key }) => key);
}

/**
 * Compares all but the version numbers, which also change with writes to other records.
 *
 * @param {HeldReview} left
 * @param {HeldReview} right
 */
export function hasSameContent(left, right) {
  const encodeContent = (/** @type {HeldReview} */ review) =>
    JSON.stringify({
      ...review,
      version: undefined,
      history: undefined,
      group: review.group.map((write) => ({
        ...write,
        conflicts: write.conflicts.map((conflict) => ({ ...conflict, version: undefined })),
      })),
    });
  return encodeContent(left) === encodeContent(right);
}

/**
 * Parses `text` so that `JSON.stringify` gives each number its original digits, such as `1.50`.
 *
 * @param {string} text
 */
function parseReview(text) {
  const { rawJSON } = /** @type {{rawJSON?: (source: string) => unknown}} */ (JSON);
  if (!rawJSON) {
    throw new Error('This browser lacks JSON.rawJSON, so it cannot show exact numbers. Update it.');
  }
  /** @type {(name: string, value: unknown, context?: {source: string}) => unknown} */
  const keepDigits = (_, value, context) =>
    typeof value === 'number' && context && context.source !== String(value)
      ? rawJSON(context.source)
      : value;
  /** @type {unknown} */
  const review = JSON.parse(text, keepDigits);
  return /** @type {HeldReview} */ (review);
}
