// The globals that React Native and Expo add to Hermes, on top of messages to hermes-process.js.
// fetch and AbortController are the packages that React Native itself uses.
const callbacks = new Map();
let nextId = 1;

function sendMessage(message, callback) {
  const id = nextId++;
  callbacks.set(id, callback);
  print(`message ${encodeURIComponent(JSON.stringify({ id, ...message }))}`);
  return id;
}

function cancelMessage(id) {
  if (callbacks.delete(id)) {
    sendMessage({ cancelledId: id });
  }
}

const encodeLatin1 = (text) => Uint8Array.from(text, (character) => character.charCodeAt(0));
const decodeLatin1 = (bytes) => Array.from(bytes, (byte) => String.fromCharCode(byte)).join('');

/** Like React Native's, it delivers a binary body only when that is complete. */
class XMLHttpRequest {
  responseType = '';
  headers = {};

  open(method, url) {
    Object.assign(this, { method, url });
  }

  setRequestHeader(name, value) {
    this.headers[name] = value;
  }

  getAllResponseHeaders() {
    return this.responseHeaders;
  }

  send(content) {
    const { method, url, headers } = this;
    const body = ArrayBuffer.isView(content) ? [...content] : content;
    this.id = sendMessage({ request: { method, url, headers, body } }, (response) => {
      if (response) {
        Object.assign(this, response, { response: encodeLatin1(response.body).buffer });
        this.onload();
      } else {
        this.onerror();
      }
    });
  }

  abort() {
    cancelMessage(this.id);
    this.onabort();
  }
}

Symbol.asyncIterator = Symbol.for('Symbol.asyncIterator');
// Hermes has this method since React Native 0.71. Its last command-line release is older.
Array.prototype.at = function (index) {
  return this[index < 0 ? this.length + index : index];
};

Object.assign(globalThis, {
  receiveMessage: (id, json) => void callbacks.get(id)?.(JSON.parse(json)),
  setTimeout: (callback, delayMillis) => sendMessage({ delayMillis }, callback),
  setInterval: (callback, delayMillis) => sendMessage({ delayMillis, repeats: true }, callback),
  clearTimeout: cancelMessage,
  clearInterval: cancelMessage,
  console: { assert() {}, error: print },
  performance: { now: Date.now },
  navigator: { product: 'ReactNative' },
  crypto: { getRandomValues: (bytes) => bytes.map(() => Math.random() * 256) },
  XMLHttpRequest,
  TextEncoder: class {
    encode = (text) => encodeLatin1(unescape(encodeURIComponent(text)));
  },
  TextDecoder: class {
    decode = (bytes) => decodeURIComponent(escape(decodeLatin1(bytes)));
  },
});
