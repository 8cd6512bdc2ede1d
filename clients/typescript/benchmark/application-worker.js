import { parentPort } from 'node:worker_threads';
import { MeasuredApplication } from './measured-application.js';

const application = new MeasuredApplication();
parentPort.on('message', ({ name, parameters, port }) =>
  application.runCommand(name, parameters).then(
    (result) => port.postMessage({ result }),
    (error) => port.postMessage({ error: String(error) }),
  ),
);
