/** Returns a UUIDv7: 48 bits of time and 74 random bits. */
export function createKey(timestampMillis: number): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  const view = new DataView(bytes.buffer);
  view.setBigUint64(
    0,
    (BigInt(timestampMillis) << 16n) | 0x7000n | BigInt(view.getUint16(6) & 0x0fff),
  );
  view.setUint8(8, 0x80 | (view.getUint8(8) & 0x3f));
  const hex = Array.from(bytes, (byte) => byte.toString(16).padStart(2, '0')).join('');
  return hex.replace(/^(.{8})(.{4})(.{4})(.{4})/, '$1-$2-$3-$4-');
}

/** Returns the timestamp of a result of `createKey`. */
export function getKeyMillis(key: string): number {
  return parseInt(key.slice(0, 13).replace('-', ''), 16);
}
