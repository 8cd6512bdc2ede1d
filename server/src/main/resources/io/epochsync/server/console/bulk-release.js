// The dialog steps that release, across patients, the groups that need no confirmation.
import { html } from 'lit-html';
import { joinPath } from './admin-api.js';
import { showLoadedStep } from './dialog.js';
import { formatCount } from './format.js';
import { hasSameContent, listKeys, readAssessedReview } from './held-write.js';
import { createReleaseOptions, listRisks } from './review.js';
import { renderReview } from './review-view.js';
import { renderAlert } from './view.js';

/**
 * @typedef {import('./admin-api.js').AdminApi} AdminApi
 * @typedef {import('./dialog.js').Step} Step
 * @typedef {import('./held-write.js').AssessedReview} HeldReview
 * @typedef {import('./held-write.js').HeldWrite} HeldWrite
 * @typedef {import('./held-write.js').RecordCache} RecordCache
 */

const TITLE = 'Release for several patients';

/**
 * @param {AdminApi} api
 * @param {HeldWrite[]} writes
 * @param {() => unknown} onDecision
 */
export function openBulkRelease(api, writes, onDecision) {
  return showLoadedStep(TITLE, async () =>
    createStep(api, await readSafeGroups(api, writes), onDecision),
  );
}

/**
 * Returns one review of each group of `writes` whose release needs no confirmation.
 *
 * @param {AdminApi} api
 * @param {HeldWrite[]} writes
 */
async function readSafeGroups(api, writes) {
  /** @type {Map<string, HeldReview>} */
  const reviewsByGroup = new Map();
  for (const review of await readReviews(api, writes, new Map())) {
    if (review?.isDecidable && !review.overlapWarning && listRisks(review).length === 0) {
      reviewsByGroup.set(joinPath(review.patient, ...listKeys(review)), review);
    }
  }
  return [...reviewsByGroup.values()];
}

/**
 * @param {AdminApi} api
 * @param {HeldWrite[]} writes
 * @param {RecordCache} recordCache
 */
function readReviews(api, writes, recordCache) {
  return Promise.all(writes.map((write) => readAssessedReview(api, write, recordCache)));
}

/**
 * @param {AdminApi} api
 * @param {HeldReview[]} reviews
 * @param {() => unknown} onDecision
 * @returns {Step}
 */
function createStep(api, reviews, onDecision, notice = '') {
  if (reviews.length === 0) {
    return {
      title: TITLE,
      notice,
      content: html`<p>No write of this page can be released without its own review.</p>`,
    };
  }
  /** @type {RecordCache} */
  const recordCache = new Map();
  const findReplacement = async () => {
    const latest = await readReviews(api, reviews, recordCache);
    const unchanged = reviews.filter(
      (review, index) => latest[index] && hasSameContent(review, latest[index]),
    );
    return unchanged.length === reviews.length
      ? undefined
      : createStep(
          api,
          unchanged,
          onDecision,
          'Some groups have changed, and are left out. Nothing was released.',
        );
  };
  const run = async () =>
    (await findReplacement()) ?? releaseGroups(api, reviews).finally(onDecision);
  return {
    title: TITLE,
    notice,
    content: [
      html`<p class="hint">
        Groups that overwrite, remove or overlap are left out, as are those that you may not decide.
      </p>`,
      reviews.map(
        (review) =>
          html`<h2>Patient ${review.patient}</h2>
            ${renderReview(review, api)}`,
      ),
    ],
    actions: [
      { label: `Release ${formatCount(reviews.length, 'group')}`, className: 'primary', run },
    ],
    findReplacement,
  };
}

/**
 * @param {AdminApi} api
 * @param {HeldReview[]} reviews
 * @returns {Promise<Step>}
 */
async function releaseGroups(api, reviews) {
  const requests = reviews.map((review) => ({
    method: 'POST',
    path: `/v1/admin/${joinPath('patients', review.patient, 'held', 'release')}`,
    body: { keys: listKeys(review), ...createReleaseOptions(review) },
  }));
  const { responses } = /** @type {{responses: {status: number, body: {detail?: string}}[]}} */ (
    await api.sendChange('POST', 'batch', { requests })
  );
  const failures = responses.flatMap(({ status, body }, index) =>
    status === 200
      ? []
      : `Patient ${reviews[index]?.patient} was ${status === 503 ? 'not confirmed, and may have been released' : 'not released'}: ${body.detail}`,
  );
  const releasedCount = reviews.length - failures.length;
  return {
    title: TITLE,
    content: [
      renderAlert(
        'success',
        releasedCount > 0 ? `Released ${formatCount(releasedCount, 'group')}.` : '',
      ),
      failures.map((text) => renderAlert('error', text)),
    ],
  };
}
