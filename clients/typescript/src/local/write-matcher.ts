// Compares an applied write with the data of a page, which has no keys. A difference only calls for a
// status call, because the server normalizes values and later changes replace them.
import type { JsonText } from '../protocol/json-text.js';
import { decodeValues } from '../protocol/operations.js';
import type { EncodedOperations, Operation, Records } from '../protocol/operations.js';

/** Returns whether both have the same operations, in any order of their fields. */
export function hasSameOperations(change: EncodedOperations, write: readonly Operation[]): boolean {
  const operations = change.decode();
  return (
    operations.length === write.length &&
    operations.every(({ op, record, set, unset }, index) => {
      const written = write[index];
      return (
        written?.op === op &&
        written.record === record &&
        written.set.size === set.size &&
        hasValues(decodeValues(new Map([[record, new Map(set)]])).get(record), written) &&
        new Set(written.unset).size === unset.length &&
        new Set([...written.unset, ...unset]).size === unset.length
      );
    })
  );
}

/** Returns the records of a state's chunk. */
export function decodeState(records: EncodedOperations): Records {
  return decodeValues(new Map(records.decode().map(({ record, set }) => [record, new Map(set)])));
}

/** Returns whether `write` would change nothing in `records`. */
export function isReflectedIn(records: Records, write: readonly Operation[]): boolean {
  return write.every((operation) => {
    const values = records.get(operation.record);
    return (
      operation.op !== 'delete' &&
      hasValues(values, operation) &&
      !operation.unset.some((name) => values?.has(name))
    );
  });
}

function hasValues(values: ReadonlyMap<string, JsonText> | undefined, { set }: Operation): boolean {
  return !!values && [...set].every(([name, { text }]) => values.get(name)?.text === text);
}
