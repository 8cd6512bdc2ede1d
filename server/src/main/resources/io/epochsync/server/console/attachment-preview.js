import { html, nothing, render } from 'lit-html';
import { joinPath } from './admin-api.js';
import { formatCount } from './format.js';
import { renderAlert } from './view.js';

/**
 * @typedef {{size: number, mediaType: string, chunkHashes: unknown[]}} Descriptor
 * @typedef {{api: import('./admin-api.js').AdminApi, patient: string, key: string}} WriteSource
 * @typedef {WriteSource & {record: string, descriptor: Descriptor}} AttachmentSource
 */

export const ATTACHMENT_FIELD = '$attachment';

/** The author chooses the media type. A browser runs none of these, unlike SVG or HTML. */
const IMAGE_TYPES = ['image/jpeg', 'image/png', 'image/gif', 'image/webp'];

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
export function renderAttachment(source) {
  const { patient, record, key, descriptor } = source;
  return html`${renderDescriptor(descriptor)}
  ${
    IMAGE_TYPES.includes(descriptor.mediaType.toLowerCase())
      ? html`<attachment-preview .source=${source}></attachment-preview>`
      : html`<p class="hint">
          The console shows only images. Save it with
          <code
            >epochsync admin attachment download '${patient}' '${record}' FILE --key '${key}'</code
          >
        </p>`
  }`;
}

class AttachmentPreview extends HTMLElement {
  #path = '';

  /** @param {AttachmentSource} source lit-html reuses the element for another write */
  set source(source) {
    const path = formatChunkPath(source, 0);
    if (path !== this.#path) {
      this.#path = path;
      this.#showButton(source);
    }
  }

  /** @param {AttachmentSource} source */
  #showButton(source, errorText = '') {
    render(
      html`${errorText ? renderAlert('error', errorText) : nothing}
        <p><button type="button" @click=${() => this.#showImage(source)}>Show image</button></p>`,
      this,
    );
  }

  /** @param {AttachmentSource} source */
  async #showImage(source) {
    const path = this.#path;
    const showError = (/** @type {string} */ text) =>
      path === this.#path && this.#showButton(source, text);
    render(html`<p class="hint" role="status">Loading the image…</p>`, this);
    try {
      const url = await downloadImage(source);
      if (path === this.#path) {
        const onError = () =>
          showError(`The content is not a valid ${source.descriptor.mediaType}.`);
        render(
          html`<img src=${url} alt="Attachment of record ${source.record}" @error=${onError} />`,
          this,
        );
      }
    } catch (error) {
      showError(error instanceof Error ? error.message : String(error));
    }
  }
}

customElements.define('attachment-preview', AttachmentPreview);

/**
 * Returns a `data:` URL, which nothing outside the element keeps.
 *
 * @param {AttachmentSource} source
 * @returns {Promise<string>}
 */
async function downloadImage(source) {
  const chunks = [];
  for (const index of source.descriptor.chunkHashes.keys()) {
    chunks.push(await source.api.getBytes(formatChunkPath(source, index)));
  }
  const image = new Blob(chunks, { type: source.descriptor.mediaType });
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(/** @type {string} */ (reader.result));
    reader.onerror = () => reject(new Error('The browser cannot read the image.'));
    reader.readAsDataURL(image);
  });
}

/**
 * @param {AttachmentSource} source
 * @param {number} index
 */
function formatChunkPath({ patient, record, key }, index) {
  const path = joinPath('patients', patient, 'attachments', record, 'chunks', String(index));
  return `${path}?key=${encodeURIComponent(key)}`;
}
