import js from '@eslint/js';
import { defineConfig } from 'eslint/config';
import globals from 'globals';
import typescript from 'typescript-eslint';

export default defineConfig(
  { ignores: ['**/dist/', '**/target/', 'clients/react-native-test/*.ts'] },
  js.configs.recommended,
  {
    languageOptions: { globals: { ...globals.browser, ...globals.node } },
    rules: {
      curly: 'error',
      eqeqeq: 'error',
      'prefer-const': 'error',
      'no-restricted-properties': [
        'error',
        ...['innerHTML', 'outerHTML', 'insertAdjacentHTML'].map((property) => ({
          property,
          message: 'Use a lit-html template, which never parses its values as HTML.',
        })),
      ],
    },
  },
  {
    files: ['**/*.ts', 'server/src/main/**/*.js'],
    extends: [typescript.configs.strictTypeChecked],
    languageOptions: {
      parserOptions: { project: ['clients/typescript/tsconfig.json', 'web/tsconfig.json'] },
    },
    rules: {
      '@typescript-eslint/no-confusing-void-expression': ['error', { ignoreArrowShorthand: true }],
      '@typescript-eslint/restrict-template-expressions': ['error', { allowNumber: true }],
    },
  },
  {
    files: ['clients/typescript/src/**'],
    rules: {
      'no-restricted-syntax': [
        'error',
        ...[
          'MemberExpression[property.name=throwIfAborted]',
          'CallExpression[callee.property.name=abort][arguments.length=1]',
        ].map((selector) => ({ selector, message: 'React Native lacks this. Use abort.ts.' })),
      ],
    },
    ignores: ['**/abort.ts'],
  },
);
