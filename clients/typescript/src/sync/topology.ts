/** How long a node that did not answer is tried last. */
const UNRESPONSIVE_MILLIS = 60_000;

/** A catch-up has ended this long after a node has last queued it. */
const QUEUED_EXPIRY_MILLIS = 120_000;

/** A team and the base URLs of its replicas, with the leader first. */
export interface TeamRoute {
  readonly team: string;
  readonly replicas: readonly string[];
}

/** What a client knows of the cluster: its teams' replicas, and the nodes that did not answer. */
export class Topology {
  hasTeamList = false;
  private replicasByTeam = new Map<string, readonly string[]>();
  private lastAnswerMillis = -Infinity;
  private queuedStartMillis = 0;
  private queuedEndMillis = -Infinity;
  private knownUrls: readonly string[];
  private readonly failureMillisByUrl = new Map<string, number>();

  constructor(
    private readonly baseUrls: readonly string[],
    private readonly getMonotonicMillis = () => performance.now(),
  ) {
    this.knownUrls = baseUrls;
  }

  updateTeams(routes: readonly TeamRoute[]): void {
    this.hasTeamList = true;
    this.replicasByTeam = new Map(routes.map(({ team, replicas }) => [team, replicas]));
    const replicaUrls = routes.flatMap(({ replicas }) => replicas).sort();
    this.knownUrls = [...new Set([...this.baseUrls, ...replicaUrls])];
  }

  listTeams(): string[] {
    return [...this.replicasByTeam.keys()];
  }

  /** Returns the replicas of `team` with the leader first or, if they are unknown, all nodes. */
  getReplicas(team: string | undefined): readonly string[] {
    const replicas = this.replicasByTeam.get(team ?? '') ?? [];
    return replicas.length > 0 ? replicas : this.knownUrls;
  }

  /** Returns the healthiest other node, preferably one that shares a team with `baseUrl`. */
  findPeer(baseUrl: string): string | undefined {
    const teamUrls = [...this.replicasByTeam.values()].find((urls) => urls.includes(baseUrl));
    const urls = [...(teamUrls ?? []), ...this.knownUrls];
    return this.sortByHealth(urls.filter((url) => url !== baseUrl))[0];
  }

  getMillisWithoutAnswer(): number {
    return this.getMonotonicMillis() - this.lastAnswerMillis;
  }

  recordAnswer(baseUrl: string): void {
    this.lastAnswerMillis = this.getMonotonicMillis();
    this.failureMillisByUrl.delete(baseUrl);
  }

  recordNoAnswer(baseUrl: string): void {
    this.failureMillisByUrl.set(baseUrl, this.getMonotonicMillis());
  }

  recordQueued(): void {
    const nowMillis = this.getMonotonicMillis();
    if (nowMillis >= this.queuedEndMillis) {
      this.queuedStartMillis = nowMillis;
    }
    this.queuedEndMillis = nowMillis + QUEUED_EXPIRY_MILLIS;
  }

  /** Returns the query of a push or pull, by which a queued client keeps its position on any node. */
  formatQueuedQuery(): string {
    const nowMillis = this.getMonotonicMillis();
    return nowMillis < this.queuedEndMillis
      ? `?queuedSeconds=${Math.floor((nowMillis - this.queuedStartMillis) / 1000)}`
      : '';
  }

  /** Returns `baseUrls` with the unresponsive nodes at the end, the latest failure last. */
  sortByHealth(baseUrls: readonly string[]): string[] {
    const expiryMillis = this.getMonotonicMillis() - UNRESPONSIVE_MILLIS;
    const getRank = (url: string): number =>
      Math.max(this.failureMillisByUrl.get(url) ?? expiryMillis, expiryMillis);
    return [...baseUrls].sort((left, right) => getRank(left) - getRank(right));
  }
}
