// The modal dialog in which every irreversible decision is made. It shows one immutable step at a
// time, and a step's actions capture what that step shows. So nothing that a refresh does to the
// page can change the target of a click.
import { html, nothing, render } from 'lit-html';
import { keyed } from 'lit-html/directives/keyed.js';
import { saveFocus } from './focus.js';
import { formatError } from './format.js';
import { renderActionButton, renderAlert } from './view.js';

/** A step's actions are disabled for this long, so input meant for the last step has no effect. */
const ACTIVATION_DELAY_MILLIS = 500;
const CHECK_INTERVAL_MILLIS = 2000;

/**
 * @typedef {object} Action
 * @property {string} label
 * @property {string} [className]
 * @property {() => Promise<Step | undefined> | Step | undefined} run returns the next step, if any
 *
 * @typedef {object} Step
 * @property {string} title
 * @property {string} [notice] a warning that stays visible while `content` scrolls
 * @property {unknown} content
 * @property {string} [closeLabel]
 * @property {Action[]} [actions]
 * @property {() => Promise<Step | undefined>} [findReplacement] is polled while the step is shown,
 *   and returns a step if `content` is outdated
 *
 * @typedef {{step: Step, phase: 'opening' | 'ready' | 'running', errorText: string}} State
 */

/** @type {State | undefined} */
let currentState;
/** The outcome of an action is shown only if this has not changed since the action started. */
let resetCount = 0;
/** Takes effect if the element that opened the dialog has been removed by the time it closes. */
let restoreFocus = saveFocus();

const element = document.body.appendChild(document.createElement('dialog'));
element.setAttribute('aria-labelledby', 'dialog-title');
element.addEventListener('cancel', (event) => {
  if (currentState?.phase === 'running') {
    event.preventDefault();
  }
});
// The event is asynchronous, so another step may have opened the dialog again.
element.addEventListener('close', () => {
  if (!element.open) {
    closeDialog();
  }
});

/** Closes the dialog, and keeps every action that is still running from opening it again. */
export function resetDialog() {
  resetCount++;
  closeDialog();
}

/** Closes the dialog, and removes its content from the page. */
function closeDialog() {
  currentState = undefined;
  element.close();
  render(undefined, element);
  restoreFocus();
}

/** @param {Step} step */
export function showStep(step, errorText = '') {
  /** @type {State} */
  const state = { step, phase: 'opening', errorText };
  if (!element.open) {
    restoreFocus = saveFocus();
  }
  currentState = state;
  setPhase(state, 'opening');
  element.showModal();
  element.querySelector('h2')?.focus();
  setTimeout(() => setPhase(state, 'ready'), ACTIVATION_DELAY_MILLIS);
  void watchStep(state);
}

/**
 * Opens the dialog at once, and shows the result of `loadStep` unless it was closed before.
 *
 * @param {string} title
 * @param {() => Promise<Step>} loadStep
 */
export async function showLoadedStep(title, loadStep) {
  const placeholder = { title, content: html`<p class="hint">Loading…</p>` };
  showStep(placeholder);
  const step = await loadStep().catch((/** @type {unknown} */ error) => ({
    title,
    content: renderAlert('error', formatError(error)),
  }));
  if (currentState?.step === placeholder) {
    showStep(step);
  }
}

/** @param {State} state */
async function watchStep(state) {
  const isIdle = () => state === currentState && state.phase !== 'running';
  while (state.step.findReplacement && isIdle()) {
    await new Promise((resolve) => setTimeout(resolve, CHECK_INTERVAL_MILLIS));
    // A failed check is repeated. The server checks each decision in any case.
    const replacement = isIdle() && (await state.step.findReplacement().catch(() => undefined));
    if (replacement && isIdle()) {
      showStep(replacement);
    }
  }
}

/**
 * A browser closes the dialog at the second Escape also while an action runs. The outcome then opens
 * it again.
 *
 * @param {State} state
 * @param {Action} action
 */
async function runAction(state, action) {
  if (state !== currentState) {
    return;
  }
  const initialResetCount = resetCount;
  setPhase(state, 'running');
  const [result] = await Promise.allSettled([(async () => action.run())()]);
  if (resetCount !== initialResetCount) {
    return;
  }
  if (result.status === 'rejected') {
    const { step } = state;
    showStep(
      state === currentState ? step : { title: step.title, content: '' },
      formatError(result.reason),
    );
  } else if (result.value) {
    showStep(result.value);
  } else if (state === currentState) {
    closeDialog();
  }
}

/**
 * @param {State} state
 * @param {State['phase']} phase
 */
function setPhase(state, phase) {
  state.phase = phase;
  if (state === currentState) {
    render(keyed(state, renderState(state)), element);
  }
}

/** @param {State} state */
function renderState(state) {
  const { step, phase, errorText } = state;
  const buttons = step.actions?.map((action) =>
    renderActionButton(action.label, () => runAction(state, action), {
      className: action.className,
      isDisabled: phase !== 'ready',
    }),
  );
  return html`<h2 id="dialog-title" tabindex="-1">${step.title}</h2>
    ${renderAlert('warning', step.notice)}
    <div class="content" tabindex="0" aria-busy=${phase === 'running'}>${step.content}</div>
    ${renderAlert('error', errorText)}
    ${phase === 'running' ? html`<p class="actions" role="status"><progress aria-hidden="true"></progress> Waiting for the server…</p>` : nothing}
    <footer class="actions">
      ${renderActionButton(step.closeLabel ?? (buttons?.length ? 'Cancel' : 'Close'), closeDialog, {
        isDisabled: phase === 'running',
      })}
      ${buttons}
    </footer>`;
}
