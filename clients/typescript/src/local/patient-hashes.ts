import xxhash from 'xxhashjs';
import { isTimeSliceOver, yieldToEventLoop } from '../event-loop.js';
import type { WriteBatch } from '../store/store.js';
import type { PatientCopy } from './patient-copy.js';
import type { TeamReplica } from './replica.js';

const KEY_PREFIX = 'patientHashes/';
const HASHES_PER_YIELD_CHECK = 256;

/**
 * For each team, the 32-bit hashes of the IDs of the patients that it had at its cursor. A hash without
 * a copy is a removal that was stored without its page. The row is written in advance, so such a
 * removal only deletes, as a browser over its quota requires.
 */
export class PatientHashes {
  private readonly hashesByTeam = new Map<string, string[]>();
  private readonly changedTeams = new Set<string>();
  private readonly hashCache = new WeakMap<PatientCopy, string>();

  constructor(
    private readonly batch: WriteBatch,
    metadata: ReadonlyMap<string, string>,
  ) {
    for (const [key, row] of metadata) {
      if (key.startsWith(KEY_PREFIX)) {
        this.hashesByTeam.set(key.slice(KEY_PREFIX.length), row ? row.split(' ') : []);
      }
    }
  }

  /** A store of release 0.4.0 or earlier has none until its next page. */
  hasRow(team: TeamReplica): boolean {
    return this.hashesByTeam.has(team.id);
  }

  /** Call it when `team` gains or loses a copy. */
  markChanged(team: TeamReplica): void {
    this.changedTeams.add(team.id);
  }

  /** Returns the early removals of the patients that `team` has lost since `writeRow`, except by a purge. */
  listRemovals(team: TeamReplica, purgedPatients: ReadonlySet<string>): string[] {
    const hashes = this.hashesByTeam.get(team.id) ?? [];
    // Only a page adds a copy.
    if (hashes.length <= team.copy.size) {
      return [];
    }
    this.markChanged(team);
    const excluded = new Set([...this.hashCopies(team), ...Array.from(purgedPatients, hashId)]);
    return hashes.filter((hash) => !excluded.has(hash)).map(formatRemoval);
  }

  /** Computes in several tasks what the first `writeRow` after a start needs, because that cannot yield. */
  async fillCache(team: TeamReplica | undefined): Promise<void> {
    let hashCount = 0;
    for (const [patient, copy] of team?.copy ?? []) {
      if (!this.hashCache.has(copy)) {
        this.hashCache.set(copy, hashId(patient));
        if (++hashCount % HASHES_PER_YIELD_CHECK === 0 && isTimeSliceOver()) {
          await yieldToEventLoop();
        }
      }
    }
  }

  /** Stores the present patients of `team`. */
  writeRow(team: TeamReplica): void {
    if (this.changedTeams.delete(team.id) || !this.hasRow(team)) {
      const hashes = this.hashCopies(team);
      this.hashesByTeam.set(team.id, hashes);
      this.batch.metadata.set(`${KEY_PREFIX}${team.id}`, hashes.join(' '));
    }
  }

  deleteRow(team: TeamReplica): void {
    this.hashesByTeam.delete(team.id);
    this.batch.metadata.set(`${KEY_PREFIX}${team.id}`, null);
  }

  private hashCopies(team: TeamReplica): string[] {
    return Array.from(team.copy, ([patient, copy]) => {
      const hash = this.hashCache.get(copy) ?? hashId(patient);
      this.hashCache.set(copy, hash);
      return hash;
    });
  }
}

/** Returns the early removal that `listRemovals` has for `patient`. */
export function hashPatientId(patient: string): string {
  return formatRemoval(hashId(patient));
}

function hashId(patient: string): string {
  return xxhash.h32(patient, 0).toString(16);
}

function formatRemoval(hash: string): string {
  return `hash-${hash}`;
}
