import { html } from 'lit-html';

/** The number of values that fill a chart. */
export const CHART_LENGTH = 60;

/**
 * Renders one bar for each value, with the newest at the right edge.
 *
 * @param {number[]} values oldest first
 * @param {number} peak the value of a bar of full height
 */
export function renderBarChart(values, peak) {
  const bars = values.map(
    (value, index) => `M${CHART_LENGTH - values.length + index} 1v${-value / (peak || 1)}h1V1`,
  );
  return html`<svg
    class="chart"
    viewBox="0 0 ${CHART_LENGTH} 1"
    preserveAspectRatio="none"
    aria-hidden="true"
  >
    <path d=${bars.join('')}></path>
  </svg>`;
}
