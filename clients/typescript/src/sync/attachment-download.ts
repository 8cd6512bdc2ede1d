import { MalformedDataError } from '../errors.js';
import type { LocalState } from '../local/local-state.js';
import {
  ATTACHMENT_FIELD,
  CHUNK_BYTES,
  computeHash,
  computeKeyHash,
  parseDescriptor,
} from '../protocol/attachment.js';
import type { AttachmentContent, Descriptor } from '../protocol/attachment.js';
import type { Transport } from './transport.js';

type Request = (transport: Transport, baseUrl: string) => Promise<void>;

/** What a download needs of its client. */
interface DownloadHost {
  readState<T>(action: (state: LocalState) => T | Promise<T>): Promise<T>;
  /** Sends `request` to the replicas of `team`, and repeats it after transient failures. */
  callServer(team: string | undefined, request: Request): Promise<void>;
}

/** Returns undefined unless the view of `patient` has this attachment before and after the download. */
export async function downloadAttachment(
  host: DownloadHost,
  patient: string,
  record: string,
): Promise<AttachmentContent | undefined> {
  const readField = (): Promise<{ descriptor: Descriptor; team: string | undefined } | undefined> =>
    host.readState(async (state) => {
      const view = await state.readPatient(patient);
      const field = view?.records.get(record)?.get(ATTACHMENT_FIELD);
      return field && { descriptor: parseDescriptor(field), team: view?.teams[0] };
    });
  const field = await readField();
  if (!field) {
    return undefined;
  }
  const { descriptor, team } = field;
  const address = { patient, record, keyHash: await computeKeyHash(descriptor) };
  let bytes = await host.readState(({ uploads }) => {
    const upload = uploads
      .listAll()
      .find(
        (other) =>
          other.patient === patient && other.record === record && other.keyHash === address.keyHash,
      );
    return upload && uploads.readBytes(upload);
  });
  if (!bytes) {
    const received = (bytes = new Uint8Array(descriptor.size));
    for (const [index, hash] of descriptor.chunkHashes.entries()) {
      await host.callServer(team, async (transport, baseUrl) => {
        const chunk = await transport.downloadChunk(baseUrl, address, index);
        const start = index * CHUNK_BYTES;
        if (
          chunk.length !== Math.min(CHUNK_BYTES, descriptor.size - start) ||
          (await computeHash(chunk)) !== hash
        ) {
          throw new MalformedDataError(
            `chunk ${index} of record ${record} does not match its hash`,
          );
        }
        received.set(chunk, start);
      });
    }
    // Like a late page, a chunk can have waited in a buffer until after a revoke or purge.
    await host.callServer(team, async (transport, baseUrl) => {
      await transport.listChunks(baseUrl, address);
    });
  }
  const isStillShown = (await readField())?.descriptor.encryptionKey === descriptor.encryptionKey;
  return isStillShown ? { mediaType: descriptor.mediaType, bytes } : undefined;
}
