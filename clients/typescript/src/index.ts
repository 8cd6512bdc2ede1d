export type { ClientOptions } from './config.js';
export {
  ApiError,
  ClientClosedError,
  GapError,
  IdentityError,
  MalformedDataError,
  NetworkError,
  OwnerUnknownError,
  QueryError,
  QuotaError,
  StoreError,
  TokenError,
  UnsentWritesError,
  UnverifiedWritesError,
} from './errors.js';
export type { ClientEvents, SyncProgress } from './listeners.js';
export type { PatientView } from './local/patient-views.js';
export type { Upload } from './local/pending-uploads.js';
export type { ReferenceData } from './local/reference-data.js';
export type { QueuedMutation } from './local/upload-queue.js';
export { getWriteState } from './local/write-state.js';
export type { WriteState } from './local/write-state.js';
export type { AttachmentContent, AttachmentInput } from './protocol/attachment.js';
export type { ConflictRules } from './protocol/conflict-rules.js';
export type { Notice, RemoveReason, ResyncReason } from './protocol/events.js';
export type { Dependency, History, ViewVersion } from './protocol/form.js';
export type { Identity, Owner } from './protocol/identity.js';
export { JsonText } from './protocol/json-text.js';
export type { JsonInput } from './protocol/json-text.js';
export type {
  AwaitingConflict,
  AwaitingWrite,
  Edit,
  Mutation,
  MutationResult,
  OperationInput,
} from './protocol/mutation.js';
export type { Operation, Records } from './protocol/operations.js';
export { findWriteRule } from './protocol/write-policy.js';
export type { WritePolicy, WriteRule } from './protocol/write-policy.js';
export type { IndexValue } from './query/index-values.js';
export type { QueryListener } from './query/query-runner.js';
export type { IndexDefinition, Query, QueryRow } from './query/query.js';
export type { StoreOptions } from './store/encrypted-store.js';
export { openIndexedDbStore } from './store/indexeddb-store.js';
export type { BootTime, Store, WriteBatch } from './store/store.js';
export type { TeamStatus } from './sync/pull-state.js';
export { SyncClient } from './sync-client.js';
