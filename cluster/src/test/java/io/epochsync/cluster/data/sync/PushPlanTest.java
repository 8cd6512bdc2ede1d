package io.epochsync.cluster.data.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.protocol.ConflictPolicies;
import io.epochsync.protocol.Dependency;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class PushPlanTest {
  private static final int NAME_COUNT = 1_000;

  /** A reference, a record of 16 bytes, and two strings of 24 bytes with arrays of 16. */
  private static final long NAME_HEAP_BYTES = 100;

  static List<Mutation> listMutationsWithManyNames() {
    Mutation mutation =
        Mutation.of("k", "p", Operations.of(Operation.update("r", Field.of("f", "1"))));
    List<Dependency.RecordField> fields =
        Collections.nCopies(NAME_COUNT, new Dependency.RecordField("r", "f"));
    return List.of(
        mutation.withAfter(List.of(new Dependency("a", 1, fields, List.of()))),
        mutation.withPolicies(new ConflictPolicies(fields, List.of())));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listMutationsWithManyNames")
  void chargesTheMemoryAndWorkOfNames(Mutation mutation) {
    PushPlan plan = new PushPlan(List.of(mutation));

    assertThat(plan.memoryBytes).isGreaterThanOrEqualTo(NAME_HEAP_BYTES * NAME_COUNT);
    assertThat(plan.isBulk).isTrue();
  }
}
