import './hermes-globals.js';
import 'whatwg-fetch';
import { AbortController } from 'abort-controller/dist/abort-controller.js';
import { decode, encode } from 'base-64';
import { encryptStore } from '../typescript/dist/store/encrypted-store.js';
import { createPortableCipher } from '../typescript/dist/store/portable-cipher.js';
import { createApplication, serveCalls } from '../typescript/test/support/platform-application.js';

Object.assign(globalThis, { AbortController, atob: decode, btoa: encode });

const tablesByName = new Map();

/** The Hermes command has no files. */
function openMemoryStore(name, { encryptionKey } = {}) {
  const tables = tablesByName.get(name) ?? { metadata: new Map(), segments: new Map() };
  tablesByName.set(name, tables);
  const store = {
    readMetadata: async () => new Map(tables.metadata),
    readSegments: async (keys) => keys.map((key) => tables.segments.get(key)),
    commit: async (batch) => {
      for (const [tableName, rows] of Object.entries(tables)) {
        batch[tableName].forEach((value, key) =>
          value === null ? rows.delete(key) : rows.set(key, value.slice()),
        );
      }
    },
    close: async () => undefined,
  };
  return encryptionKey ? encryptStore(store, createPortableCipher(encryptionKey)) : store;
}

globalThis.startApplication = (origin) =>
  void serveCalls(origin, createApplication(openMemoryStore));
