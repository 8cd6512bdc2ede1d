export * from '../../dist/index.js';
export * from './fixture-runner.js';
export * from './released-store.js';
export * from './responses.js';
