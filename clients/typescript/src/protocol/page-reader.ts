import { MalformedDataError } from '../errors.js';
import { EVENTS_PER_YIELD_CHECK, isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import { BLOCK_FORMAT_VERSION, readChanges } from './block.js';
import { ByteReader } from './bytes.js';
import { REMOVE_REASONS, RESYNC_REASONS } from './events.js';
import type { ChangeEvent, Notice, Page, PageEvent, PriorityEvent, StateEvent } from './events.js';
import { MAX_CHANGES_PER_BLOCK, MAX_FRAME_BYTES } from './limits.js';
import { EncodedOperations } from './operations.js';
import { decompressFrames, initializeZstd } from './zstd.js';

export const PAGES_MEDIA_TYPE = 'application/vnd.epochsync.pages.v2';
/** The `Accept` header of a pull. */
export const PAGES_MEDIA_RANGE = `${PAGES_MEDIA_TYPE};bundles=1`;

const FORMAT_VERSION = 1;
const ROWS_FORMAT_VERSION = 3;
const HEADER_BYTES = 13;
/** The rate of a page is extrapolated only after this fraction of `maxPageMillis`. */
const MIN_RATE_SAMPLE_FRACTION = 0.2;
/** The decoding of a smaller page never yields, and a larger frame has its own task. */
const MAX_UNSLICED_BYTES = 64 << 10;
// The order of the elements of both arrays is part of the binary format.
const FRAME_TYPES = ['notices', 'state', 'changes', 'page_end', 'bundle'] as const;
const NOTICE_TAGS = [
  'remove_team',
  'remove_patient',
  'remove_record',
  'resync',
  'priority',
] as const;

interface FrameHeader {
  readonly type: (typeof FRAME_TYPES)[number];
  /** For `changes`, the reader skips changes with a lower offset. */
  readonly fromOffset: number;
  readonly payloadLength: number;
}

let pausedDecoderCount = 0;

/** Returns whether the decoding of a page waits for its turn, and not for the network. */
export function isDecoderPaused(): boolean {
  return pausedDecoderCount > 0;
}

async function pauseDecoder(): Promise<void> {
  pausedDecoderCount++;
  await yieldToEventLoop();
  pausedDecoderCount--;
}

/** A page needs over `maxPageMillis` at its rate so far. */
export class SlowPageError extends Error {}

/**
 * Yields the whole pages of a binary stream that arrives in arbitrary pieces. An incomplete page at
 * the end, which the server leaves when a removal interrupts it, is discarded.
 *
 * @param getElapsedMillis returns the time since the request was sent
 */
export async function* readPages(
  chunks: AsyncIterable<Uint8Array> | Iterable<Uint8Array>,
  maxPageMillis = Infinity,
  getElapsedMillis = (): number => 0,
): AsyncGenerator<Page> {
  await initializeZstd();
  let events: PageEvent[] = [];
  let byteCount = 0;
  let header: FrameHeader | undefined;
  let buffer = new Uint8Array(HEADER_BYTES);
  let filledLength = 0;
  let pageStartMillis: number | undefined;
  for await (const chunk of chunks) {
    pageStartMillis ??= performance.now();
    const elapsedMillis = getElapsedMillis();
    for (let position = 0; position < chunk.length;) {
      const piece = chunk.subarray(position, position + buffer.length - filledLength);
      buffer.set(piece, filledLength);
      position += piece.length;
      filledLength += piece.length;
      if (filledLength < buffer.length) {
        break;
      }
      byteCount += filledLength;
      filledLength = 0;
      if (!header) {
        header = readHeader(buffer);
        buffer = new Uint8Array(header.payloadLength);
        continue;
      }
      const reader = new ByteReader(buffer);
      reader.readFormatVersion(`${header.type} frame`, selectFormatVersion(header, buffer));
      if (header.type === 'page_end') {
        yield {
          events,
          cursor: reader.readString() || null,
          hasMore: reader.readBoolean(),
          byteCount,
          ...(reader.position < reader.bytes.length &&
            elapsedMillis > reader.readVarint() && { isLate: true }),
        };
        events = [];
        byteCount = 0;
        pageStartMillis = undefined;
      } else {
        if (
          byteCount > MAX_UNSLICED_BYTES &&
          (buffer.length > MAX_UNSLICED_BYTES || isTimeSliceOver())
        ) {
          await pauseDecoder();
        }
        for (const event of readEvents(header, reader)) {
          if (events.push(event) % EVENTS_PER_YIELD_CHECK === 0 && isTimeSliceOver()) {
            await pauseDecoder();
          }
        }
      }
      header = undefined;
      buffer = new Uint8Array(HEADER_BYTES);
    }
    const receivedFraction = header ? (byteCount + filledLength) / (byteCount + buffer.length) : 1;
    const maxMillis = maxPageMillis * Math.max(MIN_RATE_SAMPLE_FRACTION, receivedFraction);
    if (pageStartMillis !== undefined && performance.now() - pageStartMillis >= maxMillis) {
      throw new SlowPageError(`a page needs over ${maxPageMillis} ms`);
    }
  }
}

function readHeader(bytes: Uint8Array): FrameHeader {
  const view = new DataView(bytes.buffer);
  const payloadLength = view.getUint32(9);
  if (payloadLength === 0 || payloadLength > MAX_FRAME_BYTES) {
    throw new MalformedDataError(
      `frame payload length ${payloadLength} is not from 1 to ${MAX_FRAME_BYTES}`,
    );
  }
  return {
    type: new ByteReader(bytes).readElement(FRAME_TYPES),
    fromOffset: Number(view.getBigInt64(1)),
    payloadLength,
  };
}

function selectFormatVersion(header: FrameHeader, payload: Uint8Array): number {
  if (header.type === 'bundle') {
    return BLOCK_FORMAT_VERSION;
  }
  if (header.type !== 'changes') {
    return FORMAT_VERSION;
  }
  return payload[0] === ROWS_FORMAT_VERSION ? ROWS_FORMAT_VERSION : BLOCK_FORMAT_VERSION;
}

function readEvents(header: FrameHeader, reader: ByteReader): Iterable<PageEvent> {
  if (header.type === 'notices') {
    return reader.readList(() => readNotice(reader));
  }
  if (header.type === 'state') {
    return [readState(reader)];
  }
  if (header.type === 'bundle') {
    return readBundle(reader);
  }
  return reader.bytes[0] === ROWS_FORMAT_VERSION
    ? readRows(reader, header.fromOffset)
    : readBlock(reader, header.fromOffset);
}

function readNotice(reader: ByteReader): Notice | PriorityEvent {
  switch (reader.readElement(NOTICE_TAGS)) {
    case 'remove_team':
      return { type: 'remove', scope: 'team', reason: reader.readElement(REMOVE_REASONS) };
    case 'remove_patient':
      return {
        type: 'remove',
        scope: 'patient',
        patient: reader.readString(),
        reason: reader.readElement(REMOVE_REASONS),
      };
    case 'remove_record':
      return {
        type: 'remove',
        scope: 'record',
        patient: reader.readString(),
        record: reader.readString(),
        reason: 'purged',
      };
    case 'priority':
      return {
        type: 'priority',
        current: reader.readList(() => reader.readString()),
        skipped: reader.readList(() => reader.readString()),
      };
    case 'resync': {
      const reason = reader.readElement(RESYNC_REASONS);
      const patient = reader.readString();
      const detail = reader.readString();
      if (reason === 'access_gained') {
        return { type: 'resync', scope: 'patient', patient, reason, detail };
      }
      return {
        type: 'resync',
        scope: reason === 'tombstone_horizon_passed' ? 'changed_patients' : 'team',
        reason,
        detail,
      };
    }
  }
}

function readState(reader: ByteReader): StateEvent {
  return {
    type: 'state',
    patient: reader.readString(),
    version: reader.readVarint(),
    first: reader.readBoolean(),
    last: reader.readBoolean(),
    throughVersion: reader.readVarint(),
    records: EncodedOperations.read(readSection(reader)),
  };
}

/** Reads a block that has one change for each whole state. */
function readBundle(reader: ByteReader): StateEvent[] {
  return Array.from(readBlock(reader, 0), ({ patient, version, operations }) => ({
    type: 'state',
    patient,
    version,
    first: true,
    last: true,
    throughVersion: version,
    records: operations,
  }));
}

/** Returns the changes of a block that are at or after `fromOffset`, in offset order. */
function readBlock(reader: ByteReader, fromOffset: number): Iterable<ChangeEvent> {
  return readChanges(reader.readVarint(MAX_CHANGES_PER_BLOCK), readSection(reader), fromOffset);
}

/** As `readBlock`, for uncompressed changes at consecutive offsets. */
function readRows(reader: ByteReader, fromOffset: number): ChangeEvent[] {
  const changes: ChangeEvent[] = [];
  for (let offset = reader.readVarint(); reader.position < reader.bytes.length; offset++) {
    const change: ChangeEvent = {
      type: 'change',
      patient: reader.readString(),
      version: reader.readVarint(),
      user: reader.readString(),
      committedAtMillis: reader.readVarint(),
      operations: EncodedOperations.read(reader),
    };
    if (offset >= fromOffset) {
      changes.push(change);
    }
  }
  return changes;
}

/** Reads a raw length, a compressed length, and zstd frames or, if that length is 0, raw bytes. */
function readSection(reader: ByteReader): ByteReader {
  const rawLength = reader.readVarint(MAX_FRAME_BYTES);
  const frame = reader.readRaw(reader.readCount());
  if (frame.length === 0) {
    return new ByteReader(reader.bytes, reader.skip(rawLength), reader.position);
  }
  return new ByteReader(decompressFrames(frame, rawLength));
}
