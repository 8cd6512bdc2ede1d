export * from '../../dist/index.js';
export * from './fixture-runner.js';
