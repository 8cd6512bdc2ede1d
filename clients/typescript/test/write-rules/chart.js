// The checks of a patient's chart. They compare each outcome with what its author's screen showed,
// and use no version, history or dependency that a client sends. Every written value is unique.
import { isDeepStrictEqual } from 'node:util';
import { listViolatedChecks } from './policy.js';

/**
 * @typedef {Record<string, Record<string, string>>} Records
 * @typedef {{op: string, record: string, set?: Record<string, string>, unset?: string[]}} Operation
 *
 * @typedef {object} Write
 * @property {string} name
 * @property {string} [role] its author's
 * @property {Operation[]} operations
 * @property {boolean} overwrites whether the author asked to replace unseen values
 * @property {Records} screen the form when it was saved
 * @property {Write[]} seenWrites those with a value in the form when it was opened, and the tablet's
 *   saves since then. A write that deletes or unsets also has a note, so that it has a value.
 * @property {Write[]} queuedWrites the tablet's queue when the form was opened
 * @property {boolean} isBaseSuspect whether the form's copy could be from a history that is restored away
 * @property {string} [outcome] `applied`, `held` or `discarded` while the server has the write
 *
 * @typedef {object} Approval what a reviewer saw and confirmed for one write
 * @property {{record: string, field?: string, check?: string}[]} conflicts
 * @property {string[]} values
 * @property {boolean} isCopy
 */

export const FIELDS = ['drug', 'dose', 'unit'];

/** @param {Records} records */
export function listValues(records) {
  return Object.values(records).flatMap(Object.values);
}

/** @param {Operation[]} operations */
export function listWrittenValues(operations) {
  return operations.flatMap(({ set = {} }) => Object.values(set));
}

/** Returns `records` after `operations`. An update creates a missing record, as in a release. */
export function applyOperations(records, operations) {
  const result = structuredClone(records);
  for (const { op, record, set, unset = [] } of operations) {
    result[record] = { ...result[record], ...set };
    unset.forEach((field) => delete result[record][field]);
    if (op === 'delete') {
      delete result[record];
    }
  }
  return result;
}

/** Returns the writes that `write` saw and that name one of `operations`' records. */
export function listDependencies(write, operations = write.operations) {
  return write.seenWrites.filter((seen) =>
    operations.some(({ record }) => findOperation(seen, record)),
  );
}

function findOperation(write, record) {
  return write.operations.find((operation) => operation.record === record);
}

function isUnseen(write, logEntry) {
  return logEntry !== undefined && !write.seenWrites.includes(logEntry.write);
}

function listWrittenFields({ op, set = {}, unset = [] }) {
  return op === 'delete' ? FIELDS : [...Object.keys(set), ...unset];
}

/** The writes that the server says it has applied to one patient, in order. */
export class Chart {
  /** @type {{write: Write, isCopy?: boolean}[]} */
  log = [];
  version = 0;
  /** @type {string[] | undefined} undefined while the server lacks the patient */
  teams;
  purgedRecords = new Set();
  isPurged = false;
  hasLostChanges = false;

  constructor(patient, report) {
    this.patient = patient;
    this.report = report;
  }

  excludePurged(operations) {
    return operations.filter(({ record }) => !this.isPurged && !this.purgedRecords.has(record));
  }

  computeRecords() {
    return applyOperations(
      {},
      this.excludePurged(this.log.flatMap(({ write }) => write.operations)),
    );
  }

  includesWrite(write) {
    return this.log.some((entry) => entry.write === write);
  }

  /** Checks the server's chart, which is `undefined` if it lacks the patient. */
  checkServerChart(serverChart) {
    const records = Object.fromEntries(
      serverChart?.records.map(({ record, fields }) => [record, fields]) ?? [],
    );
    const actual = { version: serverChart?.version ?? 0, records };
    const expected = { version: this.version, records: this.computeRecords() };
    if (!isDeepStrictEqual(actual, expected)) {
      this.report.addViolation('whole_writes', { patient: this.patient, actual, expected });
    }
    this.teams = serverChart?.teams;
  }

