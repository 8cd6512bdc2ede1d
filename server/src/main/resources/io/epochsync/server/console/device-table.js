import { html, nothing } from 'lit-html';
import { joinPath } from './admin-api.js';
import { formatTime } from './format.js';
import { renderTable } from './view.js';

/**
 * @typedef {{team: string, user: string, device: string, store?: string | null,
 *   client?: string | null, lastSyncAt?: string | null, missingChangeCount?: number | null}} Device
 */

/**
 * Renders nothing if there are no `devices`.
 *
 * @param {string} caption
 * @param {Device[]} devices
 */
export function renderDevices(caption, devices) {
  if (devices.length === 0) {
    return nothing;
  }
  return html`<p class="hint">${caption}</p>
    ${renderTable(
      devices,
      ({ team, user, device, store }) => joinPath(team, user, device, store ?? ''),
      {
        Team: ({ team }) => team,
        User: ({ user }) => user,
        Device: ({ device }) => device,
        Client: ({ client }) => client || 'unknown',
        'Last sync': ({ lastSyncAt }) => formatTime(lastSyncAt),
        'Changes missing then': ({ missingChangeCount }) => String(missingChangeCount ?? 'unknown'),
      },
    )}`;
}
