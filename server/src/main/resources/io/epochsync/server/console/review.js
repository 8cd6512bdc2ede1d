import { joinPath, ProblemError } from './admin-api.js';
import { showLoadedStep } from './dialog.js';
import { formatCount, formatTime } from './format.js';
import { findLastDecision, hasSameContent, listKeys, readAssessedReview } from './held-write.js';
import { readListing } from './listing.js';
import { renderReview } from './review-view.js';
import { createReferenceField, renderAlert } from './view.js';

/**
 * @typedef {import('./dialog.js').Step} Step
 * @typedef {import('./dialog.js').Action} Action
 * @typedef {import('./held-write.js').HeldWrite} HeldWrite
 * @typedef {import('./held-write.js').AssessedReview} HeldReview
 * @typedef {{version: number, duplicate?: boolean}} Result
 */

/** @type {Record<string, string>} */
const DECISION_VERBS = {
  held_write_released: 'released',
  discarded_write_purged: 'purged',
};

const COPY_REMAINS_TEXT = 'The copy stays in the chart until its records are purged.';

/**
 * The dialog steps in which an operator decides on the group of one held write, or reads and purges
 * a discarded one. A decision names all keys that its step shows, and the version that it shows.
 */
export class Review {
  /** @type {import('./held-write.js').RecordCache} */
  #recordCache = new Map();
  #api;
  #write;
  #title;
  #onDecision;

  /**
   * @param {import('./admin-api.js').AdminApi} api
   * @param {HeldWrite} write
   * @param {() => unknown} onDecision
   */
  constructor(api, write, onDecision) {
    this.#api = api;
    this.#write = write;
    this.#title = `Review for patient ${write.patient}`;
    this.#onDecision = onDecision;
  }

  open() {
    return showLoadedStep(this.#title, () => this.#loadFirstStep());
  }

  #readReview() {
    return readAssessedReview(this.#api, this.#write, this.#recordCache);
  }

  async #loadFirstStep() {
    const review = await this.#readReview();
    if (!review) {
      return this.#createDecidedStep();
    }
    const isNewlyDiscarded = review.status !== this.#write.status;
    return this.#createDecisionStep(review, isNewlyDiscarded ? this.#describeDiscard(review) : '');
  }

  /**
   * Returns a step that shows `review` until the server has other values, so that purged text does
   * not stay on the page.
   *
   * @param {HeldReview} review
   * @param {string} notice
   * @param {Action[]} actions
   * @returns {Step}
   */
  #createStep(review, notice, actions) {
    const findReplacement = async () => this.#findChangeStep(review, await this.#readReview());
    return {
      title: this.#title,
      notice,
      content: renderReview(review, this.#api),
      actions,
      findReplacement,
    };
  }

