import {
  createBadge,
  createButton,
  createElement,
  createTable,
  formatCount,
  renderIfChanged,
} from './dom.js';

/**
 * @typedef {{id: number, clientUrl: string, zone: string, mode: string, health: string,
 *   replicaCount: number, leaderCount: number}} ClusterNode
 * @typedef {{node: number, role: string, appliedIndex: number, lag: number,
 *   waitingFor?: string | null}} Replica
 * @typedef {{id: number, leader: number, teamCount: number, replicas: Replica[]}} Group
 * @typedef {{clusterId: string, isCurrent: boolean, isSettled: boolean, reportingNode: number,
 *   teamCount: number, nodes: ClusterNode[], controller: Group, partitions: Group[]}} ClusterStatus
 */

/** The nodes, the condition of each partition, and the replicas of the selected one. */
export class ClusterPanel {
  /** @type {ClusterStatus | undefined} */
  #status;
  #selectedGroupId = 0;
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

  /** Returns the status of the last refresh, or requests one. */
  async getStatus() {
    return this.#status ?? (await this.#requestStatus());
  }

  async refresh() {
    this.#render(await this.#requestStatus());
  }

  async #requestStatus() {
    return (this.#status = /** @type {ClusterStatus} */ (await this.#api.getJson('cluster')));
  }

  /** @param {ClusterStatus} status */
  #render(status) {
    const groups = [...status.partitions, status.controller];
    const selected = groups.find(({ id }) => id === this.#selectedGroupId) ?? status.controller;
    renderIfChanged(this.#container, [status, selected.id], () => [
      createSummary(status),
      createNodeTable(status),
      createElement('h3', {}, 'Partitions'),
      createElement(
        'div',
        { className: 'partitions' },
        ...groups.map((group) => this.#createGroupButton(group, status)),
      ),
      createElement(
        'h3',
        {},
        `${selected === status.controller ? 'Controller' : `Partition ${selected.id}`}: ${assessGroup(selected, status).description}`,
      ),
      createTable(
        ['Node', 'Role', 'Applied index', 'Lag (entries)', 'Waiting for'],
        selected.replicas.map(({ node, role, appliedIndex, lag, waitingFor }) =>
          [node, role, appliedIndex, lag, waitingFor ?? ''].map(String),
        ),
      ),
    ]);
  }

  /**
   * @param {Group} group
   * @param {ClusterStatus} status
   */
  #createGroupButton(group, status) {
    const { severity, description } = assessGroup(group, status);
    return createButton(
      group === status.controller ? 'controller' : String(group.id),
      () => {
        this.#selectedGroupId = group.id;
        this.#render(status);
      },
      {
        className: severity,
        title: description,
        ariaPressed: String(group.id === this.#selectedGroupId),
      },
    );
  }
}

/** @param {ClusterStatus} status */
function createSummary({ clusterId, isCurrent, isSettled, partitions, teamCount }) {
  const settlement = isSettled
    ? createBadge('success', 'settled')
    : createBadge('warning', 'not settled');
  return createElement(
    'p',
    { className: 'hint' },
    isCurrent ? settlement : createBadge('error', 'controller unavailable: cached placement'),
    ` ${formatCount(partitions.length, 'partition')}, ${formatCount(teamCount, 'team')}, cluster ID ${clusterId}`,
  );
}

/** @param {ClusterStatus} status */
function createNodeTable({ nodes, partitions }) {
  /** @type {Map<number, number>} */
  const maxLags = new Map();
  for (const { node, lag } of partitions.flatMap(({ replicas }) => replicas)) {
    maxLags.set(node, Math.max(lag, maxLags.get(node) ?? 0));
  }
  return createTable(
    ['Node', 'Health', 'URL', 'Zone', 'Mode', 'Replicas', 'Leaders', 'Highest lag (entries)'],
    nodes.map(({ id, health, clientUrl, zone, mode, replicaCount, leaderCount }) => [
      String(id),
      createBadge(health === 'up' ? 'success' : 'error', health),
      ...[
        clientUrl,
        zone,
        mode,
        replicaCount,
        leaderCount,
        health === 'up' ? (maxLags.get(id) ?? 0) : 'unknown',
      ].map(String),
    ]),
  );
}

/**
 * @param {Group} group
 * @param {ClusterStatus} status
 */
function assessGroup({ leader, replicas }, { nodes }) {
  if (leader < 0) {
    return { severity: 'error', description: 'no known leader' };
  }
  const servingCount = replicas.filter(
    ({ node, waitingFor }) =>
      !waitingFor && nodes.some(({ id, health }) => id === node && health === 'up'),
  ).length;
  return {
    severity: servingCount === replicas.length ? 'success' : 'warning',
    description: `${servingCount} of ${formatCount(replicas.length, 'replica')} serving`,
  };
}
