import { html, nothing } from 'lit-html';
import { repeat } from 'lit-html/directives/repeat.js';
import { renderBarChart } from './bar-chart.js';
import { formatCount } from './format.js';
import { Poller, renderPanel } from './poller.js';
import { renderAlert, renderBadge, renderTable, updatePage } from './view.js';

/**
 * @typedef {{requestMillis: number, cpuPressurePercent: number}} Sample
 * @typedef {{id: number, clientUrl: string, zone: string, mode: string, health: string,
 *   replicaCount: number, leaderCount: number, slowReason?: string | null,
 *   history: Sample[]} & Sample} ClusterNode
 * @typedef {{node: number, role: string, appliedIndex: number, lag: number,
 *   waitingFor?: string | null}} Replica
 * @typedef {{id: number, leader: number, teamCount: number, replicas: Replica[]}} Group
 * @typedef {{clusterId: string, isCurrent: boolean, isSettled: boolean, isClosed: boolean,
 *   teamCount: number, warnings: string[], nodes: ClusterNode[], controller: Group,
 *   partitions: Group[]}} ClusterStatus
 */

/** The nodes, the condition of each partition, and the replicas of the selected one. */
export class ClusterPanel {
  poller = new Poller(
    async () => /** @type {ClusterStatus} */ (await this.#api.getJson('cluster')),
  );
  #selectedGroupId = 0;
  #api;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
  }

  /** Renders nothing while every node is known to be up, and none is slow. */
  renderProblemBadge() {
    const status = this.poller.value;
    if (!status) {
      return nothing;
    }
    if (this.poller.isStale() || !status.isCurrent) {
      return renderBadge('error', 'unknown');
    }
    const downCount = status.nodes.filter(
      ({ mode, health }) => mode !== 'removed' && health !== 'up',
    ).length;
    if (downCount > 0) {
      return renderBadge('error', `${downCount} not up`);
    }
    const slowCount = status.nodes.filter(({ slowReason }) => slowReason).length;
    return slowCount > 0 ? renderBadge('warning', `${slowCount} slow`) : nothing;
  }

  render() {
    return renderPanel('Cluster', this.poller, (status) => {
      const groups = [...status.partitions, status.controller];
      const selected = groups.find(({ id }) => id === this.#selectedGroupId) ?? status.controller;
      const name = selected === status.controller ? 'Controller' : `Partition ${selected.id}`;
      const replicas = selected.replicas.toSorted((left, right) => left.node - right.node);
      return html`${renderSummary(status)} ${renderNodeTable(status, this.poller.isStale())}
        <h3>Partitions</h3>
        <div class="partitions" role="radiogroup" aria-label="Partitions">
          ${repeat(
            groups,
            ({ id }) => id,
            (group) => this.#renderGroupChoice(group, status),
          )}
        </div>
        <h3>${name}: ${assessGroup(selected, status).description}</h3>
        ${renderTable(replicas, ({ node }) => node, {
          Node: ({ node }) => node,
          Role: ({ role }) => role,
          'Applied index': ({ appliedIndex }) => appliedIndex,
          'Lag (entries)': ({ lag }) => lag,
          'Waiting for': ({ waitingFor }) => waitingFor,
        })}`;
    });
  }

  /**
   * Radio buttons make all groups one tab stop.
   *
   * @param {Group} group
   * @param {ClusterStatus} status
   */
  #renderGroupChoice(group, status) {
    const { severity, description } = assessGroup(group, status);
    const selectGroup = () => {
      this.#selectedGroupId = group.id;
      updatePage();
    };
    return html`<label class=${severity} title=${description}>
      <input
        type="radio"
        name="group"
        .checked=${group.id === this.#selectedGroupId}
        @change=${selectGroup}
      />
      ${group === status.controller ? 'controller' : group.id}
    </label>`;
  }
}

/** @param {ClusterStatus} status */
function renderSummary(status) {
  const { clusterId, isCurrent, isSettled, isClosed, partitions, teamCount, warnings } = status;
  const settlement = isSettled
    ? renderBadge('success', 'settled')
    : renderBadge('warning', 'not settled');
  return html`<p class="hint">
      ${isCurrent ? settlement : renderBadge('error', 'controller unavailable: cached placement')}
      ${formatCount(partitions.length, 'partition')}, ${formatCount(teamCount, 'team')}, cluster ID
      ${clusterId}
    </p>
    ${renderAlert('error', isClosed ? 'The cluster refuses tablets until it is opened after its restore.' : '')}
    ${warnings.map((warning) => renderAlert('warning', warning))}
    ${status.nodes.map(({ id, slowReason }) => renderAlert('warning', slowReason ? `Node ${id} is slow: ${slowReason}.` : ''))}`;
}

/**
 * @param {ClusterStatus} status
 * @param {boolean} isStale
 */
function renderNodeTable({ nodes, partitions }, isStale) {
  /** @type {Map<number, number>} */
  const maxLags = new Map();
  for (const { node, lag } of partitions.flatMap(({ replicas }) => replicas)) {
    maxLags.set(node, Math.max(lag, maxLags.get(node) ?? 0));
  }
  return renderTable(nodes, ({ id }) => id, {
    Node: ({ id }) => id,
    Health: (node) => (isStale ? renderBadge('neutral', 'unknown') : renderHealth(node)),
    URL: ({ clientUrl }) => clientUrl,
    Zone: ({ zone }) => zone,
    Mode: ({ mode }) => mode,
    Replicas: ({ replicaCount }) => replicaCount,
    Leaders: ({ leaderCount }) => leaderCount,
    'Highest lag (entries)': ({ id, health }) =>
      health === 'up' ? (maxLags.get(id) ?? 0) : 'unknown',
    'Push latency, 5 min': createChartColumn(nodes, 'requestMillis', ' ms'),
    'CPU pressure, 5 min': createChartColumn(nodes, 'cpuPressurePercent', '%'),
  });
}

/** @param {ClusterNode} node */
function renderHealth({ health, slowReason }) {
  if (health !== 'up') {
    return renderBadge('error', health);
  }
  return slowReason ? renderBadge('warning', 'slow') : renderBadge('success', health);
}

/**
 * The charts of all nodes have one scale, so that a slow node stands out.
 *
 * @param {ClusterNode[]} nodes
 * @param {keyof Sample} metric
 * @param {string} unit
 */
function createChartColumn(nodes, metric, unit) {
  const listValues = (/** @type {ClusterNode} */ { history }) =>
    history.map((sample) => sample[metric]);
  const findPeak = (/** @type {ClusterNode} */ node) => Math.max(0, ...listValues(node));
  const peak = Math.max(...nodes.map(findPeak));
  return (/** @type {ClusterNode} */ node) =>
    html`${node.health === 'up' ? `${node[metric]}${unit}` : 'unknown'}
      <small class="hint">peak ${findPeak(node)}${unit}</small>
      ${renderBarChart(listValues(node), peak)}`;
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
