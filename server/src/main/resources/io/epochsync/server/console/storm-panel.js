import { html } from 'lit-html';
import { CHART_LENGTH, renderBarChart } from './bar-chart.js';
import { formatCount } from './format.js';
import { Poller, renderPanel } from './poller.js';
import { renderBadge } from './view.js';

/**
 * @typedef {Map<string, number>} Series values by metric name and labels
 * @typedef {{timeMillis: number, series: Series}} Sample
 */

const SCRAPE_TIMEOUT_MILLIS = 5000;
const RESYNC_PATTERN = /^epochsync_resyncs_total\{reason="(\w+)"\}$/;
const NUMBER_FORMAT = new Intl.NumberFormat('en', {
  maximumSignificantDigits: 3,
  maximumFractionDigits: 1,
  roundingPriority: 'lessPrecision',
});

/** A counter is shown as a rate per second, and a gauge as its value. */
const FIGURES = [
  {
    label: 'Open pulls',
    name: 'epochsync_http_active_requests{route="POST /v1/teams/{team}/pull"}',
  },
  { label: 'Backlog pages/s', name: 'epochsync_pages_total{has_more="true"}' },
  { label: 'Final pages/s', name: 'epochsync_pages_total{has_more="false"}' },
  { label: 'MB sent/s', name: 'epochsync_pull_bytes_total', divisor: 1e6 },
  { label: 'Applied writes/s', name: 'epochsync_mutations_total{status="applied"}' },
  { label: '503 responses/s', name: 'epochsync_http_responses_total{status="503"}' },
];

/** The progress of a reconnection storm: the sum of every node's `/metrics`, with its history. */
export class StormPanel {
  /** @type {Map<string, Sample>} the last sample of each node, by its URL */
  #samples = new Map();
  /** @type {number[][]} the value of each figure after each refresh */
  #history = [];
  poller = new Poller(() => this.#sampleNodes());
  #api;

  /** @param {import('./admin-api.js').AdminApi} api */
  constructor(api) {
    this.#api = api;
  }

  async #sampleNodes() {
    const urls = this.#api.getNodeUrls();
    const previousSamples = this.#samples;
    const samples = (this.#samples = /** @type {Map<string, Sample>} */ (new Map()));
    await Promise.allSettled(urls.map(async (url) => samples.set(url, await scrapeNode(url))));
    if (samples.size === 0) {
      throw new Error('No node answered GET /metrics.');
    }
    const values = FIGURES.map(({ name, divisor = 1 }) =>
      [...samples].reduce(
        (sum, [url, sample]) =>
          sum + computeFigure(name, sample, previousSamples.get(url)) / divisor,
        0,
      ),
    );
    this.#history = [...this.#history, values].slice(-CHART_LENGTH);
    return { history: this.#history, samples: [...samples.values()], nodeCount: urls.length };
  }

  render() {
    return renderPanel('Catch-up', this.poller, ({ history, samples, nodeCount }) => {
      const figures = FIGURES.map(({ label }, index) =>
        renderFigure(
          label,
          history.map((row) => row[index] ?? 0),
        ),
      );
      const coverage = renderBadge(
        samples.length === nodeCount ? 'neutral' : 'warning',
        `sum of ${samples.length} of ${formatCount(nodeCount, 'node')}`,
      );
      return html`<div class="figures">${figures}</div>
        <p class="hint">
          ${coverage} Resyncs since these nodes started: ${formatResyncCounts(samples)}
        </p>`;
    });
  }
}

/**
 * @param {string} baseUrl
 * @returns {Promise<Sample>}
 */
async function scrapeNode(baseUrl) {
  const response = await fetch(`${baseUrl}/metrics`, {
    signal: AbortSignal.timeout(SCRAPE_TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    throw new Error(`${response.url} answered ${response.status}`);
  }
  const matches = (await response.text()).matchAll(/^(epochsync_.*) (\S+)$/gm);
  return {
    timeMillis: performance.now(),
    series: new Map(Array.from(matches, ([, name = '', value]) => [name, Number(value)])),
  };
}

/**
 * @param {string} name
 * @param {Sample} sample
 * @param {Sample | undefined} previous
 */
function computeFigure(name, { timeMillis, series }, previous) {
  const value = series.get(name) ?? 0;
  if (!/_total(\{|$)/.test(name)) {
    return value;
  }
  // A counter decreases when its node restarts.
  const increase = Math.max(0, value - (previous?.series.get(name) ?? 0));
  return previous ? (increase * 1000) / (timeMillis - previous.timeMillis) : 0;
}

/**
 * @param {string} label
 * @param {number[]} values oldest first
 */
function renderFigure(label, values) {
  const peak = Math.max(...values);

  return html`<figure aria-label=${label}>
    <p class="hint">${label}</p>
    <strong>${NUMBER_FORMAT.format(values.at(-1) ?? 0)}</strong>
    <small class="hint">peak ${NUMBER_FORMAT.format(peak)}</small>
    ${renderBarChart(values, peak)}
  </figure>`;
}

/** @param {Sample[]} samples */
function formatResyncCounts(samples) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const [name, count] of samples.flatMap(({ series }) => [...series])) {
    const reason = RESYNC_PATTERN.exec(name)?.[1];
    if (reason && count > 0) {
      counts.set(reason, count + (counts.get(reason) ?? 0));
    }
  }
  return (
    Array.from(counts, ([reason, count]) => `${reason} ${count.toLocaleString('en')}`).join(', ') ||
    'none'
  );
}
