package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.WriteCost;
import io.epochsync.protocol.Mutation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The mutations of a push, linked by patient, with their costs. The thread that parsed them builds
 * it, because they are in its CPU cache and the state thread is the scarcest. Immutable.
 */
final class PushPlan {
  static final int NO_INDEX = -1;

  private static final int MUTATION_OVERHEAD_BYTES = 300;

  /** The objects of one of {@link Mutation#countNames}: at most a record and two strings. */
  private static final long NAME_OVERHEAD_BYTES = 100;

  final List<Mutation> mutations;

  /** The index of each patient's first mutation, in ascending order. */
  final int[] firstIndexes;

  /** For each mutation, the index of its patient's next one, or {@link #NO_INDEX}. */
  final int[] nextIndexes;

  final boolean isBulk;
  final long memoryBytes;

  private final int[] workUnits;
  private final int[] byteCounts;

  PushPlan(List<Mutation> mutations) {
    this.mutations = mutations;
    nextIndexes = new int[mutations.size()];
    workUnits = new int[mutations.size()];
    byteCounts = new int[mutations.size()];
    int[] heads = new int[mutations.size()];
    int patientCount = 0;
    long byteCount = 0;
    WriteCost cost = new WriteCost();
    Map<String, Integer> lastIndexes = HashMap.newHashMap(mutations.size());
    for (int index = 0; index < mutations.size(); index++) {
      Mutation mutation = mutations.get(index);
      Integer previousIndex = lastIndexes.put(mutation.patient(), index);
      if (previousIndex == null) {
        heads[patientCount++] = index;
      } else {
        nextIndexes[previousIndex] = index;
      }
      nextIndexes[index] = NO_INDEX;
      workUnits[index] = WriteCost.countWork(mutation);
      byteCounts[index] = mutation.estimateBytes();
      addCost(index, cost);
      byteCount +=
          MUTATION_OVERHEAD_BYTES + byteCounts[index] + NAME_OVERHEAD_BYTES * mutation.countNames();
    }
    firstIndexes = Arrays.copyOf(heads, patientCount);
    isBulk = cost.isBulk();
    memoryBytes = byteCount;
  }

  /** Adds the mutation at {@code index} to {@code cost}. */
  void addCost(int index, WriteCost cost) {
    cost.addMutation(workUnits[index], byteCounts[index]);
  }
}
