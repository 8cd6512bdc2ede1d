package io.epochsync.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.core.store.StateCaches;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OutboxBudgetTest {
  private final OutboxBudget budget = new OutboxBudget(64);
  private final CachedStore store =
      new CachedStore(
          new InMemoryStore(), new StateCaches(new NativeMemory(0), 0, 0, 0), new ChangeTracker());
  private final List<Outbox> outboxes =
      IntStream.range(0, 3).mapToObj(index -> new Outbox(index, store)).toList();

  @Test
  void exceededTotalBlocksOnlyTheDestinationsThatLag() {
    fillOutbox(0, budget.getPartitionBytes() / 2);
    fillOutbox(2, 1_000);
    assertThat(listFullDestinations(FeatureLevel.LATEST)).isEmpty();

    fillOutbox(1, budget.getPartitionBytes() / 2);

    assertThat(listFullDestinations(FeatureLevel.LATEST)).containsExactly(0, 1);
    assertThat(listFullDestinations(FeatureLevel.INITIAL)).isEmpty();
  }

  private void fillOutbox(int destination, long byteCount) {
    while (outboxes.get(destination).getByteCount() < byteCount) {
      outboxes
          .get(destination)
          .append(new MessageEncoder().encodeMessage(new Message.Revoke("north", "nurse")));
    }
  }

  private List<Integer> listFullDestinations(int featureLevel) {
    return outboxes.stream()
        .filter(outbox -> budget.isFull(outbox, () -> outboxes, featureLevel))
        .map(Outbox::getDestination)
        .toList();
  }
}
