import { AdminApi } from '#console/admin-api.js';
import { formatError } from '#console/format.js';
import { HeldPanel } from '#console/held-panel.js';
import { Poller, renderPanel } from '#console/poller.js';
import { mountPage, renderAlert, updatePage } from '#console/view.js';
import { html, nothing } from 'lit-html';
import { AssignmentPanel } from './assignment-panel.js';
import type { DemoConfig } from './config.js';
import { StoredValue } from './stored-value.js';
import { renderTablet } from './tablet-view.js';
import { Tablet } from './tablet.js';
import { capitalizeWord } from './texts.js';

const STORAGE_PREFIX = 'epochsync-demo/';
const POLL_INTERVAL_MILLIS = 1000;

async function deleteOtherRuns(runPrefix: string): Promise<void> {
  const isOfOtherRun = (name: string): boolean =>
    name.startsWith(STORAGE_PREFIX) && !name.startsWith(runPrefix);
  const databases = (await indexedDB.databases()).map(({ name }) => name ?? '');
  for (const name of databases.filter(isOfOtherRun)) {
    indexedDB.deleteDatabase(name);
  }
  for (const name of Object.keys(localStorage).filter(isOfOtherRun)) {
    localStorage.removeItem(name);
  }
}

async function startDemo(): Promise<void> {
  const config = (await (await fetch('config.json')).json()) as DemoConfig;
  const runPrefix = `${STORAGE_PREFIX}${config.runId}/`;
  await deleteOtherRuns(runPrefix);
  const isLinkSlow = new StoredValue(`${runPrefix}slow-link`, false);
  const tablets = await Promise.all(
    config.tablets.map((tablet) =>
      Tablet.open(tablet, config, runPrefix + tablet.user, () => isLinkSlow.getValue()),
    ),
  );
  const api = new AdminApi(config.baseUrls, config.adminToken);
  // The tablets work without a node, and the panels need the token's scopes.
  const panels = new Poller(async () => {
    await api.refreshSession();
    return [new AssignmentPanel(api, config), new HeldPanel(api)];
  });
  const consoleUrl = `${config.baseUrls[0]}/console/#token=${config.adminToken}`;
  mountPage(
    () =>
      html`<header>
          <h1>epochsync <span>demo</span></h1>
          <ol class="steps">
            <li>Take a tablet offline</li>
            <li>Write or edit a note</li>
            <li>Reassign or purge that patient</li>
            <li>Reconnect</li>
          </ol>
          <button
            class="switch"
            role="switch"
            title="1 Mbit/s and a round trip of 150 ms for each tablet"
            aria-checked=${isLinkSlow.getValue()}
            @click=${() => isLinkSlow.setValue(!isLinkSlow.getValue())}
          >
            Slow link
          </button>
          <a href=${consoleUrl} target="_blank" rel="noreferrer">Operator console</a>
        </header>
        <nav id="shortcuts" aria-label="Parts of the demo">
          ${[...config.tablets.map(({ team }) => team), 'administrator'].map(
            (id) => html`<a href="#${id}">${capitalizeWord(id)}</a>`,
          )}
        </nav>
        <main>
          ${tablets.map(renderTablet)}
          <section id="administrator" aria-label="Administrator">
            ${panels.value?.map((panel) => panel.render()) ?? renderPanel('Assignments', panels, () => nothing)}
          </section>
        </main>`,
  );
  // The panels' ages advance while no response arrives.
  setInterval(updatePage, POLL_INTERVAL_MILLIS);
  await panels.refresh();
  while (!panels.value) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
    await panels.refresh();
  }
  panels.value.forEach(({ poller }) => poller.start(POLL_INTERVAL_MILLIS));
}

try {
  await startDemo();
} catch (error) {
  mountPage(() => renderAlert('error', formatError(error)));
}
