package io.epochsync.cluster.api;

import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.OperationScanner;
import java.util.List;

/**
 * Sums the bytes of mutations and the work that they cause on the state thread. Not thread-safe.
 */
public final class WriteCost {
  private static final int MUTATION_WORK = 256;
  private static final int OPERATION_WORK = 32;
  private static final int FIELD_WORK = 8;

  /** The typical size of the IDs and the key that accompany operations. */
  private static final int IDENTIFIER_BYTES = 50;

  /** An ordinary mutation, of one short field, has up to this many units of work for each byte. */
  private static final int WORK_PER_BYTE = 3;

  private static final int MAX_LIVE_WORK = 3 << 10;
  private static final int MAX_LIVE_BYTES = 64 << 10;

  /** A push with more mutations is bulk, whatever they contain. */
  public static final int MAX_LIVE_MUTATIONS = MAX_LIVE_WORK / (MUTATION_WORK + OPERATION_WORK);

  /** A push with a larger JSON body is treated as bulk without being parsed. */
  public static final int MAX_LIVE_BODY_BYTES = 2 * MAX_LIVE_BYTES;

  private long work;
  private long byteCount;

  public static WriteCost of(List<Mutation> mutations) {
    WriteCost cost = new WriteCost();
    mutations.forEach(cost::addMutation);
    return cost;
  }

  public static int countWork(Mutation mutation) {
    int units = MUTATION_WORK + FIELD_WORK * mutation.countNames();
    for (OperationScanner scanner = mutation.operations().scan(); scanner.nextOperation(); ) {
      units += OPERATION_WORK;
      while (scanner.nextField()) {
        units += FIELD_WORK;
      }
    }
    return units;
  }

  public void addMutation(Mutation mutation) {
    addMutation(countWork(mutation), mutation.estimateBytes());
  }

  /** Adds a mutation with the given {@link #countWork} and {@link Mutation#estimateBytes}. */
  public void addMutation(int workUnits, int mutationBytes) {
    work += workUnits;
    byteCount += IDENTIFIER_BYTES + mutationBytes;
  }

  /** Returns whether the mutations wait for admission, so that live writes overtake them. */
  public boolean isBulk() {
    return work > MAX_LIVE_WORK || byteCount > MAX_LIVE_BYTES;
  }

  /** Returns the bytes, or if more, the bytes of ordinary mutations that cause as much work. */
  public long getEquivalentBytes() {
    return Math.max(work / WORK_PER_BYTE, byteCount);
  }

  /** Returns the larger of work and bytes, so that a limit on the weight bounds both. */
  public long getWeight() {
    return Math.max(work, byteCount);
  }
}
