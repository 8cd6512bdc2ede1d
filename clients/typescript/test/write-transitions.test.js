// Checks each event in each state against the table that both clients share.
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { applyWriteEvent, getWriteState, permitsDeletion } from '../dist/local/write-state.js';
import { readFixture } from './support/files.js';

const { events, transitions } = readFixture('transitions/writes.json');
const RESULTS = {
  applied: { status: 'applied', version: 4 },
  held: { status: 'held', reason: 'conflict' },
  discarded: { status: 'rejected', reason: 'discarded' },
  rejected: { status: 'rejected', reason: 'invalid' },
  retry: { status: 'retry', reason: 'unavailable' },
};

function createMutation(state) {
  return {
    key: 'key',
    patient: 'p1',
    operations: ['chart', 'visit'].map((record) => ({ op: 'create', record })),
    after: [],
    result: RESULTS[state === 'retained' ? 'applied' : state],
    retainedAtMillis: state === 'retained' ? 1 : undefined,
    replacedKey: state === 'replacing' ? 'held-key' : undefined,
  };
}

/** Returns undefined if `eventName` changes nothing. */
function describeOutcome(mutation, eventName) {
  const [type, argument] = eventName.split(':');
  if (type === 'delete') {
    return permitsDeletion(mutation, argument) ? 'deleted' : undefined;
  }
  const next = applyWriteEvent(mutation, {
    type,
    result: RESULTS[argument],
    isRefused: argument === 'refused',
    startMillis: 2,
    isPurged: (record) => argument === 'all' || argument === record,
  });
  const text = [' without text', ' with less text', ''][next.operations.length];
  return next === mutation
    ? undefined
    : `${getWriteState(next)}${text}${next.needsReview ? ' for review' : ''}`;
}

for (const [state, expected] of Object.entries(transitions)) {
  it(`follows the table in the state ${state}`, () => {
    const mutation = createMutation(state);
    assert.equal(getWriteState(mutation), state);

    const outcomes = events.map((event) => [event, describeOutcome(mutation, event)]);

    assert.deepEqual(Object.fromEntries(outcomes.filter(([, outcome]) => outcome)), expected);
  });
}
