import type { JsonText } from '../protocol/json-text.js';

/** A field's value in an index. A missing field, an array and an object count as null. */
export type IndexValue = null | boolean | number | string;

/** It follows the first character of every encoded value. */
export const KEY_END = '5';

/** The code units that `encodeUnit` replaces. */
const SPECIAL_UNITS = /[^\x02-\ud7ff]/g; // eslint-disable-line no-control-regex

const numberView = new DataView(new ArrayBuffer(8));

export function toIndexValue(json: JsonText | undefined): IndexValue {
  const first = json?.text[0];
  return !json || first === '[' || first === '{' ? null : (json.toValue() as IndexValue);
}

export function isIndexValue(value: unknown): value is IndexValue {
  return (
    value === null ||
    typeof value === 'boolean' ||
    typeof value === 'string' ||
    (typeof value === 'number' && !Number.isNaN(value))
  );
}

/**
 * Returns a string that `<` orders as the lists of values: null, false, true, numbers, and strings by
 * code point. The key of a list starts with that of each of its prefixes.
 */
export function encodeKey(values: readonly IndexValue[]): string {
  return values.map(encodeValue).join('');
}

function encodeValue(value: IndexValue): string {
  if (typeof value === 'string') {
    return `4${value.replace(SPECIAL_UNITS, encodeUnit)}\0`;
  }
  if (typeof value !== 'number') {
    return value === null ? '0' : value ? '2' : '1';
  }
  // The sum has no negative zero. The bits of a negative double descend as it ascends.
  numberView.setFloat64(0, value + 0);
  const bytes = Array.from(new Uint8Array(numberView.buffer), (byte, index) =>
    value < 0 ? byte ^ 0xff : index === 0 ? byte ^ 0x80 : byte,
  );
  return `3${String.fromCharCode(...bytes)}`;
}

/** Avoids the terminator, and moves the surrogates above all other code units. */
function encodeUnit(character: string): string {
  const unit = character.charCodeAt(0);
  return unit < 2
    ? String.fromCharCode(1, unit + 1)
    : String.fromCharCode(unit < 0xe000 ? unit + 0x2000 : unit - 0x800);
}
