// The envelope in which a node shows that it runs while a request waits. Its body is one line feed
// every 2 s, then the head of the real response, and then that response's body.
import { MalformedDataError } from '../errors.js';
import { type BodyReader, createBodyReader } from './fetch-support.js';

export const DEFERRED_MEDIA_TYPE = 'application/vnd.epochsync.deferred';

const MAX_HEAD_BYTES = 8 << 10;

export type ResponseHead = Pick<Response, 'status' | 'headers'>;

/**
 * Returns the head and the body of `response`, or those in its envelope.
 *
 * @param onReader gets the reader that cancels the response, before any read
 */
export async function openResponse(
  response: Response,
  onReader: (reader: BodyReader | undefined) => void,
  onKeepalive: () => void,
): Promise<{ head: ResponseHead; body: BodyReader | undefined }> {
  const reader = createBodyReader(response);
  onReader(reader);
  if (response.status !== 202 || response.headers.get('Content-Type') !== DEFERRED_MEDIA_TYPE) {
    return { head: response, body: reader };
  }
  let text = '';
  for (let chunk; reader && !(chunk = await reader.read()).done;) {
    onKeepalive();
    for (const [index, byte] of chunk.value.entries()) {
      text = (text + String.fromCharCode(byte)).trimStart();
      if (text.endsWith('\r\n\r\n')) {
        return {
          head: parseHead(text),
          body: prependChunk(chunk.value.subarray(index + 1), reader),
        };
      }
      if (text.length > MAX_HEAD_BYTES) {
        throw new MalformedDataError(
          `the head of a deferred response exceeds ${MAX_HEAD_BYTES} bytes`,
        );
      }
    }
  }
  throw new MalformedDataError('a deferred response ended before its head');
}

function parseHead(text: string): ResponseHead {
  const status = /^HTTP\/1\.1 (\d{3}) /.exec(text)?.[1];
  if (status === undefined) {
    throw new MalformedDataError('a deferred response has no status line');
  }
  const headers = new Headers();
  for (const [, name = '', value = ''] of text.matchAll(/\r\n([\w-]+):(.*)/g)) {
    headers.append(name, value.trim());
  }
  return { status: Number(status), headers };
}

function prependChunk(value: Uint8Array, reader: BodyReader): BodyReader {
  let isRead = value.length === 0;
  return {
    read: async () => {
      if (isRead) {
        return reader.read();
      }
      isRead = true;
      return { done: false, value };
    },
    cancel: () => reader.cancel(),
  };
}
