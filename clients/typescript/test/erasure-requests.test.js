import assert from 'node:assert/strict';
import { it } from 'node:test';
import { LocalState } from '../dist/local/local-state.js';

const MUTATION = { key: 'k1', patient: 'p1', operations: [] };

function createState() {
  const policy = { getNowMillis: Date.now, maxOfflineDurationMillis: 1000 };
  return new LocalState(undefined, new Map(), policy, undefined);
}

it('requests an erasure for the purge of a patient or a record that has no copy', () => {
  const states = [createState(), createState()];

  states[0].replica.purgePatient('p1');
  states[1].replica.purgeRecord('p1', 'visit');

  assert.deepEqual(
    states.map(({ batch }) => batch.erasesData),
    [true, true],
  );
});

it('requests an erasure for a write that is deleted before its status call', () => {
  const { queue, writes, batch } = createState();
  queue.put(MUTATION);
  queue.remove(MUTATION);
  assert.equal(batch.erasesData, false);

  writes.markUnchecked(MUTATION);
  queue.remove(MUTATION);

  assert.equal(batch.erasesData, true);
});
