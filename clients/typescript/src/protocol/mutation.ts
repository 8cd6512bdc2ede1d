import { validateAttachment } from './attachment.js';
import type { AttachmentInput, ValidAttachment } from './attachment.js';
import { decodeViewVersion, listRecords } from './form.js';
import type { Dependency, Form, History, ViewVersion } from './form.js';
import { isPlainObject, JsonText } from './json-text.js';
import type { JsonInput } from './json-text.js';
import { checkIdentifier, MAX_FIELD_NAME_BYTES } from './limits.js';
import { OPERATION_KINDS } from './operations.js';
import type { Operation, OperationKind } from './operations.js';
import { encodeUtf8 } from './utf8.js';

/** An operation as the application writes it. */
export interface OperationInput {
  readonly op: OperationKind;
  readonly record: string;
  readonly set?: Readonly<Record<string, JsonInput>> | ReadonlyMap<string, JsonInput>;
  readonly unset?: readonly string[];
}

/** An atomic change to the records of one patient, as the application writes it. */
export interface Edit {
  readonly patient: string;
  /** It can be absent if there are `attachments`. */
  readonly operations?: readonly OperationInput[];
  /** Each sets the field `$attachment` of its record, which it creates unless an operation names it. */
  readonly attachments?: readonly AttachmentInput[];
  /**
   * What the author saw: the `version` of the view from which the form was filled. It stays valid for
   * further saves of that form. The default is what `getPatient` returns at the time of the write.
   */
  readonly baseVersion?: ViewVersion | undefined;
  /**
   * Whether the server holds the edit if it would replace a value that its author has not seen. The
   * default is true; false overwrites such values.
   */
  readonly holdOnConflict?: boolean;
  /** Creates the patient in this team, unless the patient exists. */
  readonly newPatientTeam?: string;
}

/** A validated edit with its idempotency key. */
export interface Mutation {
  readonly key: string;
  readonly patient: string;
  readonly operations: readonly Operation[];
  /** The version of the copy that the author had seen. */
  readonly baseVersion: number;
  readonly history?: History | undefined;
  /** The own writes that the author had seen on top of that copy. Absent in an earlier release's write. */
  readonly after?: readonly Dependency[] | undefined;
  /** A routing hint, and the team of a patient that `createPatient` creates. */
  readonly team?: string | undefined;
  readonly holdOnConflict: boolean;
  readonly createPatient: boolean;
  /** Whether the server holds it unless it knows the key, because a restore may have lost its discard. */
  readonly needsReview?: boolean | undefined;
}

/** A validated copy of an `Edit`. */
export interface ValidEdit extends Omit<Mutation, 'key' | 'baseVersion' | 'history' | 'after'> {
  readonly form: Form | undefined;
  /** `operations` name their records, and lack their descriptors. */
  readonly attachments?: readonly ValidAttachment[];
  /** The held write that must be withdrawn before the edit is pushed. */
  readonly replacedKey?: string;
}

/** The server's answer for one mutation. */
export interface MutationResult {
  readonly status: 'applied' | 'held' | 'rejected' | 'retry';
  /** Why the mutation was not applied, such as `access_revoked` or `purged`. */
  readonly reason?: string;
  /** The cause of an `invalid` or `too_large` rejection. */
  readonly detail?: string;
  /** The patient version of an applied mutation. */
  readonly version?: number;
  readonly duplicate?: boolean;
  /** The fields, or whole records, whose current value the author had not seen. */
  readonly conflicts?: readonly { readonly record: string; readonly field?: string }[];
  /** The purged records that the mutation names. */
  readonly purgedRecords?: readonly string[];
}

/** A held write of any user, without its values. */
export interface AwaitingWrite {
  readonly key: string;
  readonly user: string;
  /** Why it is held, such as `conflict`. */
  readonly reason: string;
  /** Its arrival at the server, in RFC 3339 format. */
  readonly heldAt: string;
  /** Absent unless this client's user wrote it. */
  readonly conflicts?: readonly AwaitingConflict[];
}

/** A rule that a held write violates, or else what its release would replace. */
export interface AwaitingConflict {
  readonly record: string;
  readonly field?: string;
  /** The name of the violated rule. */
  readonly rule?: string;
  /** The violated part of `rule`, such as `roles.update`, `fields` or `lockedWhen`. */
  readonly check?: string;
}

/** The answer of the status call for one write. It is `unknown` if the server does not have the key. */
export type WriteStatus =
  | MutationResult
  | (Omit<MutationResult, 'status'> & {
      readonly status: 'unknown';
      /** Whether the server may have applied the key and then forgotten it. */
      readonly mayHaveExpired?: boolean;
    });

