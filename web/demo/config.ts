/** One tablet's identity. */
export interface TabletConfig {
  readonly team: string;
  readonly user: string;
  readonly token: string;
}

/** What `epochsync demo` serves as `config.json`. */
export interface DemoConfig {
  /** Differs between runs of the command, each of which has a new cluster. */
  readonly runId: string;
  readonly baseUrls: readonly [string, ...string[]];
  readonly adminToken: string;
  readonly tablets: readonly TabletConfig[];
  readonly patients: readonly string[];
}
