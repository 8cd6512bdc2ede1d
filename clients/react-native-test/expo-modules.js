import { fileURLToPath } from 'node:url';
import { build } from 'esbuild';
import { requireNativeModule } from './expo-native.js';

/** Returns `{SQLite, FileSystem}`: the JavaScript of both Expo packages, on top of expo-native.js. */
export async function loadExpoModules() {
  const { outputFiles } = await build({
    stdin: {
      contents:
        "export * as SQLite from 'expo-sqlite'; export * as FileSystem from 'expo-file-system';",
      resolveDir: fileURLToPath(new URL('.', import.meta.url)),
    },
    bundle: true,
    format: 'cjs',
    define: { __DEV__: 'false' },
    external: ['expo', 'expo-asset', 'expo-modules-core', 'react', 'react-native'],
    write: false,
  });
  const module = {};
  const peerExports = { requireNativeModule, createContext() {}, memo() {} };
  new Function('module', 'require', outputFiles[0].text)(module, () => peerExports);
  return module.exports;
}
