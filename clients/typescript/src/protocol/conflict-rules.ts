import { listFields, listRecords } from './form.js';
import type { Dependency } from './form.js';
import { isPlainObject } from './json-text.js';
import { checkNoMembers } from './mutation.js';
import type { Operation } from './operations.js';

/**
 * An application's conflict policies. Each names records by a prefix of their IDs. All other fields
 * conflict if a colleague has changed that field.
 */
export interface ConflictRules {
  /** The records in which any unseen change is a conflict. */
  readonly wholeRecords?: readonly string[];
  /** By record, the fields that the write which reaches the server last sets without a conflict. */
  readonly overwriteFields?: Readonly<Record<string, readonly string[]>>;
}

/** Validates and copies `rules`. Throws a `TypeError` that names the invalid member. */
export function validateConflictRules(rules: ConflictRules): ConflictRules {
  if (!isPlainObject(rules)) {
    throw new TypeError('conflictRules must be an object');
  }
  const { wholeRecords = [], overwriteFields = {}, ...unknownMembers } = rules as ConflictRules;
  checkNoMembers('conflictRules', unknownMembers);
  if (!isStringArray(wholeRecords)) {
    throw new TypeError('conflictRules.wholeRecords must be an array of record ID prefixes');
  }
  if (!isPlainObject(overwriteFields) || !Object.values(overwriteFields).every(isStringArray)) {
    throw new TypeError(
      'conflictRules.overwriteFields must map record ID prefixes to arrays of field names',
    );
  }
  return JSON.parse(JSON.stringify({ wholeRecords, overwriteFields })) as ConflictRules;
}

export function isWholeRecord({ wholeRecords = [] }: ConflictRules, record: string): boolean {
  return wholeRecords.some((prefix) => record.startsWith(prefix));
}

/** Returns the fields and the records of `operations` that `rules` name. */
export function selectPolicies(
  rules: ConflictRules,
  operations: readonly Operation[],
): { overwriteFields: Dependency['fields']; wholeRecords: string[] } {
  const overwriteFields = Object.entries(rules.overwriteFields ?? {}).flatMap(([prefix, fields]) =>
    operations
      .filter(({ record }) => record.startsWith(prefix))
      .flatMap((operation) =>
        listFields(operation)
          .filter((field) => fields.includes(field))
          .map((field) => [operation.record, field] as const),
      ),
  );
  const wholeRecords = rules.wholeRecords?.length
    ? listRecords(operations).filter((record) => isWholeRecord(rules, record))
    : [];
  return { overwriteFields, wholeRecords };
}

function isStringArray(value: unknown): boolean {
  return Array.isArray(value) && value.every((element) => typeof element === 'string');
}
