import { spawn } from 'node:child_process';
import { createInterface } from 'node:readline';

/**
 * Runs `source` in the read-eval-print loop of Hermes, which is its only input, and provides the
 * timers and the HTTP requests that hermes-globals.js asks for.
 */
export function startHermes(program, source) {
  const child = spawn(program, ['-w'], { stdio: ['pipe', 'pipe', 'inherit'] });
  const cancelFunctions = new Map();
  const runCallback = (id, value = null) =>
    child.stdin.write(`receiveMessage(${id}, ${quoteText(JSON.stringify(value))})\n`);
  child.stdin.on('error', () => child.kill());
  child.on('close', () => cancelFunctions.forEach((cancel) => cancel()));
  createInterface(child.stdout).on('line', (line) => {
    const json = /message (\S+)$/.exec(line)?.[1];
    if (!json) {
      if (!/^(>> )*(undefined)?$/.test(line)) {
        console.error(line);
      }
      return;
    }
    const { id, request, cancelledId, delayMillis, repeats } = JSON.parse(decodeURIComponent(json));
    if (cancelledId) {
      cancelFunctions.get(cancelledId)();
    } else if (request) {
      const controller = new AbortController();
      cancelFunctions.set(id, () => controller.abort());
      sendRequest(request, controller.signal).then(
        (response) => runCallback(id, response),
        () => runCallback(id),
      );
    } else {
      const timer = (repeats ? setInterval : setTimeout)(runCallback, delayMillis, id);
      cancelFunctions.set(id, () => clearTimeout(timer));
    }
  });
  child.stdin.write(`void (0, eval)(${quoteText(source)})\n`);
  return child;
}

/** Returns an expression for `text` that is one line of ASCII. */
function quoteText(text) {
  return `unescape('${escape(text)}')`;
}

async function sendRequest({ url, body, ...options }, signal) {
  const content = Array.isArray(body) ? Buffer.from(body) : body;
  const response = await fetch(url, { ...options, body: content, signal });
  return {
    status: response.status,
    responseHeaders: Array.from(response.headers, (header) => header.join(': ')).join('\r\n'),
    body: Buffer.from(await response.arrayBuffer()).toString('latin1'),
  };
}
