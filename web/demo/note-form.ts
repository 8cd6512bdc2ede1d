import { showStep } from '#console/dialog.js';
import { renderActionButton, renderAlert } from '#console/view.js';
import { html, nothing } from 'lit-html';
import { live } from 'lit-html/directives/live.js';
import type { Draft, Drafts } from './drafts.js';
import { renderPhotoButton } from './photos.js';
import type { Tablet } from './tablet.js';

/** Shows `draft` in the form, and focuses it. */
export function openNoteForm(tablet: Tablet, draft: Draft): void {
  tablet.drafts.putDraft(draft);
  tablet.selectPatient(draft.patient);
  document.getElementById(getInputId(tablet))?.focus();
}

/** Renders the draft for `patient`, also if the tablet has lost the patient, or an empty form. */
export function renderNoteForm(tablet: Tablet, patient: string): unknown {
  const { drafts } = tablet;
  const view = tablet.views.get(patient);
  const draft = drafts.findDraft(patient) ?? (view && createEmptyDraft(patient));
  if (!draft) {
    return nothing;
  }
  const canSave = draft.isModified || draft.replacedKey !== undefined;
  const onSubmit = (event: Event): void => {
    event.preventDefault();
    if (canSave) {
      void tablet.saveDraft(patient);
    }
  };
  const onInput = ({ target }: { target: HTMLTextAreaElement }): void =>
    drafts.putDraft({ ...draft, text: target.value, isModified: true });
  const isEdit = draft.baseVersion !== undefined;
  const inputId = getInputId(tablet);
  const kind = draft.replacedKey ? 'Replacement' : isEdit ? 'Edited' : 'New';
  return html`<form @submit=${onSubmit}>
    ${view ? nothing : renderAlert('warning', 'If you save this draft, it is held for review.')}
    ${drafts.isStored ? nothing : renderAlert('warning', 'The drafts are too long to survive a reload.')}
    <textarea
      id=${inputId}
      placeholder="Write a visit note"
      required
      ?readonly=${tablet.isSaving}
      .value=${live(draft.text)}
      @input=${onInput}
    ></textarea>
    <div class="actions">
      <label class="hint" for=${inputId}>${kind} note for ${patient}</label>
      ${isEdit || draft.text ? renderActionButton('Cancel', () => cancelDraft(drafts, draft)) : renderPhotoButton(tablet, patient)}
      <button class="primary" aria-disabled=${!canSave}>Save</button>
    </div>
  </form>`;
}

function getInputId({ config }: Tablet): string {
  return `note-${config.user}`;
}

function createEmptyDraft(patient: string): Draft {
  return { patient, text: '', isModified: false };
}

function cancelDraft(drafts: Drafts, { patient, record, text, isModified }: Draft): void {
  const run = (): undefined => {
    drafts.eraseDraft(patient, record);
  };
  if (isModified && text) {
    showStep({
      title: `Draft for ${patient}`,
      content: 'The draft is not saved anywhere else.',
      actions: [{ label: 'Erase the draft', className: 'danger', run }],
    });
  } else {
    run();
  }
}
