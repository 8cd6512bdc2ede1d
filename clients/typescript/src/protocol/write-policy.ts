import { MalformedDataError } from '../errors.js';
import { parseObject } from './json-text.js';

/** The write rules of a server, for building forms. The client itself checks none of them. */
export interface WritePolicy {
  /** 0 if the server has no policy. */
  readonly version: number;
  /** With `report`, violations are only counted. */
  readonly mode: 'enforce' | 'report';
  /** The roles that the server has found in this client's token. */
  readonly tokenRoles: readonly string[];
  readonly rules: readonly WriteRule[];
}

/** The rule of the records whose IDs start with `recordPrefix`. */
export interface WriteRule {
  readonly name: string;
  readonly recordPrefix: string;
  /** An absent action needs no role. */
  readonly roles?: Readonly<Partial<Record<'create' | 'update' | 'delete', readonly string[]>>>;
  /** The JSON Schema of each field. */
  readonly fields?: Readonly<Record<string, boolean | Readonly<Record<string, unknown>>>>;
  readonly lockedWhen?: { readonly field: string; readonly equals: string | number | boolean };
}

/** Returns the rule with the longest prefix of `record`, or `undefined` if it is unrestricted. */
export function findWriteRule(policy: WritePolicy, record: string): WriteRule | undefined {
  return policy.rules
    .filter(({ recordPrefix }) => record.startsWith(recordPrefix))
    .sort((left, right) => right.recordPrefix.length - left.recordPrefix.length)[0];
}

export function parseWritePolicy(text: string): WritePolicy {
  const policy = parseObject(text);
  const { version, tokenRoles, rules } = policy;
  if (typeof version !== 'number' || !Array.isArray(tokenRoles) || !Array.isArray(rules)) {
    throw new MalformedDataError(`response of length ${text.length} is not a policy`);
  }
  return policy as unknown as WritePolicy;
}
