// Starts an application on each platform, in a new process or isolate, so that its code is not compiled yet.
import { once } from 'node:events';
import { join } from 'node:path';
import { Worker } from 'node:worker_threads';
import { launchBrowser, serveModule } from '../test/support/browser.js';
import { JavaProcess } from '../test/write-rules/java-process.js';

/** A browser's store belongs to its origin, so all runs share this server. */
export const pageServer = await serveModule(new URL('measured-application.js', import.meta.url));

/** Each function takes the store's directory, and returns `runCommand`, `stop` and the `path` of the store. */
export const LAUNCHERS = { Java: launchJava, 'Node.js': launchWorker, Chromium: launchChromium };

function launchJava(directory) {
  const javaProcess = new JavaProcess([]);
  const { runCommand } = javaProcess.createApplication();
  return { runCommand, stop: () => javaProcess.stop(), path: join(directory, 'store.db') };
}

function launchWorker(directory) {
  const worker = new Worker(new URL('application-worker.js', import.meta.url));
  const runCommand = async (name, parameters) => {
    const { port1, port2 } = new MessageChannel();
    worker.postMessage({ name, parameters, port: port2 }, [port2]);
    const [{ result, error }] = await once(port1, 'message');
    port1.close();
    if (error) {
      throw new Error(error);
    }
    return result;
  };
  return { runCommand, stop: () => worker.terminate(), path: join(directory, 'store.db') };
}

async function launchChromium(directory) {
  const browser = await launchBrowser(directory);
  const page = await browser.newPage();
  await page.goto(pageServer.origin);
  const application = await page.evaluateHandle(
    () => new globalThis.bundle.MeasuredApplication(globalThis.bundle.openIndexedDbStore),
  );
  const runCommand = (...command) =>
    application.evaluate(
      (target, [name, parameters]) => target.runCommand(name, parameters),
      command,
    );
  return { runCommand, stop: () => browser.close(), path: 'store' };
}
