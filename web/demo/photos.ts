import { ATTACHMENT_FIELD, findDescriptor } from '#console/attachment-preview.js';
import { IMAGE_TYPES, renderImage } from '#console/image-preview.js';
import { renderActionButton, renderBadge } from '#console/view.js';
import type { JsonText, Upload } from '@epochsync/client';
import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import type { Tablet } from './tablet.js';

/** Renders the button that attaches an image file to `patient`. */
export function renderPhotoButton(tablet: Tablet, patient: string): unknown {
  const inputId = `photo-${tablet.config.user}`;
  const onChange = ({ target }: { target: HTMLInputElement }): void => {
    const file = target.files?.[0];
    target.value = '';
    if (file) {
      void tablet.attachPhoto(patient, file);
    }
  };
  return html`<input
      id=${inputId}
      type="file"
      accept=${IMAGE_TYPES.join()}
      hidden
      @change=${onChange}
    />
    ${renderActionButton('Attach photo', () => document.getElementById(inputId)?.click())}`;
}

/** Renders the attachment in `fields`, or returns undefined if there is none. Only a click downloads it. */
export function renderPhoto(
  tablet: Tablet,
  patient: string,
  record: string,
  fields: ReadonlyMap<string, JsonText>,
): unknown {
  const descriptor = findDescriptor(fields.get(ATTACHMENT_FIELD)?.toValue());
  return (
    descriptor &&
    (renderImage({
      id: `${patient} ${record} ${descriptor.chunkHashes.join()}`,
      mediaType: descriptor.mediaType,
      label: `Photo of ${patient}`,
      downloadChunks: async () => [await tablet.downloadPhoto(patient, record)],
    }) ??
      html`<p class="hint">This attachment is not an image: ${descriptor.mediaType}</p>`)
  );
}

/** Renders the photos that the server lacks as list items. */
export function renderUploads(tablet: Tablet): unknown {
  const renderUpload = ({ key, patient, failure }: Upload): unknown =>
    html`<li class="write ${failure ? 'error' : 'info'}">
      <div class="actions">
        <strong>${failure ? 'Failed' : 'Pending'} upload: photo for ${patient}</strong>
        ${failure ? [renderBadge('error', failure), renderActionButton('Erase', () => void tablet.dismissUpload(key))] : nothing}
      </div>
    </li>`;
  return repeat(tablet.uploads, ({ key }) => key, renderUpload);
}
