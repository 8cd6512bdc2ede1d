import type { MutationResult, ViewVersion } from '@epochsync/client';
import { StoredValue } from './stored-value.js';

const STATUS_TIMEOUT_MILLIS = 5000;

/** An unsaved note. Everything but its text is fixed when its form opens. */
export interface Draft {
  readonly patient: string;
  /** The record from which the text was copied. A new note gets its record when it is saved. */
  readonly record?: string;
  /** The version of the chart from which an edited note was copied. A new note has none. */
  readonly baseVersion?: ViewVersion;
  /** The held write that a save withdraws. */
  readonly replacedKey?: string;
  readonly text: string;
  /** False while `text` is only a copy of the chart's or of a held write's. */
  readonly isModified: boolean;
  /** The time in the note while a save is under way, by which a reloaded page recognizes that save. */
  readonly savedAt?: string;
}

/** The drafts of one tablet, at most one for each patient. */
export class Drafts extends StoredValue<readonly Draft[]> {
  findDraft(patient: string): Draft | undefined {
    return this.getValue().find((draft) => draft.patient === patient);
  }

  hasUnsavedText(patient: string): boolean {
    const draft = this.findDraft(patient);
    return Boolean(draft?.isModified && draft.text);
  }

  putDraft(draft: Draft): void {
    this.setValue([...this.getValue().filter(({ patient }) => patient !== draft.patient), draft]);
  }

  eraseDrafts(predicate: (draft: Draft) => boolean): void {
    this.setValue(this.getValue().filter((draft) => !predicate(draft)));
  }

  /** Erases the draft for `patient`, if it belongs to `record` or no record is given. */
  eraseDraft(patient: string, record?: string): void {
    this.eraseDrafts((draft) => draft.patient === patient && (!record || draft.record === record));
  }

  /**
   * Asks the server whether the targets of the drafts were purged, and erases and returns those drafts.
   * A tablet gets no removal for a patient that it has already lost, or for a discarded write.
   */
  async erasePurgedDrafts(baseUrl: string, token: string): Promise<Draft[]> {
    const drafts = this.getValue();
    if (drafts.length === 0) {
      return [];
    }
    const writes = drafts.map(({ patient, record, replacedKey }) => ({
      patient,
      key: replacedKey ?? 'draft',
      records: record ? [record] : [],
    }));
    const response = await fetch(`${baseUrl}/v1/writes/status`, {
      method: 'POST',
      headers: { Authorization: `Bearer ${token}`, 'Content-Type': 'application/json' },
      body: JSON.stringify({ writes }),
      signal: AbortSignal.timeout(STATUS_TIMEOUT_MILLIS),
    });
    if (!response.ok) {
      throw new Error(`${response.url} answered ${response.status}`);
    }
    const { results } = (await response.json()) as { results: MutationResult[] };
    const purged = drafts.filter(({ patient, record, replacedKey }, index) => {
      const { reason = '', purgedRecords = [] } = results[index] ?? {};
      const current = this.findDraft(patient);
      return (
        current &&
        current.record === record &&
        current.replacedKey === replacedKey &&
        (['purged', 'write_purged'].includes(reason) || purgedRecords.includes(record ?? ''))
      );
    });
    purged.forEach(({ patient }) => this.eraseDraft(patient));
    return purged;
  }
}
