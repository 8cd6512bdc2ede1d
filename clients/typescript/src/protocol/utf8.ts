/** Up to this length, a loop converts ASCII faster than a call of `TextDecoder` or `TextEncoder`. */
const MAX_SHORT_LENGTH = 48;
const NAME_CACHE_SIZE = 1024;

const encoder = new TextEncoder();
// Without ignoreBOM, a name or value that starts with U+FEFF would lose that code point.
const decoder = new TextDecoder('utf-8', { ignoreBOM: true });
/** Recently decoded ASCII names, indexed by hash. */
const nameCache = new Array<string>(NAME_CACHE_SIZE).fill('');

export function encodeUtf8(text: string): Uint8Array {
  return encoder.encode(text);
}

export function isShortAscii(text: string): boolean {
  let unitBits = 0;
  for (let index = 0; index < text.length; index++) {
    unitBits |= text.charCodeAt(index);
  }
  return text.length <= MAX_SHORT_LENGTH && unitBits < 0x80;
}

export function decodeUtf8(bytes: Uint8Array, start = 0, end = bytes.length): string {
  return decodeShortAscii(bytes, start, end) ?? decoder.decode(bytes.subarray(start, end));
}

/** Like `decodeUtf8`, but a repeated field name or ID is neither allocated nor hashed by `Map` again. */
export function decodeName(bytes: Uint8Array, start: number, end: number): string {
  let hash = 0;
  for (let index = start; index < end; index++) {
    hash = (hash * 31 + (bytes[index] ?? 0)) % NAME_CACHE_SIZE;
  }
  const cached = nameCache[hash] ?? '';
  let isEqual = cached.length === end - start;
  for (let index = start; isEqual && index < end; index++) {
    isEqual = cached.charCodeAt(index - start) === bytes[index];
  }
  const name = isEqual ? cached : decodeShortAscii(bytes, start, end);
  return name === undefined ? decodeUtf8(bytes, start, end) : (nameCache[hash] = name);
}

function decodeShortAscii(bytes: Uint8Array, start: number, end: number): string | undefined {
  if (end - start > MAX_SHORT_LENGTH) {
    return undefined;
  }
  const units = new Array<number>(end - start);
  for (let index = start; index < end; index++) {
    const unit = bytes[index] ?? 0;
    if (unit >= 0x80) {
      return undefined;
    }
    units[index - start] = unit;
  }
  return String.fromCharCode(...units);
}
