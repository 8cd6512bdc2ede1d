import { AdminApi } from '#console/admin-api.js';
import { getElement, runAction, startPolling } from '#console/dom.js';
import { HeldPanel } from '#console/held-panel.js';
import { AssignmentPanel } from './assignment-panel.js';
import type { DemoConfig } from './config.js';
import { Tablet } from './tablet.js';

const DATABASE_PREFIX = 'epochsync-demo/';
const POLL_INTERVAL_MILLIS = 1000;

async function startDemo(): Promise<void> {
  const config = (await (await fetch('config.json')).json()) as DemoConfig;
  const [baseUrl] = config.baseUrls;
  getElement('#console-link').setAttribute(
    'href',
    `${baseUrl}/console/#token=${config.adminToken}`,
  );

  const runPrefix = `${DATABASE_PREFIX}${config.runId}/`;
  for (const { name } of await indexedDB.databases()) {
    if (name?.startsWith(DATABASE_PREFIX) && !name.startsWith(runPrefix)) {
      indexedDB.deleteDatabase(name);
    }
  }
  for (const tabletConfig of config.tablets) {
    const tablet = await Tablet.open(tabletConfig, config.baseUrls, runPrefix + tabletConfig.user);
    getElement('main').append(tablet.element);
  }

  const api = new AdminApi(baseUrl, config.adminToken);
  const panels = [
    new AssignmentPanel(api, getElement('#assignments'), config),
    new HeldPanel(api, getElement('#held')),
  ];
  startPolling(
    () => Promise.all(panels.map((panel) => panel.refresh())),
    POLL_INTERVAL_MILLIS,
    '#administrator .alert',
  );
}

await runAction(startDemo);
