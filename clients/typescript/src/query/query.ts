import { isPlainObject } from '../protocol/json-text.js';
import { checkIdentifier } from '../protocol/limits.js';
import { checkNoMembers } from '../protocol/mutation.js';
import { encodeKey, isIndexValue, KEY_END } from './index-values.js';
import type { IndexValue } from './index-values.js';

const MAX_INDEX_COUNT = 16;
const MAX_FIELDS_PER_INDEX = 4;
export const MAX_ROWS_PER_QUERY = 10_000;

/** An index has one entry for each record whose ID starts with `recordPrefix`, ordered by `fields`. */
export interface IndexDefinition {
  readonly recordPrefix: string;
  readonly fields: readonly string[];
}

export type IndexDefinitions = Readonly<Record<string, IndexDefinition>>;

export interface Query {
  /** A name in the option `indexes`. */
  readonly index: string;
  /** The values of the leading fields. */
  readonly equals?: readonly IndexValue[] | undefined;
  /** The inclusive lower bound of the next field. */
  readonly from?: IndexValue | undefined;
  /** The exclusive upper bound of that field. */
  readonly to?: IndexValue | undefined;
  /** Only these patients are read, so the query does not wait for a scan of the others. */
  readonly patients?: readonly string[] | undefined;
  /** At most 10,000. Without it, a query that matches more rows throws a `QueryError`. */
  readonly limit?: number | undefined;
}

export interface QueryRow {
  readonly patient: string;
  readonly record: string;
  /** One for each field of the index. */
  readonly values: readonly IndexValue[];
}

export interface ValidQuery {
  readonly index: string;
  /** The range of the keys that match, which excludes `endKey`. */
  readonly startKey: string;
  readonly endKey: string;
  readonly patients: ReadonlySet<string> | undefined;
  readonly limit: number | undefined;
}

/** Validates and copies `indexes`. Throws a `TypeError` that names the invalid member. */
export function validateIndexes(indexes: IndexDefinitions): IndexDefinitions {
  if (!isPlainObject(indexes) || Object.keys(indexes).length > MAX_INDEX_COUNT) {
    throw new TypeError(`indexes must be an object with at most ${MAX_INDEX_COUNT} members`);
  }
  return Object.fromEntries(
    Object.entries(indexes).map(([name, index]) => [name, validateIndex(`indexes.${name}`, index)]),
  );
}

function validateIndex(parameter: string, index: unknown): IndexDefinition {
  if (!isPlainObject(index)) {
    throw new TypeError(`${parameter} must be an object with recordPrefix and fields`);
  }
  const { recordPrefix, fields, ...unknownMembers } = index;
  checkNoMembers(parameter, unknownMembers);
  if (typeof recordPrefix !== 'string') {
    throw new TypeError(`${parameter}.recordPrefix must be a string`);
  }
  const names = copyArray(fields, (field) => typeof field === 'string');
  if (!names?.length || names.length > MAX_FIELDS_PER_INDEX || new Set(names).size < names.length) {
    throw new TypeError(
      `${parameter}.fields must be an array of 1 to ${MAX_FIELDS_PER_INDEX} distinct field names`,
    );
  }
  return { recordPrefix, fields: names };
}

/** Validates and copies `query`. Throws a `TypeError` that names the invalid member, but no value. */
export function validateQuery(query: Query, indexes: IndexDefinitions): ValidQuery {
  if (!isPlainObject(query)) {
    throw new TypeError('query must be an object');
  }
  const { index, equals = [], from, to, patients, limit, ...unknownMembers } = query as Query;
  checkNoMembers('query', unknownMembers);
  const definition =
    typeof index === 'string' && Object.hasOwn(indexes, index) ? indexes[index] : undefined;
  if (!definition) {
    throw new TypeError(
      `index is ${JSON.stringify(index)}, expected one of the option indexes: [${Object.keys(indexes).join(', ')}]`,
    );
  }
  const values = copyArray(equals, isIndexValue);
  const bounds = [from, to].filter((bound) => bound !== undefined);
  if (!values || !bounds.every(isIndexValue)) {
    throw new TypeError(
      'from, to and each element of the array equals must be null, a boolean, a number or a string',
    );
  }
  const fieldCount = values.length + Math.min(1, bounds.length);
  if (fieldCount > definition.fields.length) {
    throw new TypeError(
      `equals, from and to use ${fieldCount} fields, but index ${index} has ${definition.fields.length}`,
    );
  }
  if (
    limit !== undefined &&
    !(Number.isInteger(limit) && limit >= 1 && limit <= MAX_ROWS_PER_QUERY)
  ) {
    throw new TypeError(`limit is ${limit}, expected an integer from 1 to ${MAX_ROWS_PER_QUERY}`);
  }
  if (patients !== undefined && !Array.isArray(patients)) {
    throw new TypeError('patients must be an array of patient IDs');
  }
  const patientSet = patients && new Set<string>(patients);
  patientSet?.forEach((patient) => checkIdentifier('patient', patient));
  return {
    index,
    startKey: encodeKey(from === undefined ? values : [...values, from]),
    endKey: to === undefined ? encodeKey(values) + KEY_END : encodeKey([...values, to]),
    patients: patientSet,
    limit,
  };
}

/** Returns undefined unless `value` is an array of such elements. */
function copyArray<T>(
  value: unknown,
  isElement: (element: unknown) => element is T,
): T[] | undefined {
  const elements = Array.isArray(value) ? Array.from<unknown>(value) : undefined;
  return elements?.every(isElement) ? elements : undefined;
}
