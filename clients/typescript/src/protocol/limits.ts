export const MAX_MUTATION_BYTES = 1 << 20;
export const MAX_MUTATIONS_PER_PUSH = 5000;
export const MAX_FIELD_NAME_BYTES = 128;
export const MAX_VALUE_DEPTH = 64;
export const MAX_PRIORITY_PATIENTS = 64;
export const MAX_UPLOAD_PATIENTS = 32;
export const MIN_PAGE_BYTES = 1 << 10;
export const MAX_PAGE_BYTES = 8 << 20;
export const DEFAULT_PAGE_BYTES = 1 << 20;
/** The largest frame payload, and the largest decompressed section of one. */
export const MAX_FRAME_BYTES = 80 << 20;
/** The largest number of changes in one block. */
export const MAX_CHANGES_PER_BLOCK = 1 << 16;

const IDENTIFIER_PATTERN = /^[A-Za-z0-9][A-Za-z0-9._:@|-]{0,127}$/;
const USER_PATTERN = /^[A-Za-z0-9_-][A-Za-z0-9._:@|+'#=-]{0,127}$/;

/** Throws a `TypeError` unless `value` is a valid ID of a user. */
export function checkUser(value: unknown): void {
  checkPattern('user', value, USER_PATTERN);
}

/** Returns whether `value` is a device ID that the server can accept. */
export function isDeviceId(value: unknown): boolean {
  return typeof value === 'string' && USER_PATTERN.test(value);
}

/** Throws a `TypeError` that names `parameter` unless `value` is a valid ID or key. */
export function checkIdentifier(parameter: string, value: unknown): void {
  checkPattern(parameter, value, IDENTIFIER_PATTERN);
}

function checkPattern(parameter: string, value: unknown, pattern: RegExp): void {
  if (typeof value !== 'string' || !pattern.test(value)) {
    throw new TypeError(`${parameter} must be a string that matches ${pattern.source}`);
  }
}
