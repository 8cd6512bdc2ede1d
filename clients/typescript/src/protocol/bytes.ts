import { MalformedDataError } from '../errors.js';
import { decodeName, encodeUtf8, isShortAscii } from './utf8.js';

const MAX_VARINT_BYTES = 10;
/** Below this length a loop copies faster than `subarray` and `set`, which allocate a view. */
const SHORT_COPY_BYTES = 48;

/** Returns the size of what `writeVarint` writes for `value`, which is below 2 ** 32. */
export function getVarintBytes(value: number): number {
  return Math.ceil((32 - Math.clz32(value | 1)) / 7);
}

/** Reads the primitives of the binary format. Throws `MalformedDataError` at the end of input. */
export class ByteReader {
  constructor(
    readonly bytes: Uint8Array,
    public position = 0,
    private readonly limit = bytes.length,
  ) {}

  hasRemaining(): boolean {
    return this.position < this.limit;
  }

  /** Advances by `length` bytes and returns the position before them. */
  skip(length: number): number {
    const start = this.position;
    if (length > this.limit - start) {
      throw new MalformedDataError(
        `expected ${length} bytes at position ${start}, but ${this.limit - start} remain`,
      );
    }
    this.position += length;
    return start;
  }

  readByte(): number {
    return this.bytes[this.skip(1)] ?? 0;
  }

  readBoolean(): boolean {
    return this.readByte() !== 0;
  }

  /** Reads unsigned LEB128. The value must be from 0 to `maximum`. */
  readVarint(maximum = Number.MAX_SAFE_INTEGER): number {
    const first = this.bytes[this.position] ?? 0x80;
    if (first < 0x80 && first <= maximum && this.position < this.limit) {
      this.position++;
      return first;
    }
    return this.readLongVarint(maximum);
  }

  private readLongVarint(maximum: number): number {
    let value = 0;
    for (let index = 0, scale = 1; index < MAX_VARINT_BYTES; index++, scale *= 128) {
      const next = this.readByte();
      value += (next & 0x7f) * scale;
      if (next < 0x80) {
        if (value > maximum) {
          throw new MalformedDataError(
            `value ${value} before position ${this.position} exceeds the maximum ${maximum}`,
          );
        }
        return value;
      }
    }
    throw new MalformedDataError(
      `varint before position ${this.position} exceeds ${MAX_VARINT_BYTES} bytes`,
    );
  }

  /** Reads zigzag LEB128. */
  readSignedVarint(): number {
    const value = this.readVarint();
    return value % 2 === 0 ? value / 2 : -(value + 1) / 2;
  }

  /** Reads a length, or a count of elements that take at least one byte each. */
  readCount(): number {
    return this.readVarint(this.limit - this.position);
  }

  /** Returns a view of the next `length` bytes. */
  readRaw(length: number): Uint8Array {
    return this.bytes.subarray(this.skip(length), this.position);
  }

  /** Reads a length, and returns a reader of that many following bytes. */
  readSlice(): ByteReader {
    return new ByteReader(this.bytes, this.skip(this.readCount()), this.position);
  }

  readString(): string {
    return decodeName(this.bytes, this.skip(this.readCount()), this.position);
  }

  /** Reads an index and returns that element of `values`. */
  readElement<T>(values: readonly T[]): T {
    return values[this.readVarint(values.length - 1)] as T;
  }

  readList<T>(readElement: () => T): T[] {
    return Array.from({ length: this.readCount() }, readElement);
  }

  readFormatVersion(formatName: string, expected: number): void {
    const actual = this.readByte();
    if (actual !== expected) {
      throw new MalformedDataError(
        `${formatName} has format version ${actual}, expected ${expected}`,
      );
    }
  }
}

/** A growable buffer that writes what `ByteReader` reads. */
export class ByteWriter {
  /** The first `size` bytes never change, even after a larger array has replaced this one. */
  buffer: Uint8Array;
  size = 0;

  constructor(initialCapacity = 64) {
    this.buffer = new Uint8Array(initialCapacity);
  }

  writeVarint(value: number): this {
    this.reserve(value < 2 ** 32 ? getVarintBytes(value) : MAX_VARINT_BYTES);
    let remaining = value;
    while (remaining >= 0x80) {
      this.buffer[this.size++] = (remaining & 0x7f) | 0x80;
      remaining = Math.floor(remaining / 128);
    }
    this.buffer[this.size++] = remaining;
    return this;
  }

  writeRaw(bytes: Uint8Array, start = 0, end = bytes.length): this {
    this.reserve(end - start);
    const { buffer, size } = this;
    if (end - start < SHORT_COPY_BYTES) {
      for (let index = start; index < end; index++) {
        buffer[size + index - start] = bytes[index] ?? 0;
      }
    } else {
      buffer.set(bytes.subarray(start, end), size);
    }
    this.size += end - start;
    return this;
  }

  writeString(text: string): this {
    if (!isShortAscii(text)) {
      const bytes = encodeUtf8(text);
      return this.writeVarint(bytes.length).writeRaw(bytes);
    }
    this.writeVarint(text.length).reserve(text.length);
    for (let index = 0; index < text.length; index++) {
      this.buffer[this.size++] = text.charCodeAt(index);
    }
    return this;
  }

  /** Returns a copy that owns its buffer, because IndexedDB stores the whole buffer of a view. */
  toBytes(): Uint8Array {
    return this.buffer.slice(0, this.size);
  }

  /** Makes room in `buffer` for `length` more bytes. */
  reserve(length: number): void {
    if (this.buffer.length - this.size < length) {
      const previous = this.buffer;
      this.buffer = new Uint8Array(Math.max(previous.length * 2, this.size + length));
      this.buffer.set(previous);
    }
  }
}
