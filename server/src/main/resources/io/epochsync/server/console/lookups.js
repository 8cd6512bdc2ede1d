// The panels for one user, one device and one patient's legal hold.
import { html } from 'lit-html';
import { joinPath } from './admin-api.js';
import { renderDevices } from './device-table.js';
import { formatTime } from './format.js';
import { LookupPanel } from './lookup-panel.js';
import { createReferenceField, renderAlert, renderBadge, renderProperties } from './view.js';

/**
 * @typedef {import('./admin-api.js').AdminApi} AdminApi
 * @typedef {import('./device-table.js').Device} Device
 * @typedef {{teams: string[], formerTeams: string[], isSuspended: boolean, suspendedTeams: string[],
 *   revokedDevices: string[], devices: Device[]}} User
 * @typedef {{isRevoked: boolean, devices: Device[]}} DeviceReport
 * @typedef {{legalHold: {actor: string, placedAt: string, reference: string | null} | null,
 *   isPurged: boolean}} HoldStatus
 */

/** @param {AdminApi} api */
export function createUserPanel(api) {
  return new LookupPanel(api, {
    title: 'User',
    searchLabel: 'Whole user ID',
    purpose: "See a user's teams and devices, or suspend the user.",
    getPath: (user) => joinPath('users', user),
    renderValue: renderUser,
    findChange: (user, { isSuspended }) => ({
      label: isSuspended ? 'Resume' : 'Suspend',
      scope: 'admin:access',
      warning: isSuspended
        ? 'The user regains the suspended teams, and any that were granted meanwhile.'
        : 'The user loses all teams, and no grant takes effect until you resume the user.',
      sendRequest: () =>
        api.sendChange(isSuspended ? 'DELETE' : 'PUT', joinPath('users', user, 'suspension')),
      outcome: isSuspended
        ? 'The suspension has ended.'
        : "Suspended. Each of the user's tablets erases its patients when it next connects.",
    }),
  });
}

/** @param {AdminApi} api */
export function createDevicePanel(api) {
  return new LookupPanel(api, {
    title: 'Device',
    searchLabel: 'Whole device ID',
    purpose: 'See who has used a tablet, or revoke a lost one.',
    getPath: (device) => joinPath('devices', device),
    renderValue: renderDevice,
    findChange: (device, { isRevoked }) =>
      isRevoked
        ? undefined
        : {
            label: 'Revoke for all users',
            scope: 'admin:access',
            warning: 'No user can sync with this device ID again. It cannot be undone.',
            sendRequest: () => api.sendChange('DELETE', joinPath('devices', device)),
            outcome: 'Revoked. The tablet erases its patients when it next connects.',
          },
  });
}

/** @param {AdminApi} api */
export function createLegalHoldPanel(api) {
  const getPath = (/** @type {string} */ patient) => joinPath('patients', patient, 'legal-hold');
  return new LookupPanel(api, {
    title: 'Legal hold',
    searchLabel: 'Whole patient ID',
    purpose: 'A legal hold blocks every purge of a patient.',
    getPath,
    renderValue: renderLegalHold,
    findChange: (patient, { legalHold, isPurged }) => {
      if (isPurged) {
        return undefined;
      }
      return legalHold
        ? {
            label: 'Release the hold',
            scope: 'admin:legal-hold',
            warning: 'The patient can be purged again. Refused purges must be repeated.',
            sendRequest: () =>
              api.sendChange('DELETE', getPath(patient), { placedAt: legalHold.placedAt }),
            outcome: 'The hold is released.',
          }
        : createHoldPlacement(api, getPath(patient));
    },
  });
}

/**
 * @param {AdminApi} api
 * @param {string} path
 * @returns {import('./lookup-panel.js').Change}
 */
function createHoldPlacement(api, path) {
  const field = createReferenceField();
  return {
    label: 'Place a hold',
    scope: 'admin:legal-hold',
    warning: html`<p>Each new purge of this patient is refused.</p>
      ${field.content}`,
    sendRequest: () => api.sendChange('PUT', path, { reference: field.getValue() }),
    outcome: 'The hold is placed.',
  };
}

/** @param {User} user */
function renderUser({ teams, formerTeams, isSuspended, suspendedTeams, revokedDevices, devices }) {
  const isKnown = isSuspended || [...teams, ...formerTeams].length > 0;
  const unknownText =
    'This user has never been a member of a team. A reviewer or an administrator need not be one, and can still be suspended. Otherwise check for a typing error.';
  return [
    renderAlert('warning', isKnown ? '' : unknownText),
    renderProperties({
      Status: isSuspended ? renderBadge('error', 'suspended') : 'not suspended',
      Teams: teams.join(', ') || 'none',
      ...(isSuspended && { 'Suspended teams': suspendedTeams.join(', ') || 'none' }),
      'Former teams': formerTeams.join(', ') || 'none',
      'Devices revoked for this user': revokedDevices.join(', ') || 'none',
    }),
    renderDevices('These devices may hold data:', devices),
  ];
}

/** @param {DeviceReport} report */
function renderDevice({ isRevoked, devices }) {
  const isKnown = isRevoked || devices.length > 0;
  return [
    renderAlert('warning', isKnown ? '' : 'No team lists this device. Check for a typing error.'),
    renderProperties({
      Status: isRevoked ? renderBadge('error', 'revoked') : 'not revoked for all users',
    }),
    renderDevices('It may hold data of these teams:', devices),
  ];
}

/** @param {HoldStatus} status */
function renderLegalHold({ legalHold, isPurged }) {
  return renderProperties(
    legalHold
      ? {
          Status: renderBadge('warning', 'on hold'),
          'Placed by': legalHold.actor,
          'Placed at': formatTime(legalHold.placedAt),
          Reference: legalHold.reference ?? 'none',
        }
      : { Status: isPurged ? 'purged, so it can get no hold' : 'no hold' },
  );
}
