import { AdminApi } from './admin-api.js';
import { ClusterPanel } from './cluster-panel.js';
import { getElement, startPolling } from './dom.js';
import { HeldPanel } from './held-panel.js';
import { PurgePanel } from './purge-panel.js';
import { StormPanel } from './storm-panel.js';

const TOKEN_KEY = 'epochsync-token';
const POLL_INTERVAL_MILLIS = 2000;

/** @param {string} token */
function startConsole(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement('#sign-in').hidden = true;
  getElement('#sign-out').hidden = getElement('main').hidden = false;
  const api = new AdminApi(location.origin, token);
  const cluster = new ClusterPanel(api, getElement('#cluster .content'));
  const panels = {
    cluster,
    storm: new StormPanel(() => cluster.getStatus(), getElement('#storm .content')),
    purges: new PurgePanel(api, getElement('#purges .content')),
    held: new HeldPanel(api, getElement('#held .content')),
  };
  // Each panel fails by itself, so a token with only some scopes still shows the other panels.
  for (const [id, panel] of Object.entries(panels)) {
    startPolling(() => panel.refresh(), POLL_INTERVAL_MILLIS, `#${id} .alert`);
  }
}

getElement('#sign-in').onsubmit = (event) => {
  event.preventDefault();
  startConsole(/** @type {HTMLInputElement} */ (getElement('#token')).value.trim());
};
getElement('#sign-out').onclick = () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
};

const token =
  new URLSearchParams(location.hash.slice(1)).get('token') ?? sessionStorage.getItem(TOKEN_KEY);
history.replaceState(null, '', location.pathname);
if (token) {
  startConsole(token);
} else {
  getElement('#sign-in').hidden = false;
}
