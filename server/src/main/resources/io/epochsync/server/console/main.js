import { html, nothing } from 'lit-html';
import { AdminApi, hasStatus } from './admin-api.js';
import { ClusterPanel } from './cluster-panel.js';
import { resetDialog } from './dialog.js';
import { formatError } from './format.js';
import { HeldPanel } from './held-panel.js';
import { PurgePanel } from './purge-panel.js';
import { StormPanel } from './storm-panel.js';
import { mountPage, renderAlert, updatePage } from './view.js';

const TOKEN_KEY = 'epochsync-token';
const POLL_INTERVAL_MILLIS = 2000;
const SESSION_CHECK_INTERVAL_MILLIS = 250;

/**
 * Empty while signed out. Each panel fails by itself, so a token needs only some of the scopes.
 *
 * @type {(StormPanel | ClusterPanel | PurgePanel | HeldPanel)[]}
 */
let panels = [];
/** @type {{api: AdminApi, token: string} | undefined} */
let session;
let signOutReason = '';

/** @param {string} token */
function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  const api = new AdminApi([location.origin], token);
  session = { api, token };
  const cluster = new ClusterPanel(api);
  const storm = new StormPanel(() => cluster.getNodes());
  const held = new HeldPanel(api);
  panels = api.findReviewTeams() ? [held] : [storm, cluster, new PurgePanel(api), held];
  panels.forEach(({ poller }) => poller.start(POLL_INTERVAL_MILLIS));
  updatePage();
}

function signOut(reason = '') {
  sessionStorage.removeItem(TOKEN_KEY);
  panels.forEach(({ poller }) => poller.stop());
  panels = [];
  const warning = session?.api.hasPendingChange()
    ? 'A decision was sent before the sign-out and was not confirmed. It may have taken effect.'
    : '';
  signOutReason = `${reason} ${warning}`.trim();
  session?.api.close();
  session = undefined;
  resetDialog();
  updatePage();
}

/**
 * Signs out if the token is invalid or permits no panel, or if a later page of this tab has signed
 * out while this one was in the back/forward cache. Otherwise updates the panels' ages.
 */
function checkSession() {
  const errors = panels.map(({ poller }) => poller.error);
  const refusal = errors.every((error) => hasStatus(error, 403))
    ? errors[0]
    : errors.find((error) => hasStatus(error, 401));
  if (refusal) {
    signOut(`The token was refused. ${formatError(refusal)}`);
  } else if (session && session.token !== sessionStorage.getItem(TOKEN_KEY)) {
    signOut();
  } else {
    updatePage();
  }
}

function renderSignInForm() {
  const onSubmit = (/** @type {Event & {target: HTMLFormElement}} */ event) => {
    event.preventDefault();
    signIn(event.target.querySelector('input')?.value.trim() ?? '');
  };
  return html`<form class="card" id="sign-in" @submit=${onSubmit}>
    <h2><label for="token">Administrator token</label></h2>
    ${renderAlert('error', signOutReason)}
    <input
      id="token"
      type="password"
      autocomplete="off"
      pattern="\\s*[\\w.\\-]+\\s*"
      title="A JWT"
      required
    />
    <p class="hint">
      It is kept until this tab is closed. For a development cluster, run
      <code>bin/epochsync token --admin</code>.
    </p>
    <button class="primary">Sign in</button>
  </form>`;
}

function renderConsole() {
  const isSignedIn = panels.length > 0;
  return html`<header>
      <h1>epochsync <span>console</span></h1>
      ${isSignedIn ? html`<button @click=${() => signOut()}>Sign out</button>` : nothing}
    </header>
    ${isSignedIn ? html`<main>${panels.map((panel) => panel.render())}</main>` : renderSignInForm()}`;
}

const token =
  new URLSearchParams(location.hash.slice(1)).get('token') ?? sessionStorage.getItem(TOKEN_KEY);
history.replaceState(null, '', location.pathname);
if (token) {
  signIn(token);
}
mountPage(renderConsole);
addEventListener('pageshow', checkSession);
setInterval(checkSession, SESSION_CHECK_INTERVAL_MILLIS);