  /**
   * Returns a step that says what has changed since `shown` was read, if anything has. The decision
   * buttons return only after the operator has acknowledged that.
   *
   * @param {HeldReview} shown
   * @param {HeldReview | undefined} latest
   * @returns {Promise<Step | undefined>}
   */
  async #findChangeStep(shown, latest, prefix = '') {
    if (!latest) {
      return this.#createDecidedStep();
    }
    return hasSameContent(shown, latest)
      ? undefined
      : this.#createStep(latest, prefix + this.#describeChange(shown, latest), [
          { label: 'Continue', run: () => this.#createDecisionStep(latest) },
        ]);
  }

  /**
   * @param {HeldReview} shown
   * @param {HeldReview} latest
   */
  #describeChange(shown, latest) {
    if (latest.status !== shown.status) {
      return this.#describeDiscard(latest);
    }
    const [shownKeys, latestKeys] = [new Set(listKeys(shown)), new Set(listKeys(latest))];
    if ([...shownKeys].some((key) => !latestKeys.has(key))) {
      return 'A colleague has discarded or purged a write of this group.';
    }
    if (latestKeys.size > shownKeys.size) {
      return 'A further write of this group has arrived.';
    }
    if (latest.isDecidable !== shown.isDecidable) {
      return "The patient's teams have changed.";
    }
    if (latest.overlapWarning !== shown.overlapWarning) {
      return latest.overlapWarning || 'No other held write changes these records any longer.';
    }
    return 'The records have changed during the review.';
  }

  /** @param {HeldReview} review a discarded write */
  #describeDiscard({ discardedBy = '', discardedAt, isCopied }) {
    return this.#describeDecision(discardedBy, isCopied ? 'copied' : 'discarded', discardedAt);
  }

  /**
   * @param {string} actor
   * @param {string} verb
   * @param {string | undefined} time
   */
  #describeDecision(actor, verb, time) {
    const subject =
      actor === this.#api.getUser() ? 'You have already' : `A colleague decided first: ${actor}`;
    return `${subject} ${verb} this write, ${formatTime(time)}.`;
  }

  /**
   * Returns the step for a write that the server no longer shows as a held or discarded one. A
   * team's reviewer gets the same response after the patient has moved to another team.
   *
   * @returns {Promise<Step>}
   */
  async #createDecidedStep(isKnownDecided = false) {
    const absenceText =
      isKnownDecided || !this.#api.findReviewTeams()
        ? 'This write is no longer stored for review: it was released, or its data was purged.'
        : "This write has left your teams' queues. If its patient has moved to another team, it may still be held there. Otherwise a decision or a purge has removed it.";
    const event = await findLastDecision(this.#api, this.#write);
    const verb = DECISION_VERBS[event?.action ?? ''];
    const notice =
      event && verb ? this.#describeDecision(event.actor, verb, event.at) : absenceText;
    return { title: this.#title, notice, content: '' };
  }

  /**
   * @param {HeldReview} review
   * @returns {Step}
   */
  #createDecisionStep(review, notice = '') {
    if (review.status === 'discarded') {
      const run = () => this.#createPurgeStep(review);
      const actions = this.#api.hasScope('admin:purge')
        ? [{ label: 'Purge', className: 'danger', run }]
        : [];
      return this.#createStep(review, notice, actions);
    }
    if (!review.isDecidable) {
      const text =
        'A decision needs the scope admin:write or review:TEAM for a team of this patient.';
      return this.#createStep(review, text, []);
    }
    const { group } = review;
    const quantity = group.length === 1 ? '' : ` all ${group.length}`;
    const discard = this.#createConfirmedAction(
      review,
      `Discard${quantity}`,
      'A discard cannot be undone. The chart stays as it is, and the text stays readable under Discarded.',
      () => this.#discardGroup(review),
    );
    const verb = needsCopy(review) ? 'Copy' : 'Release';
    const label = `${verb}${quantity} ${hasConflicts(review) ? 'and overwrite' : 'to the chart'}`;
    const sendRelease = () => this.#releaseGroup(review);
    const risks = [...listRisks(review), review.overlapWarning].join(' ').trim();
    const release = risks
      ? this.#createConfirmedAction(review, label, risks, sendRelease)
      : { label, className: 'primary', run: () => this.#runDecision(review, sendRelease) };
    return this.#createStep(review, notice || review.overlapWarning, [discard, release]);
  }

  /**
   * Returns an action that shows `warning`, and calls `sendDecision` only after a confirmation.
   *
   * @param {HeldReview} review
   * @param {string} label
   * @param {string} warning
   * @param {() => Promise<Step>} sendDecision
   * @returns {Action}
   */
  #createConfirmedAction(review, label, warning, sendDecision) {
    const actions = [
      { label: 'Back', run: () => this.#createDecisionStep(review) },
      {
        label: `Yes, ${label.toLowerCase()}`,
        className: 'danger',
        run: () => this.#runDecision(review, sendDecision),
      },
    ];
    return { label, className: 'danger', run: () => this.#createStep(review, warning, actions) };
  }

  /**
   * @param {HeldReview} review a discarded write
   * @returns {Step}
   */
  #createPurgeStep(review) {
    const field = createReferenceField();
    const run = () => this.#runDecision(review, () => this.#purgeWrite(review, field.getValue()));
    const step = this.#createStep(
      review,
      review.isCopied
        ? `A purge erases only this original, and cannot be undone. ${COPY_REMAINS_TEXT}`
        : "A purge erases this text from the server and from its author's tablet. It cannot be undone.",
      [{ label: 'Purge permanently', className: 'danger', run }],
    );
    return { ...step, content: [field.content, step.content] };
  }

  /**
   * Calls `sendDecision` unless `review` is outdated. The server refuses an outdated release, but
   * not a discard of a part of a group.
   *
   * @param {HeldReview} review
   * @param {() => Promise<Step>} sendDecision
   * @returns {Promise<Step>}
   */
  async #runDecision(review, sendDecision) {
    const prefix = 'Your decision was not applied. ';
    try {
      const changeStep = await this.#findChangeStep(review, await this.#readReview(), prefix);
      return changeStep ?? (await sendDecision());
    } catch (error) {
      if (!(error instanceof ProblemError && [404, 409].includes(error.status))) {
        throw error;
      }
      const latest = await this.#readReview();
      return (
        (await this.#findChangeStep(review, latest, prefix)) ??
        this.#createDecisionStep(latest ?? review, `${prefix}The server answered ${error.message}.`)
      );
    } finally {
      this.#onDecision();
    }
  }

  /**
   * @param {'release' | 'copy' | 'discard'} decision
   * @param {HeldReview} review
   */
  async #sendGroupDecision(decision, review, options = {}) {
    const path = joinPath('patients', review.patient, 'held', decision);
    const body = { keys: listKeys(review), ...options };
    return /** @type {{results: Result[]}} */ (await this.#api.sendChange('POST', path, body));
  }

  /** @param {HeldReview} review */
  async #releaseGroup(review) {
    const { results } = await this.#sendGroupDecision(
      needsCopy(review) ? 'copy' : 'release',
      review,
      createReleaseOptions(review),
    );
    if (results.some(({ duplicate }) => duplicate)) {
      return this.#createDecidedStep(true);
    }
    const [first, last] = [results[0]?.version, results.at(-1)?.version];
    return this.#createOutcomeStep(
      `Applied as ${first === last ? `version ${first}` : `versions ${first} to ${last}`}.`,
    );
  }

  /** @param {HeldReview} review */
  async #discardGroup(review) {
    await this.#sendGroupDecision('discard', review);
    // The response is the same if another request has discarded the writes first.
    const latest = await this.#readReview().catch(() => undefined);
    return latest && latest.discardedBy !== this.#api.getUser()
      ? this.#createDecisionStep(latest, this.#describeDiscard(latest))
      : this.#createOutcomeStep('Discarded. The chart is unchanged.');
  }

  /**
   * @param {HeldReview} review a discarded write
   * @param {string | undefined} reference
   * @returns {Promise<Step>}
   */
  async #purgeWrite({ patient, key, isCopied }, reference) {
    const body = { scope: 'write', patient, key, reference };
    const { changed } = /** @type {{changed: boolean}} */ (
      await this.#api.sendChange('POST', 'purges', body)
    );
    const text = isCopied
      ? `Purged the original. ${COPY_REMAINS_TEXT}`
      : 'Purged. No node serves the text, and the next sweep erases it from their disks.';
    return changed
      ? { title: this.#title, content: renderAlert('success', text) }
      : this.#createDecidedStep(true);
  }

  /**
   * Returns a step that reports a decision, and offers the patient's oldest remaining held write.
   *
   * @param {string} text
   * @returns {Promise<Step>}
   */
  async #createOutcomeStep(text) {
    const step = { title: this.#title, content: renderAlert('success', text) };
    const query = { patient: this.#write.patient, limit: 1 };
    const page = await readListing(this.#api, 'held', query).catch(() => undefined);
    const next = /** @type {HeldWrite | undefined} */ (page?.items[0]);
    if (!next) {
      return step;
    }
    const run = () => new Review(this.#api, next, this.#onDecision).#loadFirstStep();
    return {
      ...step,
      notice: 'This patient has a further held write.',
      closeLabel: 'Close',
      actions: [{ label: 'Review the next', className: 'primary', run }],
    };
  }
}

/**
 * Returns the members of a release that confirm what `review` shows.
 *
 * @param {HeldReview} review
 */
export function createReleaseOptions(review) {
  return {
    version: review.version,
    history: review.history,
    onConflict: hasConflicts(review) ? 'overwrite' : undefined,
  };
}

/** @param {HeldReview} review */
function needsCopy({ group }) {
  return group.some(({ action }) => action === 'copy');
}

/** @param {HeldReview} review */
function hasConflicts({ group }) {
  return group.some(({ conflicts }) => conflicts.length > 0);
}

/**
 * Returns a sentence for each effect of a release that needs a confirmation.
 *
 * @param {HeldReview} review
 */
export function listRisks(review) {
  const risks = review.records.flatMap(({ record, current, result, isDeleted }) => {
    if (isDeleted && result) {
      return `This undoes the deletion of record ${record}.`;
    }
    if (current && !result) {
      return `This deletes record ${record}.`;
    }
    const removed = Object.keys(current ?? {}).filter((name) => !Object.hasOwn(result ?? {}, name));
    return removed.length > 0
      ? `This removes ${formatCount(removed.length, 'field')} from record ${record}.`
      : [];
  });
  const overwritten = review.group.flatMap(({ overwrites }) =>
    overwrites.map(({ record, field }) => `${field ?? 'fields'} of record ${record}`),
  );
  if (overwritten.length > 0) {
    risks.unshift(
      `This replaces values that the author had not seen: ${[...new Set(overwritten)].join(', ')}.`,
    );
  }
  const conflicts = review.group.flatMap((write) => write.conflicts);
  if (conflicts.some(({ rule }) => !rule)) {
    risks.unshift(
      'This overwrites each change marked as a conflict, which the author had not seen.',
    );
  }
  const rules = new Set(conflicts.flatMap(({ rule }) => rule ?? []));
  if (rules.size > 0) {
    risks.unshift(
      `This overrides ${formatCount(rules.size, 'write rule')}: ${[...rules].join(', ')}.`,
    );
  }
  if (needsCopy(review)) {
    risks.push(
      'A copy is entered under your name. Check that the chart lacks it, and that the result is right without anything that it was built on.',
    );
  }
  return risks;
}
