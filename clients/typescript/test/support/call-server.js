import { EventEmitter, on, once } from 'node:events';
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';

/** Calls the functions of an application that runs `serveCalls` in another process, one at a time. */
export class CallServer {
  #events = new EventEmitter();
  #requests = on(this.#events, 'request');
  #server;
  /** The response on which the application waits for its next call. */
  #response;

  /** @param files the bodies of GET responses, by path */
  static async start(files = {}) {
    const calls = new CallServer();
    calls.#server = createServer(async (request, response) => {
      if (request.url === '/calls') {
        calls.#events.emit('request', response, await json(request));
      } else {
        const contentType = request.url.endsWith('.js') ? 'text/javascript' : 'text/html';
        response.writeHead(request.url in files ? 200 : 404, { 'Content-Type': contentType });
        response.end(files[request.url]);
      }
    });
    await once(calls.#server.listen(0, '127.0.0.1'), 'listening');
    calls.port = calls.#server.address().port;
    calls.origin = `http://127.0.0.1:${calls.port}`;
    return calls;
  }

  /** Makes the calls fail if the process `child` does not start, or ends. */
  watchProcess(child) {
    const fail = (cause) => {
      if (this.#events.listenerCount('error') > 0) {
        this.#events.emit('error', new Error(`${child.spawnfile} ended: ${cause}`));
      }
    };
    child.on('error', fail).on('exit', fail);
  }

  async call(...nameAndParameters) {
    this.#response ??= (await this.#requests.next()).value[0];
    this.#response.end(JSON.stringify(nameAndParameters));
    const [response, { value, error }] = (await this.#requests.next()).value;
    this.#response = response;
    if (error) {
      throw Object.assign(new Error(error.message), { name: error.name });
    }
    return value;
  }

  close() {
    this.#server.close().closeAllConnections();
  }
}
