import { MAX_VALUE_DEPTH } from './limits.js';

/** A value for a field. Use `bigint` or `JsonText.parse` for digits that a `number` cannot hold. */
export type JsonInput =
  | null
  | boolean
  | number
  | bigint
  | string
  | JsonText
  | readonly JsonInput[]
  | { readonly [name: string]: JsonInput };

/**
 * A field value as JSON text. The client never converts the text, so `1.00` and
 * `9223372036854775807` keep their digits.
 */
export class JsonText {
  private constructor(readonly text: string) {}

  /** Returns `text`, which must be one JSON value. */
  static parse(text: string): JsonText {
    try {
      JSON.parse(text);
    } catch {
      // The SyntaxError quotes the text, which must not reach a log.
      throw new TypeError(`text of length ${text.length} is not one JSON value`);
    }
    return new JsonText(checkEncodable(text).trim());
  }

  /** Serializes `value`. Throws a `TypeError` for anything that JSON cannot represent exactly. */
  static of(value: JsonInput): JsonText {
    return new JsonText(serializeValue(value, 0));
  }

  /** @internal Wraps text that the server or `parse` has validated. */
  static wrapValidated(text: string): JsonText {
    return new JsonText(text);
  }

  /** Returns the result of `JSON.parse`, which rounds numbers to double precision. */
  toValue(): unknown {
    return JSON.parse(this.text);
  }

  toString(): string {
    return this.text;
  }
}

export function isPlainObject(value: unknown): value is Record<string, unknown> {
  if (typeof value !== 'object' || value === null) {
    return false;
  }
  const prototype: unknown = Object.getPrototypeOf(value);
  return prototype === null || Object.getPrototypeOf(prototype) === null;
}

/** Returns the text of a JSON object from its names and the JSON texts of its values. */
function joinMembers(members: Iterable<readonly [string, string]>): string {
  return `{${Array.from(members, ([name, text]) => `${JSON.stringify(name)}:${text}`).join(',')}}`;
}

/** Returns the JSON object in `text`, or an empty one if there is none. */
export function parseObject(text: string): Record<string, unknown> {
  try {
    const value: unknown = JSON.parse(text);
    return isPlainObject(value) ? value : {};
  } catch {
    return {};
  }
}

function checkEncodable(text: string): string {
  const index = text.search(/\p{Surrogate}/u);
  if (index >= 0) {
    throw new TypeError(`text has a lone surrogate at index ${index}, which UTF-8 cannot encode`);
  }
  return text;
}

function checkDepth(depth: number): void {
  if (depth > MAX_VALUE_DEPTH) {
    throw new TypeError(`value is nested deeper than ${MAX_VALUE_DEPTH} levels`);
  }
}

/** Returns how deeply the arrays and objects of the valid JSON `text` are nested. */
function measureDepth(text: string): number {
  let [depth, maxDepth, isInString] = [0, 0, false];
  for (const [token] of text.matchAll(/\\.|["[\]{}]/g)) {
    if (token === '"') {
      isInString = !isInString;
    } else if (!isInString) {
      depth += '[{'.includes(token) ? 1 : -1;
      maxDepth = Math.max(maxDepth, depth);
    }
  }
  return maxDepth;
}

function serializeValue(value: unknown, depth: number): string {
  if (value instanceof JsonText) {
    checkDepth(depth + measureDepth(value.text));
    return value.text;
  }
  if (typeof value === 'bigint') {
    return value.toString();
  }
  if (typeof value === 'string') {
    return JSON.stringify(checkEncodable(value));
  }
  if (value === null || typeof value === 'boolean' || Number.isFinite(value)) {
    return JSON.stringify(value);
  }
  checkDepth(depth + 1);
  if (Array.isArray(value)) {
    return `[${Array.from(value, (element) => serializeValue(element, depth + 1)).join(',')}]`;
  }
  if (isPlainObject(value)) {
    return joinMembers(
      Object.entries(value).map(([name, member]) => [
        checkEncodable(name),
        serializeValue(member, depth + 1),
      ]),
    );
  }
  const description =
    typeof value === 'number' ? String(value) : Object.prototype.toString.call(value);
  throw new TypeError(`value ${description} has no JSON representation`);
}
