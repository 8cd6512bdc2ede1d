import assert from 'node:assert/strict';
import { it } from 'node:test';
import { ByteReader, ByteWriter } from '../dist/protocol/bytes.js';

it('reads the strings that it wrote, also when they collide in the name cache', () => {
  const distinctNames = Array.from({ length: 5000 }, (_, index) => index.toString(36));
  const specialNames = [
    '',
    'é',
    'Ã©',
    '\u0080',
    '\ufeffname',
    '🙂',
    '\0',
    'x'.repeat(48),
    'x'.repeat(49),
  ];
  const names = [...specialNames, ...specialNames, ...distinctNames, ...distinctNames];
  const writer = new ByteWriter();
  names.forEach((name) => writer.writeString(name));

  const reader = new ByteReader(writer.toBytes());
  assert.deepEqual(
    names.map(() => reader.readString()),
    names,
  );
});

it('reads the varints that it wrote, also above 32 bits', () => {
  for (const value of [0, 127, 128, 2 ** 31, 2 ** 32 + 5, Number.MAX_SAFE_INTEGER]) {
    assert.equal(new ByteReader(new ByteWriter().writeVarint(value).toBytes()).readVarint(), value);
  }
});
