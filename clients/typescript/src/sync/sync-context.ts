import type { ClientConfig } from '../config.js';
import type { Listeners } from '../listeners.js';
import type { LocalDatabase } from '../local/local-database.js';
import { MAX_UPLOAD_PATIENTS } from '../protocol/limits.js';
import { hasBodyStream } from './fetch-support.js';
import { PersistentPush } from './persistent-push.js';
import { PullState } from './pull-state.js';
import { PushState } from './pusher.js';
import { RequestOrder } from './request-order.js';
import { createStatusSizeLimit } from './status-check.js';
import { TokenSource } from './token-source.js';
import { Topology } from './topology.js';
import { Transfers } from './transfers.js';
import { UrgentRequests } from './urgent-requests.js';

interface TeamState {
  readonly pull: PullState;
  readonly push: PushState;
  readonly largePush: PushState;
}

/** What the sessions of one client share, so that none repeats the failures of the previous one. */
export class SyncContext {
  readonly tokens: TokenSource;
  readonly topology: Topology;
  readonly statusSize = createStatusSizeLimit();
  readonly pullOrder = new RequestOrder();
  readonly pushOrder = new RequestOrder();
  readonly persistentPush: PersistentPush = new PersistentPush(this);
  readonly urgentRequests = new UrgentRequests();
  readonly transfers: Transfers = new Transfers(this);
  /** Whether the latest request was answered by an open cluster. */
  isConnected = false;
  /** The history of the latest response that has named one. */
  receivedHistory: string | undefined;
  /** Whether `fetch` streams. Each response corrects it, because an application can replace `fetch`. */
  hasStreamingFetch = hasBodyStream(Response.prototype);
  private readonly teamStates = new Map<string | undefined, TeamState>();
  private priorityPatients: readonly string[] = [];
  /** A node without the capability refuses a pull that has that member. */
  private acceptsPriorityPatients = false;
  private acceptsUploadPatients = false;

  constructor(
    readonly config: ClientConfig,
    readonly database: LocalDatabase,
    readonly listeners: Listeners,
  ) {
    this.tokens = new TokenSource(config, database, listeners);
    this.topology = new Topology(config.baseUrls);
  }

  /**
   * Takes the headers `Epochsync-History` and `Date` of a response, before its body. A response
   * without `history` can be a proxy's.
   */
  async recordResponse(history: string | null, date: string | null): Promise<void> {
    this.receivedHistory = history ?? this.receivedHistory;
    const serverMillis = Date.parse(date ?? '');
    if (history !== null && !Number.isNaN(serverMillis)) {
      await this.database.read((state) => state.retentionClock.recordServerTime(serverMillis));
    }
    if (
      history !== null &&
      (await this.database.read(({ device }) => device.history !== history))
    ) {
      await this.database.transactOrDefer(({ replayer }) => replayer.recordHistory(history));
    }
    this.isConnected = history !== null;
  }

  /** Returns the teams that this client has pulled, except those whose removal it has confirmed. */
  listRegisteredTeams(): string[] {
    return [...this.teamStates].flatMap(([team, { pull }]) =>
      team !== undefined && pull.isRegistered ? [team] : [],
    );
  }

  setPriorityPatients(patients: readonly string[]): void {
    this.priorityPatients = patients;
    this.listPullStates().forEach((pull) => this.updatePullState(pull));
  }

  /** Takes the `capabilities` of a team list. */
  setCapabilities(capabilities: readonly unknown[]): void {
    this.acceptsPriorityPatients = capabilities.includes('priorityPatients');
    this.acceptsUploadPatients = capabilities.includes('uploadPatients');
    this.setPriorityPatients(this.priorityPatients);
  }

  listPullStates(): PullState[] {
    return Array.from(this.teamStates.values(), ({ pull }) => pull);
  }

  getTeamState(team: string | undefined): TeamState {
    let state = this.teamStates.get(team);
    if (!state) {
      state = {
        pull: new PullState(this.config.maxPageBytes),
        push: new PushState(),
        largePush: new PushState(),
      };
      this.updatePullState(state.pull);
      this.teamStates.set(team, state);
    }
    return state;
  }

  private updatePullState(pull: PullState): void {
    pull.setPriorityPatients(this.acceptsPriorityPatients ? this.priorityPatients : []);
    pull.maxUploadPatientCount = this.acceptsUploadPatients ? MAX_UPLOAD_PATIENTS : 0;
  }
}
