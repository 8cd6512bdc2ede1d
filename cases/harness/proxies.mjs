/** Loopback proxies between a device and the nodes. */
import { once } from 'node:events';
import http from 'node:http';
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const SEGMENT_BYTES = 1400;

/** Binds `server` to a free loopback port, and returns its base URL. */
export async function startServer(server) {
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return `http://127.0.0.1:${server.address().port}`;
}

/** Starts one server for each node, and returns the value of the device option `proxyUrls`. */
async function startProxies(cluster, createServer) {
  const proxyUrls = {};
  for (const url of cluster.baseUrls)
    {proxyUrls[url] = await startServer(createServer(Number(new URL(url).port)));}
  return proxyUrls;
}

/** `interceptRequest(request, body, response)` returns true if it has answered the request. */
export function startHttpProxies(cluster, interceptRequest) {
  return startProxies(cluster, (port) =>
    http.createServer(async (request, response) => {
      const body = Buffer.concat(await request.toArray().catch(() => []));
      if (interceptRequest(request, body, response)) {return;}
      const options = {
        host: '127.0.0.1',
        port,
        method: request.method,
        path: request.url,
        headers: request.headers,
      };
      const upstream = http.request(options, (received) => {
        response.writeHead(received.statusCode, received.headers);
        received.on('error', () => response.destroy()).pipe(response);
      });
      upstream.on('error', () => response.destroy()).end(body);
    }),
  );
}

/** Resets each request whose path matches the regular expression `link.blockedPath`, which may change. */
export function startBlockingProxies(cluster, link) {
  return startHttpProxies(cluster, (request, body, response) => {
    const isBlocked = Boolean(link.blockedPath?.test(request.url));
    if (isBlocked) {response.destroy();}
    return isBlocked;
  });
}

/**
 * Forwards TCP under the conditions in `link`, which may change: `uploadBytesPerSecond`, `maxConnectionBytes`, and
 * `generation`. A connection of an earlier generation stays open and forwards nothing.
 */
export function startTcpProxies(cluster, link) {
  return startProxies(cluster, (port) =>
    net.createServer((client) => {
      const upstream = net.connect(port, '127.0.0.1');
      const { generation } = link;
      let byteCount = 0;
      const forwardBytes = async (source, target) => {
        for await (const chunk of source) {
          for (
            let offset = 0;
            offset < chunk.length && generation === link.generation;
            offset += SEGMENT_BYTES
          ) {
            const segment = chunk.subarray(offset, offset + SEGMENT_BYTES);
            const bytesPerSecond = source === client && link.uploadBytesPerSecond;
            if (bytesPerSecond) {await sleep((segment.length * 1000) / bytesPerSecond);}
            byteCount += segment.length;
            if (target.destroyed || byteCount > link.maxConnectionBytes) {return;}
            target.write(segment);
          }
        }
      };
      for (const [source, target] of [
        [client, upstream],
        [upstream, client],
      ]) {
        source.setNoDelay().on('error', () => {});
        forwardBytes(source, target)
          .catch(() => {})
          .then(() => generation === link.generation && target.destroySoon());
      }
    }),
  );
}
