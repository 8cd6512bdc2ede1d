package io.epochsync.bench.plan;

/**
 * One operation on one record. Its idempotency key and values are functions of the seed and {@code
 * id}.
 *
 * @param id unique in the run
 * @param kindIndex the entry of {@code write_mix}
 * @param record the argument of {@link Names#formatRecord}
 * @param field the field that an update sets
 */
public record Write(long id, int patient, int kindIndex, int record, int field) {
  /** Returns whether a tablet made the write offline. Live writes count up from the lowest ID. */
  public boolean isQueued() {
    return id < 0 && id > Integer.MIN_VALUE;
  }
}
