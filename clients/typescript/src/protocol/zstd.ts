import { decompress } from 'fzstd';
import xxhash from 'xxhashjs';
import { ZSTDDecoder } from 'zstddec';
import { MalformedDataError } from '../errors.js';
import { ByteReader } from './bytes.js';

// The frame format of RFC 8878, section 3.1.1.
const MAGIC_NUMBER = 0xfd2fb528;
const SINGLE_SEGMENT_FLAG = 0x20;
const CHECKSUM_FLAG = 0x04;
const DICTIONARY_FLAGS = 0x03;
const RLE_BLOCK_TYPE = 1;

/** Undefined if the platform lacks WebAssembly or refuses to compile it. */
let wasmDecoder: ZSTDDecoder | undefined;

export async function initializeZstd(): Promise<void> {
  if ('WebAssembly' in globalThis) {
    const decoder = new ZSTDDecoder();
    wasmDecoder ??= await decoder.init().then(
      () => decoder,
      () => undefined,
    );
  }
}

/** Decompresses one or more zstd frames, which must yield `rawLength` bytes. */
export function decompressFrames(frames: Uint8Array, rawLength: number): Uint8Array {
  // For a length of 0, the WebAssembly decoder would trust the length in the frame.
  const raw =
    wasmDecoder && rawLength > 0
      ? wasmDecoder.decode(frames, rawLength)
      : decompressWithoutWasm(frames, rawLength);
  if (raw.length !== rawLength) {
    throw new MalformedDataError(
      `zstd frame of ${frames.length} bytes does not decompress to ${rawLength} bytes`,
    );
  }
  return raw;
}

/** Adds what fzstd lacks: a bound on the output, and the verification of checksums. */
function decompressWithoutWasm(frames: Uint8Array, maxLength: number): Uint8Array {
  const raw = new Uint8Array(maxLength);
  const reader = new ByteReader(frames);
  let length = 0;
  while (reader.position < frames.length) {
    const start = reader.position;
    const { contentLength, checksum } = skipFrame(reader);
    if (contentLength > maxLength - length) {
      throw new MalformedDataError(`zstd frames decompress to more than ${maxLength} bytes`);
    }
    const content = decompressFrame(frames.subarray(start, reader.position), contentLength);
    // toNumber returns the low 32 bits.
    if (checksum !== undefined && checksum !== xxhash.h64(content.buffer, 0).toNumber()) {
      throw new MalformedDataError(`zstd frame at offset ${start} has a wrong checksum`);
    }
    raw.set(content, length);
    length += contentLength;
  }
  return raw.subarray(0, length);
}

function decompressFrame(frame: Uint8Array, contentLength: number): Uint8Array<ArrayBuffer> {
  const content = new Uint8Array(contentLength);
  try {
    decompress(frame, content);
  } catch (error) {
    throw new MalformedDataError(`invalid zstd frame of ${frame.length} bytes: ${String(error)}`);
  }
  return content;
}

function skipFrame(reader: ByteReader): { contentLength: number; checksum: number | undefined } {
  const magicNumber = readLittleEndian(reader, 4);
  const flags = readLittleEndian(reader, 1);
  const windowBytes = flags & SINGLE_SEGMENT_FLAG ? 0 : 1;
  const lengthBytes = flags >> 6 ? 1 << (flags >> 6) : 1 - windowBytes;
  if (magicNumber !== MAGIC_NUMBER || flags & DICTIONARY_FLAGS || lengthBytes === 0) {
    throw new MalformedDataError('expected a zstd frame with a content size and no dictionary');
  }
  reader.skip(windowBytes);
  const contentLength = readLittleEndian(reader, lengthBytes) + (lengthBytes === 2 ? 256 : 0);
  for (let blockHeader = 0; (blockHeader & 1) === 0;) {
    blockHeader = readLittleEndian(reader, 3);
    reader.skip(((blockHeader >> 1) & 3) === RLE_BLOCK_TYPE ? 1 : blockHeader >> 3);
  }
  return {
    contentLength,
    checksum: flags & CHECKSUM_FLAG ? readLittleEndian(reader, 4) : undefined,
  };
}

function readLittleEndian(reader: ByteReader, byteCount: number): number {
  return reader.readRaw(byteCount).reduceRight((value, byte) => value * 256 + byte, 0);
}
