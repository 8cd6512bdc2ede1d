import { once } from 'node:events';
import { connect, createServer } from 'node:net';

const PACKET_PAYLOAD_BYTES = 1448;
const PACKET_HEADER_BYTES = 52;
/** The certificates and keys that a TLS handshake would send to the client. */
const HANDSHAKE_BYTES = 4000;

/** One direction of the link. Its connections take turns, packet by packet. */
class Channel {
  byteCount = 0;
  #senders = new Set();
  #idleMillis = 0;
  #timer;

  constructor(bitsPerSecond, delayMillis) {
    Object.assign(this, { bitsPerSecond, delayMillis });
  }

  /** Sends the first of `sender.packets` at each turn, and passes it to `sender.deliver` later. */
  addSender(sender) {
    this.#senders.add(sender);
    if (!this.#timer) {
      this.#idleMillis = Math.max(this.#idleMillis, performance.now());
      this.#sendDuePackets();
    }
  }

  #sendDuePackets() {
    while (this.#senders.size > 0 && this.#idleMillis <= performance.now()) {
      const [sender] = this.#senders;
      this.#senders.delete(sender);
      const packet = sender.packets.shift();
      if (packet) {
        const wireBytes = packet.length + PACKET_HEADER_BYTES;
        this.byteCount += wireBytes;
        this.#idleMillis += (8000 * wireBytes) / this.bitsPerSecond;
        sender.deliver(packet, this.#idleMillis + this.delayMillis);
        this.#senders.add(sender);
      }
    }
    this.#timer =
      this.#senders.size > 0 &&
      setTimeout(() => this.#sendDuePackets(), this.#idleMillis - performance.now());
  }
}

/**
 * A TCP proxy for each node, with one bandwidth for all connections. A new connection costs the two
 * round trips of TCP and TLS 1.3. It loses no packet, and has no slow start.
 */
export class ThrottledLink {
  /** The URL of each node's proxy. */
  urls = [];
  #nodeUrls;
  #servers = [];
  #sockets = new Set();
  #roundTripMillis;
  #uplink;
  #downlink;

  static async start(nodeUrls, bitsPerSecond, roundTripMillis) {
    const link = new ThrottledLink();
    link.#nodeUrls = nodeUrls;
    link.#roundTripMillis = roundTripMillis;
    link.#uplink = new Channel(bitsPerSecond, roundTripMillis / 2);
    link.#downlink = new Channel(bitsPerSecond, roundTripMillis / 2);
    for (const url of nodeUrls) {
      const server = createServer({ noDelay: true }, (client) => link.#connectNode(client, url));
      await once(server.listen(0, '127.0.0.1'), 'listening');
      link.#servers.push(server);
      link.urls.push(`http://127.0.0.1:${server.address().port}`);
    }
    return link;
  }

  getDownloadedBytes() {
    return this.#downlink.byteCount;
  }

  close() {
    this.#servers.forEach((server) => server.close());
    this.#sockets.forEach((socket) => socket.destroy());
  }

  #connectNode(client, url) {
    const node = connect({ host: '127.0.0.1', port: new URL(url).port, noDelay: true });
    for (const socket of [client, node]) {
      this.#sockets.add(socket);
      socket.on('error', () => socket.destroy());
    }
    const handshakeMillis =
      2 * this.#roundTripMillis + (8000 * HANDSHAKE_BYTES) / this.#downlink.bitsPerSecond;
    setTimeout(() => forwardBytes(client, node, this.#uplink, (bytes) => bytes), handshakeMillis);
    forwardBytes(node, client, this.#downlink, (bytes) => this.#replaceNodeUrls(bytes));
  }

  /** The client must not learn the nodes' own URLs. All ports have five digits. */
  #replaceNodeUrls(bytes) {
    if (!bytes.includes('"replicas"')) {
      return bytes;
    }
    const text = bytes
      .toString('latin1')
      .replace(/(?<=")http:[^"]+/g, (url) => this.urls[this.#nodeUrls.indexOf(url)]);
    return Buffer.from(text, 'latin1');
  }
}

/** An empty packet closes `target`. */
function forwardBytes(source, target, channel, convertBytes) {
  let delivery = Promise.resolve();
  const sender = {
    packets: [],
    deliver: (packet, arrivalMillis) => {
      const arrival = new Promise((resolve) => {
        setTimeout(resolve, arrivalMillis - performance.now());
      });
      delivery = delivery
        .then(() => arrival)
        .then(() => (packet.length > 0 ? target.write(packet) : target.destroy()));
      if (sender.packets.length === 0) {
        source.resume();
      }
    },
  };
  source.on('data', (chunk) => {
    const bytes = convertBytes(chunk);
    for (let start = 0; start < bytes.length; start += PACKET_PAYLOAD_BYTES) {
      sender.packets.push(bytes.subarray(start, start + PACKET_PAYLOAD_BYTES));
    }
    source.pause();
    channel.addSender(sender);
  });
  source.on('close', () => {
    sender.packets.push(Buffer.alloc(0));
    channel.addSender(sender);
  });
  target.on('close', () => (sender.packets.length = 0));
}
