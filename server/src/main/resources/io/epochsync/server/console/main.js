import { html, nothing } from 'lit-html';
import { AdminApi, hasStatus } from './admin-api.js';
import { resetDialog } from './dialog.js';
import { formatError } from './format.js';
import { Poller } from './poller.js';
import { POLL_INTERVAL_MILLIS, Sections } from './sections.js';
import { mountPage, renderAlert, updatePage } from './view.js';

const TOKEN_KEY = 'epochsync-token';
const SESSION_CHECK_INTERVAL_MILLIS = 250;

/**
 * Undefined while signed out. `sections` exists once a node has accepted the token.
 *
 * @type {{token: string, api: AdminApi, poller: Poller<void>, sections?: Sections} | undefined}
 */
let session;
let signOutReason = '';

/** @param {string} token */
function signIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  const api = new AdminApi([location.origin], token);
  const poller = new Poller(async () => {
    await api.refreshSession();
    if (session?.api === api && !session.sections) {
      session.sections = new Sections(api);
      session.sections.updatePolling();
    }
  });
  session = { token, api, poller };
  poller.start(POLL_INTERVAL_MILLIS);
  updatePage();
}

function signOut(reason = '') {
  sessionStorage.removeItem(TOKEN_KEY);
  history.replaceState(null, '', location.pathname);
  session?.poller.stop();
  session?.sections?.stopPolling();
  const warning = session?.api.hasPendingChange()
    ? 'A decision was sent before the sign-out and was not confirmed. It may have taken effect.'
    : '';
  signOutReason = `${reason} ${warning}`.trim();
  session?.api.close();
  session = undefined;
  resetDialog();
  updatePage();
  document.getElementById('token')?.focus();
}

/**
 * Signs out if the token is invalid or permits no panel, or if a later page of this tab has signed
 * out while this one was in the back/forward cache. Otherwise updates the panels' ages.
 */
function checkSession() {
  const error = session?.poller.error;
  if (hasStatus(error, 401) || hasStatus(error, 403)) {
    signOut(`The token was refused. ${formatError(error)}`);
  } else if (session?.sections?.isEmpty()) {
    signOut('The token permits no part of the console. The scope admin:read shows all of them.');
  } else if (session && session.token !== sessionStorage.getItem(TOKEN_KEY)) {
    signOut();
  } else {
    updatePage();
  }
}

/** Signs in with the fragment's token, or else shows the section that the fragment names. */
function applyFragment() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    signOut();
    signIn(token);
  } else {
    session?.sections?.updatePolling();
    updatePage();
  }
}

function renderSignInForm() {
  const onSubmit = (/** @type {Event & {target: HTMLFormElement}} */ event) => {
    event.preventDefault();
    signIn(event.target.querySelector('input')?.value.trim() ?? '');
  };
  return html`<form class="card" id="sign-in" @submit=${onSubmit}>
    <h2>Sign in</h2>
    ${renderAlert('error', signOutReason)}
    <label for="token">Administrator's or reviewer's token</label>
    <input
      id="token"
      type="password"
      autocomplete="off"
      pattern="\\s*[\\w.\\-]+\\s*"
      title="A JWT"
      required
      autofocus
    />
    <p class="hint">
      It is kept until this tab is closed. For a development cluster, run
      <code>bin/epochsync token --admin</code>.
    </p>
    <button class="primary">Sign in</button>
  </form>`;
}

function renderContent() {
  if (!session) {
    return renderSignInForm();
  }
  const { error } = session.poller;
  return (
    session.sections?.renderPanels() ??
    html`<div class="card" id="sign-in">
      <p role="status">Checking the token…</p>
      ${error === undefined ? nothing : renderAlert('error', formatError(error))}
      <button @click=${() => signOut()}>Cancel</button>
    </div>`
  );
}

function renderConsole() {
  const controls =
    session?.sections &&
    html`${session.sections.renderNavigation()}
      <div class="account">
        <span class="hint">${session.api.getUser()}</span>
        <button @click=${() => signOut()}>Sign out</button>
      </div>`;
  return html`<header>
      <h1>epochsync <span>console</span></h1>
      ${controls}
    </header>
    <main tabindex="-1">${renderContent()}</main>`;
}

mountPage(renderConsole);
const storedToken = sessionStorage.getItem(TOKEN_KEY);
if (storedToken) {
  signIn(storedToken);
}
applyFragment();
addEventListener('hashchange', applyFragment);
addEventListener('pageshow', checkSession);
setInterval(checkSession, SESSION_CHECK_INTERVAL_MILLIS);
