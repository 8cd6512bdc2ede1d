import type { JsonText } from '../protocol/json-text.js';

/** A field's value in an index. A missing field, an array and an object count as null. */
export type IndexValue = null | boolean | number | string;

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

/** Compares the leading elements of `values` with all of `bound`. */
export function compareToBound(
  values: readonly IndexValue[],
  bound: readonly IndexValue[],
): number {
  for (let index = 0; index < bound.length; index++) {
    const order = compareValues(values[index] ?? null, bound[index] ?? null);
    if (order !== 0) {
      return order;
    }
  }
  return 0;
}

/** The order is null, false, true, numbers, and strings by code point. */
export function compareValues(left: IndexValue, right: IndexValue): number {
  if (left === right) {
    return 0;
  }
  if (typeof left === 'string' && typeof right === 'string') {
    return compareCodePoints(left, right);
  }
  return getTypeRank(left) - getTypeRank(right) || Number(left) - Number(right);
}

function getTypeRank(value: IndexValue): number {
  return value === null ? 0 : typeof value === 'boolean' ? 1 : typeof value === 'number' ? 2 : 3;
}

function compareCodePoints(left: string, right: string): number {
  const length = Math.min(left.length, right.length);
  for (let index = 0; index < length; index++) {
    const leftUnit = left.charCodeAt(index);
    const rightUnit = right.charCodeAt(index);
    if (leftUnit !== rightUnit) {
      return getUnitRank(leftUnit) - getUnitRank(rightUnit);
    }
  }
  return left.length - right.length;
}

/** A surrogate belongs to a code point above all others. */
function getUnitRank(unit: number): number {
  return unit >= 0xd800 && unit <= 0xdfff ? unit + 0x10000 : unit;
}
