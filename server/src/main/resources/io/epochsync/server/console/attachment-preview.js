import { html } from 'lit-html';
import { joinPath } from './admin-api.js';
import { formatCount } from './format.js';
import { renderImage } from './image-preview.js';

/**
 * @typedef {{size: number, mediaType: string, chunkHashes: unknown[]}} Descriptor
 * @typedef {{api: import('./admin-api.js').AdminApi, patient: string, key: string}} WriteSource
 * @typedef {WriteSource & {record: string, descriptor: Descriptor}} AttachmentSource
 */

export const ATTACHMENT_FIELD = '$attachment';

/**
 * Returns `value` if it has the shape of a descriptor.
 *
 * @param {unknown} value
 */
export function findDescriptor(value) {
  const { size, mediaType, chunkHashes } = /** @type {Record<string, unknown>} */ (value ?? {});
  return typeof size === 'number' && typeof mediaType === 'string' && Array.isArray(chunkHashes)
    ? /** @type {Descriptor} */ (value)
    : undefined;
}

/** @param {Descriptor} descriptor */
export function renderDescriptor({ size, mediaType }) {
  return html`<em class="value hint">${mediaType}, ${formatCount(size, 'byte')}</em>`;
}

/**
 * Renders the attachment of a held or discarded write. It is downloaded on request, and leaves the page
 * with its review.
 *
 * @param {AttachmentSource} source
 */
export function renderAttachment({ api, patient, record, key, descriptor }) {
  const path = joinPath('patients', patient, 'attachments', record, 'chunks');
  const downloadChunks = async () => {
    const chunks = [];
    for (const index of descriptor.chunkHashes.keys()) {
      chunks.push(await api.getBytes(`${path}/${index}?key=${encodeURIComponent(key)}`));
    }
    return chunks;
  };
  return html`${renderDescriptor(descriptor)}
  ${
    renderImage({
      id: `${path} ${key}`,
      mediaType: descriptor.mediaType,
      label: `Attachment of record ${record}`,
      downloadChunks,
    }) ??
    html`<p class="hint">
      The console shows only images. Save it with
      <code>epochsync admin attachment download '${patient}' '${record}' FILE --key '${key}'</code>
    </p>`
  }`;
}