  /**
   * @param {Write} write
   * @param {Approval} [approval] absent if a push applied the write
   */
  addAppliedWrite(write, approval) {
    const operations = this.excludePurged(write.operations);
    if (this.includesWrite(write) || (!approval && operations.length < write.operations.length)) {
      this.report.addViolation('whole_writes', `${write.name} is applied twice or in part`);
    }
    const missing = listDependencies(write, operations).find((seen) => !this.includesWrite(seen));
    if (missing && !approval?.isCopy) {
      this.report.addViolation(
        'dependencies_first',
        `${write.name} is applied without ${missing.name}`,
      );
    }
    for (const check of listViolatedChecks(write, operations, this.computeRecords())) {
      if (approval?.conflicts.some((conflict) => conflict.check === check)) {
        this.report.countEvent('overridden rule');
      } else {
        this.report.addViolation('rules_hold', `${write.name} is applied, but violates ${check}`);
      }
    }
    for (const operation of write.overwrites ? [] : operations) {
      this.#checkReplacedValues(write, operation, approval);
    }
    this.log.push({ write, isCopy: approval?.isCopy });
    this.version++;
  }

  /** Checks that something which the author has not seen explains why `write` is not applied. */
  checkRefusedWrite(write, reason) {
    if (reason === 'rule_violation') {
      if (listViolatedChecks(write, write.operations, this.computeRecords()).length === 0) {
        this.report.addViolation('no_needless_holds', `${write.name} violates no rule`);
      }
      return;
    }
    const isExplained =
      this.excludePurged(write.operations).length < write.operations.length ||
      (write.isBaseSuspect && this.hasLostChanges) ||
      listDependencies({ ...write, seenWrites: [...write.seenWrites, ...write.queuedWrites] }).some(
        ({ outcome }) => outcome !== 'applied',
      ) ||
      write.operations.some((operation) => this.#hasUnseenChange(write, operation));
    if (!isExplained) {
      this.report.addViolation('no_needless_holds', `${write.name} is refused as ${reason}`);
    }
  }

  #checkReplacedValues(write, operation, approval) {
    const { record } = operation;
    const current = this.computeRecords()[record] ?? {};
    const shown = write.screen[record] ?? {};
    const isConfirmed = (field) =>
      approval?.conflicts.some(
        (conflict) =>
          !conflict.check &&
          conflict.record === record &&
          [undefined, field].includes(conflict.field),
      ) && [undefined, ...approval.values].includes(current[field]);
    for (const field of listWrittenFields(operation)) {
      const isSeen =
        [shown[field], operation.set?.[field]].includes(current[field]) ||
        (current[field] === undefined && !isUnseen(write, this.#findLastEntry(record, field)));
      if (!isSeen && !isConfirmed(field)) {
        this.report.addViolation(
          'only_seen_values',
          `${write.name} replaced ${current[field]} in ${record}.${field}, but showed ${shown[field]}`,
        );
      }
    }
    const deletionIndex = this.#findLastDeletionIndex(record);
    const deletedValues = this.log
      .slice(0, isUnseen(write, this.log[deletionIndex]) ? deletionIndex : 0)
      .flatMap((entry) => listWrittenValues(entry.write.operations));
    const deletedValue = Object.values(shown).find((value) => deletedValues.includes(value));
    if (deletedValue && operation.op !== 'delete' && !isConfirmed(undefined)) {
      this.report.addViolation(
        'only_seen_values',
        `${write.name} missed the deletion of ${deletedValue}`,
      );
    }
    const writtenFields = listWrittenFields(operation);
    if (
      !approval &&
      FIELDS.some((field) => !writtenFields.includes(field) && current[field] !== shown[field])
    ) {
      this.report.countEvent('merge');
    }
  }

  #hasUnseenChange(write, operation) {
    const { record } = operation;
    const current = this.computeRecords()[record];

    const isChanged = (field) =>
      current?.[field] !== write.screen[record]?.[field] ||
      isUnseen(write, this.#findLastEntry(record, field));
    return (
      (operation.op === 'update' && !current) ||
      isUnseen(write, this.log[this.#findLastDeletionIndex(record)]) ||
      listWrittenFields(operation).some(isChanged)
    );
  }

  #findLastEntry(record, field) {
    return this.log.findLast(({ write }) =>
      listWrittenFields(findOperation(write, record) ?? {}).includes(field),
    );
  }

  #findLastDeletionIndex(record) {
    return this.log.findLastIndex(({ write }) => findOperation(write, record)?.op === 'delete');
  }
}
