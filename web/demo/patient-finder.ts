import type { ClientOptions, QueryRow, SyncClient } from '@epochsync/client';
import type { Schedule } from './config.js';

export const MAX_MATCH_COUNT = 20;
const NAME_INDEXES = ['familyNames', 'names'];

export const INDEXES: NonNullable<ClientOptions['indexes']> = {
  appointments: { recordPrefix: 'appointment-', fields: ['route', 'date', 'time'] },
  familyNames: { recordPrefix: 'chart', fields: ['familyNameKey', 'nameKey'] },
  names: { recordPrefix: 'chart', fields: ['nameKey'] },
};

/** Watches today's visits and the matches of a search. */
export class PatientFinder {
  /** The time of each of today's visits by patient, in ascending order. */
  visitTimes: ReadonlyMap<string, string> = new Map();
  searchText = '';
  private readonly matchesByIndex = new Map<string, readonly QueryRow[]>();
  private cancelFunctions: (() => void)[] = [];

  /** @param onChange gets the error of a query that has failed */
  constructor(
    private readonly client: SyncClient,
    { route, date, patients }: Schedule,
    private readonly onChange: (error: unknown) => void,
  ) {
    // With `patients`, the first screen does not wait for a scan of the team.
    client.watchQuery({ index: 'appointments', equals: [route, date], patients }, (rows, error) => {
      this.visitTimes = new Map(rows.map(({ patient, values }) => [patient, String(values[2])]));
      onChange(error);
    });
  }

  setSearchText(text: string): void {
    const from = text.trim().toLowerCase();
    this.searchText = text;
    this.cancelFunctions.forEach((cancelWatch) => cancelWatch());
    this.matchesByIndex.clear();
    this.cancelFunctions = (from ? NAME_INDEXES : []).map((index) =>
      this.client.watchQuery(
        { index, from, to: `${from}\u{10FFFF}`, limit: MAX_MATCH_COUNT + 1 },
        (rows, error) => {
          this.matchesByIndex.set(index, rows);
          this.onChange(error);
        },
      ),
    );
    this.onChange(undefined);
  }

  hasSearch(): boolean {
    return this.cancelFunctions.length > 0;
  }

  isSearchRunning(): boolean {
    return this.matchesByIndex.size < this.cancelFunctions.length;
  }

  /** Returns the matches of the search, with one more than `MAX_MATCH_COUNT` if any is omitted, or else today's patients. */
  listPatients(): string[] {
    const matches = NAME_INDEXES.flatMap((index) => this.matchesByIndex.get(index) ?? []);
    return this.hasSearch()
      ? [...new Set(matches.map(({ patient }) => patient))].slice(0, MAX_MATCH_COUNT + 1)
      : [...this.visitTimes.keys()];
  }
}
