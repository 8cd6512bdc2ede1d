import { MalformedDataError } from '../errors.js';
import type { ByteReader, ByteWriter } from './bytes.js';
import { MAX_INT32 } from './operations.js';
import { decodeName } from './utf8.js';

const NEW_REFERENCE = 0;
const PREDICTED_REFERENCE = 1;
const FIRST_RANK_REFERENCE = 2;
const FIRST_PREFIX_CODE = 200;
const ESCAPE_CODE = 255;
const CLASS_BITS = 3;
const MAX_CLASS = (1 << CLASS_BITS) - 1;

/** Reads the four columns of a sequence of symbols. IDs count from 1, in order of first use. */
export class SymbolReader {
  readonly bytes: Uint8Array;
  /** The start of each ID in `bytes`, and then the end of the last one. */
  private readonly starts: number[];
  private readonly idsByRank: number[];
  private readonly codes: ByteReader;
  private readonly suffixes: ByteReader;
  private readonly names: string[] = [];
  private lastNewId = 0;

  constructor(content: ByteReader) {
    const descriptors = content.readSlice();
    const symbols = content.readSlice();
    this.codes = content.readSlice();
    this.suffixes = content.readSlice();
    this.bytes = symbols.bytes;
    this.starts = [symbols.position, symbols.position];
    const idsByClass = Array.from({ length: MAX_CLASS + 1 }, (): number[] => []);
    for (let id = 1; descriptors.hasRemaining(); id++) {
      const descriptor = descriptors.readVarint(MAX_INT32);
      symbols.skip(descriptor >> CLASS_BITS);
      this.starts.push(symbols.position);
      idsByClass[MAX_CLASS - (descriptor & MAX_CLASS)]?.push(id);
    }
    this.idsByRank = ([] as number[]).concat(...idsByClass);
  }

  /** Returns the ID of the next element. `predictedId` is 0 if there is no prediction. */
  readId(predictedId = 0): number {
    const reference = this.readReference();
    if (reference === NEW_REFERENCE && this.lastNewId < this.idsByRank.length) {
      return ++this.lastNewId;
    }
    const id =
      reference === PREDICTED_REFERENCE
        ? predictedId
        : this.idsByRank[reference - FIRST_RANK_REFERENCE];
    if (!id) {
      throw new MalformedDataError(
        `reference ${reference} names none of the ${this.idsByRank.length} symbols`,
      );
    }
    return id;
  }

  decodeName(id: number): string {
    return (this.names[id] ??= decodeName(this.bytes, this.getStart(id), this.getStart(id + 1)));
  }

  getStart(id: number): number {
    return this.starts[id] ?? 0;
  }

  /** Writes the symbol as a string, and returns its length. */
  copyName(id: number, output: ByteWriter): number {
    const start = this.getStart(id);
    const end = this.getStart(id + 1);
    output.writeVarint(end - start).writeRaw(this.bytes, start, end);
    return end - start;
  }

  private readReference(): number {
    const code = this.codes.readByte();
    if (code < FIRST_PREFIX_CODE) {
      return code;
    }
    const { suffixes } = this;
    if (code < ESCAPE_CODE) {
      return FIRST_PREFIX_CODE + ((code - FIRST_PREFIX_CODE) << 8) + suffixes.readByte();
    }
    return suffixes.readRaw(4).reduce((value, byte) => value * 256 + byte, 0);
  }
}
