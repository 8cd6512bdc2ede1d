import { html, nothing, render } from 'lit-html';
import { renderAlert } from './view.js';

/**
 * @typedef {object} ImageSource
 * @property {string} id differs for another image
 * @property {string} mediaType
 * @property {string} label
 * @property {() => Promise<BlobPart[]>} downloadChunks
 */

/** The author chooses the media type. A browser runs none of these, unlike SVG or HTML. */
export const IMAGE_TYPES = ['image/jpeg', 'image/png', 'image/gif', 'image/webp'];

/**
 * Renders a button that downloads and shows the image, or returns undefined for another media type.
 *
 * @param {ImageSource} source
 */
export function renderImage(source) {
  return IMAGE_TYPES.includes(source.mediaType.toLowerCase())
    ? html`<image-preview .source=${source}></image-preview>`
    : undefined;
}

class ImagePreview extends HTMLElement {
  #id = '';

  /** @param {ImageSource} source lit-html reuses the element for another image */
  set source(source) {
    if (source.id !== this.#id) {
      this.#id = source.id;
      this.#showButton(source);
    }
  }

  /** @param {ImageSource} source */
  #showButton(source, errorText = '') {
    render(
      html`${errorText ? renderAlert('error', errorText) : nothing}
        <p><button type="button" @click=${() => this.#showImage(source)}>Show image</button></p>`,
      this,
    );
  }

  /** @param {ImageSource} source */
  async #showImage(source) {
    const showError = (/** @type {string} */ text) =>
      source.id === this.#id && this.#showButton(source, text);
    render(html`<p class="hint" role="status">Loading the image…</p>`, this);
    try {
      const url = await createDataUrl(
        new Blob(await source.downloadChunks(), { type: source.mediaType }),
      );
      if (source.id === this.#id) {
        const onError = () => showError(`The content is not a valid ${source.mediaType}.`);
        render(html`<img src=${url} alt=${source.label} @error=${onError} />`, this);
      }
    } catch (error) {
      showError(error instanceof Error ? error.message : String(error));
    }
  }
}

customElements.define('image-preview', ImagePreview);

/**
 * Unlike an object URL, nothing outside the element keeps the result.
 *
 * @param {Blob} image
 * @returns {Promise<string>}
 */
function createDataUrl(image) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(/** @type {string} */ (reader.result));
    reader.onerror = () => reject(new Error('The browser cannot read the image.'));
    reader.readAsDataURL(image);
  });
}
