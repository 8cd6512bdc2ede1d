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

const UNKNOWN_USER_TEXT =
  'This user has never been a member of a team. A reviewer or an administrator need not be one, and can still be suspended. Otherwise check for a typing error.';
const UNKNOWN_DEVICE_TEXT = 'No team lists this device. Check for a typing error.';

/** @param {AdminApi} api */
export function createUserPanel(api) {
  return new LookupPanel(api, {
    title: 'User',
    searchLabel: 'Whole user ID',
    purpose: "See a user's teams and devices, or suspend the user.",
    getPath: (user) => joinPath('users', user),
    renderValue: renderUser,
    findChange: (id, user) => {
      const path = joinPath('users', id, 'suspension');
      return user.isSuspended
        ? {
            label: 'Resume',
            scope: 'admin:access',
            warning: 'The user regains the suspended teams, and any that were granted meanwhile.',
            sendRequest: () => api.sendChange('DELETE', path),
            outcome: 'The suspension has ended.',
          }
        : {
            label: 'Suspend',
            scope: 'admin:access',
            warning:
              'The user loses all teams, and no grant takes effect until you resume the user.',
            unknownTargetText: hasMembership(user) ? '' : UNKNOWN_USER_TEXT,
            sendRequest: () => api.sendChange('PUT', path),
            outcome:
              "Suspended. Each of the user's tablets erases its patients when it next connects.",
            findOutcomeWarning: ({ affectedTeams }) =>
              affectedTeams?.length
                ? undefined
                : 'This ID is suspended, but the user was in no team, so no tablet loses a patient. If you meant a member of a team, that user still has access: check the ID.',
          };
    },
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
    findChange: (device, { isRevoked, devices }) =>
      isRevoked
        ? undefined
        : {
            label: 'Revoke for all users',
            scope: 'admin:access',
            warning: 'No user can sync with this device ID again. It cannot be undone.',
            unknownTargetText: devices.length > 0 ? '' : UNKNOWN_DEVICE_TEXT,
            sendRequest: () => api.sendChange('DELETE', joinPath('devices', device)),
            outcome: 'Revoked. The tablet erases its patients when it next connects.',
            findOutcomeWarning: () =>
              devices.length > 0
                ? undefined
                : 'This ID is revoked, but no team listed this device. If you meant a tablet in use, it still has access: check the ID.',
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
function hasMembership({ teams, formerTeams, suspendedTeams }) {
  return [...teams, ...formerTeams, ...suspendedTeams].length > 0;
}

/** @param {User} user */
function renderUser(user) {
  const { teams, formerTeams, isSuspended, suspendedTeams, revokedDevices, devices } = user;
  const unknownText = isSuspended
    ? 'This suspension affects no team. It refuses the ID only as a reviewer, an administrator or a future member.'
    : UNKNOWN_USER_TEXT;
  return [
    renderAlert('warning', hasMembership(user) ? '' : unknownText),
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
    renderAlert('warning', isKnown ? '' : UNKNOWN_DEVICE_TEXT),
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
