// The clients of releases 0.1.0 (commit 94f8136) and 0.2.0 (commit f4a7168) wrote stores-RELEASE/ through their
// public calls, from the pages of the fixture write-to-purged-data and scripted push results.
// indexeddb.json is Chromium's content. The clients of releases 0.3.0 (commit 9dab0d6d) and 0.4.0 (commit 865ba9d5)
// wrote the same data and one retained write through the fixture runner. The indexeddb.json of 0.3.0 has the committed rows.
import assert from 'node:assert/strict';

// Release 0.2.0 had already erased the text of the lost patient's held write.
const LOST_TEXT_BY_RELEASE = {
  '0.1.0': '"lost text"',
  '0.2.0': 'erased',
  '0.3.0': 'erased',
  '0.4.0': 'erased',
};

export const RELEASES = Object.keys(LOST_TEXT_BY_RELEASE);

export function getReleasedFile(release, name) {
  return new URL(`../stores-${release}/${name}`, import.meta.url);
}

export function assertContent(release, { patients, writes, cursor, mutations, histories, newKey }) {
  assert.deepEqual(patients, {
    p1: { chart: { pulse: '60', dose: '1.00' }, acknowledged: { note: '"acknowledged text"' } },
    p3: { admission: { note: '"admission text"' } },
  });
  assert.deepEqual(
    writes.map(({ summary }) => summary),
    [
      'held "held text"',
      'rejected "rejected text"',
      `held ${LOST_TEXT_BY_RELEASE[release]}`,
      'rejected "refused text"',
      'queued 1.00',
      'queued "admission text"',
    ],
  );
  assert.equal(cursor, 'n3');
  assert.ok(newKey > writes.at(-1).key, 'the new key is not above those of the store');
  // The new write is not among them, because the store remembers that its patient was purged.
  assert.deepEqual(
    mutations.map(({ key, patient, team, createPatient, operations }) => [
      key,
      patient,
      team,
      createPatient,
      operations,
    ]),
    [
      [
        writes[4].key,
        'p1',
        'north',
        undefined,
        [{ op: 'update', record: 'chart', set: { dose: 1 } }],
      ],
      [
        writes[5].key,
        'p3',
        'north',
        true,
        [{ op: 'create', record: 'admission', set: { note: 'admission text' } }],
      ],
    ],
  );
  assert.equal(mutations[0].baseVersion, 4);
  assert.equal(mutations[0].onConflict, 'hold');
  assert.deepEqual(histories[mutations[0].history], { team: 'north', cursor: 'n3' });
  assert.deepEqual(mutations[0].after, release >= '0.3.0' ? [] : undefined);
  assert.equal(mutations[1].baseVersion, 0);
}
