import { joinPath } from './admin-api.js';
import {
  createBadge,
  createButton,
  createElement,
  createHint,
  createTable,
  formatCount,
  renderIfChanged,
} from './dom.js';
import { Pager } from './pager.js';

/**
 * @typedef {{team: string, user: string, device: string, lastSyncAt?: string | null}} PendingDevice
 * @typedef {{purge: string, patient: string, records: string[], status: string,
 *   reference?: string | null, fencedAt?: string | null, pendingReplicas: number[],
 *   pendingDevices: PendingDevice[]}} Purge
 */

/** The purges, with the nodes and the devices that may still hold their data. */
export class PurgePanel {
  #pager = new Pager();
  /** @type {string | undefined} the purge whose pending devices are listed */
  #selectedPurgeId;
  #api;
  #container;

  /**
   * @param {import('./admin-api.js').AdminApi} api
   * @param {Element} container
   */
  constructor(api, container) {
    this.#api = api;
    this.#container = container;
  }

  async refresh() {
    const query = this.#pager.getQuery();
    const listing = /** @type {{purges: {purge: string}[], next?: string | null}} */ (
      await this.#api.getJson(`purges?${query}`)
    );
    const purges = /** @type {Purge[]} */ (
      await Promise.all(
        listing.purges.map(({ purge }) => this.#api.getJson(joinPath('purges', purge))),
      )
    );
    const selected = purges.find(
      ({ purge, pendingDevices }) => purge === this.#selectedPurgeId && pendingDevices.length > 0,
    );
    if (query === this.#pager.getQuery()) {
      renderIfChanged(this.#container, [query, purges, selected?.purge, listing.next], () => [
        purges.length === 0
          ? createHint('Nothing has been purged.')
          : createTable(
              ['Target', 'Reference', 'Fenced at', 'Status', 'Pending nodes', 'Pending devices'],
              purges.map((purge) => this.#createRow(purge)),
            ),
        this.#pager.createControls(listing.next, () => this.refresh()),
        ...(selected ? createDeviceList(selected) : []),
      ]);
    }
  }

  /** @param {Purge} purge */
  #createRow({
    purge,
    patient,
    records,
    reference,
    fencedAt,
    status,
    pendingReplicas,
    pendingDevices,
  }) {
    const toggleDeviceList = () => {
      this.#selectedPurgeId = this.#selectedPurgeId === purge ? undefined : purge;
      return this.refresh();
    };
    return [
      records.length === 0 ? patient : `${formatCount(records.length, 'record')} of ${patient}`,
      reference ?? '',
      formatTime(fencedAt),
      createBadge(status === 'erased' ? 'success' : 'warning', status),
      pendingReplicas.join(', ') || 'none',
      pendingDevices.length === 0
        ? 'none'
        : createButton(formatCount(pendingDevices.length, 'device'), toggleDeviceList),
    ];
  }
}

/** @param {Purge} purge */
function createDeviceList({ patient, pendingDevices }) {
  return [
    createElement(
      'p',
      { className: 'hint' },
      `These devices may still hold purged data of ${patient}:`,
    ),
    createTable(
      ['Team', 'User', 'Device', 'Last sync'],
      pendingDevices.map(({ team, user, device, lastSyncAt }) => [
        team,
        user,
        device,
        formatTime(lastSyncAt),
      ]),
    ),
  ];
}

/** @param {string | null | undefined} time */
function formatTime(time) {
  return time
    ? new Date(time).toLocaleString(undefined, { dateStyle: 'short', timeStyle: 'short' })
    : 'unknown';
}
