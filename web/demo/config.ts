/** One tablet's identity. */
export interface TabletConfig {
  readonly team: string;
  readonly user: string;
  readonly token: string;
}

/** What an agency's scheduling system tells a tablet before it syncs. */
export interface Schedule {
  readonly route: number;
  readonly date: string;
  /** The patients with a visit on that route and date, in any team. */
  readonly patients: readonly string[];
}

/** What `epochsync demo` serves as `config.json`. */
export interface DemoConfig {
  /** Differs between runs of the command, each of which has a new cluster. */
  readonly runId: string;
  readonly baseUrls: readonly [string, ...string[]];
  readonly adminToken: string;
  readonly tablets: readonly TabletConfig[];
  readonly schedule: Schedule;
  /** The patients of the administrator's panel. */
  readonly patients: readonly string[];
}
