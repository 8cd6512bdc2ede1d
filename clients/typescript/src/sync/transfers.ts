import { parseReferenceVersion } from '../local/reference-data.js';
import { AttachmentUploader } from './attachment-uploader.js';
import type { Attempt } from './attempt.js';
import type { SyncContext } from './sync-context.js';
import { TransferTask } from './transfer-task.js';

/** The uploads of attachments and the downloads of reference data, which yield to pushes and pulls. */
export class Transfers {
  readonly uploader: AttachmentUploader;
  private readonly uploads: TransferTask;
  private readonly reference: TransferTask;
  private listenerRemovers: (() => void)[] = [];
  private isFollowing = false;
  /** Whether the last pass over the collections was skipped, because a team was not current. */
  private awaitsTeams = false;

  constructor(private readonly context: SyncContext) {
    this.uploader = new AttachmentUploader(context.urgentRequests);
    this.uploads = new TransferTask(context, (attempt) => this.uploader.runPass(attempt));
    this.reference = new TransferTask(context, (attempt, isAwaited) =>
      this.updateCollections(attempt, isAwaited),
    );
  }

  /** Follows a successful sync. It does not wait for the uploads of a following client, which continue. */
  async finishSync(signal: AbortSignal | undefined): Promise<void> {
    this.uploads.requestPass();
    await Promise.all([
      this.isFollowing || this.uploads.awaitPass(signal),
      this.context.config.referenceCollections.length === 0 || this.reference.awaitPass(signal),
    ]);
  }

  async setFollowing(isFollowing: boolean): Promise<void> {
    this.isFollowing = isFollowing;
    this.listenerRemovers.forEach((removeListener) => removeListener());
    this.listenerRemovers = isFollowing ? this.addListeners() : [];
    await Promise.all([
      this.uploads.setFollowing(isFollowing),
      this.reference.setFollowing(
        isFollowing && this.context.config.referenceCollections.length > 0,
      ),
    ]);
  }

  async stop(): Promise<void> {
    await Promise.all([this.setFollowing(false), this.uploads.stop(), this.reference.stop()]);
  }

  private addListeners(): (() => void)[] {
    const { listeners, database } = this.context;
    return [
      listeners.add('result', ({ mutation }) => {
        database
          .read(({ uploads }) => {
            if (uploads.listAll().some(({ key }) => key === mutation.key)) {
              this.uploads.requestPass();
            }
          })
          // The session reports a closed or failed store.
          .catch(() => undefined);
      }),
      listeners.add('requeue', () => this.uploads.requestPass()),
      listeners.add('progress', ({ isCurrent }) => {
        if (isCurrent && this.awaitsTeams) {
          this.reference.requestPass();
        }
      }),
    ];
  }

  private async updateCollections(attempt: Attempt, isAwaited: boolean): Promise<boolean> {
    const { database, transport, route } = attempt;
    const { config, topology, urgentRequests } = this.context;
    this.awaitsTeams = true;
    const areTeamsCurrent = await database.read(({ replica }) =>
      topology.listTeams().every((team) => replica.teams.get(team)?.isCurrent),
    );
    if (!isAwaited && !(topology.hasTeamList && areTeamsCurrent)) {
      return true;
    }
    this.awaitsTeams = false;
    await urgentRequests.waitUntilIdle(transport.signal);
    const baseUrl = route.selectBaseUrl();
    const versions = await transport.listCollections(baseUrl);
    const failures: unknown[] = [];
    for (const name of config.referenceCollections) {
      if (
        (versions.get(name) ?? 0) >
        (await database.read(({ reference }) => reference.getVersion(name)))
      ) {
        await downloadCollection(attempt, baseUrl, name).catch((error: unknown) =>
          failures.push(error),
        );
      }
    }
    if (failures.length > 0) {
      throw failures[0];
    }
    route.recordProgress();
    return true;
  }
}

async function downloadCollection(
  { database, listeners, transport }: Attempt,
  baseUrl: string,
  name: string,
): Promise<void> {
  const document = await transport.downloadCollection(baseUrl, name);
  const version = parseReferenceVersion(document);
  if (
    await database.transact(({ reference }) => reference.putCollection(name, version, document))
  ) {
    listeners.emit('reference', { name, version });
  }
}