/** Validates and copies `edit`. Throws a `TypeError` or `RangeError` that names the invalid member. */
export function validateEdit(edit: Edit): ValidEdit {
  const {
    patient,
    operations = [],
    attachments: inputs = [],
    baseVersion,
    holdOnConflict = true,
    newPatientTeam: team,
    ...unknownMembers
  } = edit;
  checkNoMembers('edit', unknownMembers);
  checkIdentifier('patient', patient);
  if (typeof holdOnConflict !== 'boolean') {
    throw new TypeError(`holdOnConflict is ${String(holdOnConflict)}, expected true or false`);
  }
  const createPatient = team !== undefined;
  if (createPatient) {
    checkIdentifier('newPatientTeam', team);
  }
  const attachments = validateAttachments(inputs);
  const normalizedOperations = normalizeOperations(operations, attachments.length > 0);
  for (const { record } of attachments) {
    const last = normalizedOperations.filter((operation) => operation.record === record).at(-1);
    if (last?.op === 'delete') {
      throw new TypeError(`the edit deletes record ${record}, which has one of its attachments`);
    } else if (!last) {
      normalizedOperations.push({ op: 'create', record, set: new Map(), unset: [] });
    }
  }
  return {
    ...(attachments.length > 0 && { attachments }),
    patient,
    operations: normalizedOperations,
    form:
      baseVersion === undefined
        ? undefined
        : decodeViewVersion(baseVersion, patient, listRecords(normalizedOperations)),
    team,
    holdOnConflict,
    createPatient,
  };
}

function validateAttachments(inputs: readonly AttachmentInput[]): ValidAttachment[] {
  if (!isArray(inputs) || new Set(inputs.map(({ record }) => record)).size < inputs.length) {
    throw new TypeError('attachments must be an array that names each record once');
  }
  return inputs.map(({ record, mediaType, bytes, ...unknownMembers }, index) => {
    checkNoMembers(`attachments[${index}]`, unknownMembers);
    return validateAttachment({ record, mediaType, bytes }, `attachments[${index}]`);
  });
}

function normalizeOperations(inputs: readonly OperationInput[], canBeEmpty: boolean): Operation[] {
  if (!isArray(inputs) || (inputs.length === 0 && !canBeEmpty)) {
    throw new TypeError('operations must be an array with at least one element');
  }
  return inputs.map(({ op, record, set: fields = {}, unset = [], ...unknownMembers }, index) => {
    const path = `operations[${index}]`;
    checkNoMembers(path, unknownMembers);
    if (!OPERATION_KINDS.includes(op)) {
      throw new TypeError(`${path}.op must be one of ${OPERATION_KINDS.join(', ')}`);
    }
    checkIdentifier(`${path}.record`, record);
    if (!(fields instanceof Map || isPlainObject(fields)) || !isArray(unset)) {
      throw new TypeError(`${path}.set must be an object or a Map, and ${path}.unset an array`);
    }
    const entries = (fields instanceof Map ? [...fields] : Object.entries(fields)) as [
      string,
      JsonInput,
    ][];
    const names: unknown[] = [...entries.map(([name]) => name), ...unset];
    if (op === 'delete' && names.length > 0) {
      throw new TypeError(`${path} is a delete, which takes neither set nor unset`);
    }
    if (!names.every(isFieldName)) {
      throw new TypeError(
        `${path} has a field name that is not a string of 1 to ${MAX_FIELD_NAME_BYTES} UTF-8 bytes`,
      );
    }
    return {
      op,
      record,
      set: new Map(entries.map(([name, value]) => [name, JsonText.of(value)])),
      unset: [...unset],
    };
  });
}

/** Throws a `TypeError` if `unknownMembers` is not empty, so that a misspelling has no effect. */
export function checkNoMembers(parameter: string, unknownMembers: object): void {
  const [name] = Object.keys(unknownMembers);
  if (name !== undefined) {
    throw new TypeError(`${parameter} has the unknown member ${JSON.stringify(name)}`);
  }
}

/** Unlike `Array.isArray`, it does not narrow a readonly array to `any[]`. */
function isArray(value: unknown): boolean {
  return Array.isArray(value);
}

function isFieldName(name: unknown): boolean {
  return (
    typeof name === 'string' &&
    name !== '' &&
    !/\p{Surrogate}/u.test(name) &&
    encodeUtf8(name).length <= MAX_FIELD_NAME_BYTES
  );
}
