package io.epochsync.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.InMemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class UncheckedPeersTest {
  @Test
  void keepsTheFirstSequencesAndStoresNoneThatIsZero() {
    ChangeTracker changes = new ChangeTracker();
    UncheckedPeers peers = new UncheckedPeers(changes);
    peers.addPeers(
        IntStream.range(1, 4_096)
            .mapToObj(peer -> new OutboxPosition(peer, peer == 1 ? 5 : 0))
            .toList(),
        /* followsMajorityLoss= */ true);
    peers.addPeers(
        List.of(new OutboxPosition(1, 9), new OutboxPosition(2, 9)),
        /* followsMajorityLoss= */ false);
    peers.removePeers(List.of(3));
    InMemoryStore store = new InMemoryStore();
    changes.captureCheckpoint().write(store);
    UncheckedPeers loadedPeers = new UncheckedPeers(new ChangeTracker());
    loadedPeers.load(store);

    assertThat(List.of(peers, loadedPeers))
        .allSatisfy(
            state -> {
              assertThat(IntStream.range(0, 5).mapToObj(state::findSequence))
                  .containsExactly(null, 5L, 0L, null, 0L);
              assertThat(state.countStoredSequences()).isEqualTo(1);
              assertThat(state.hasLostMajority()).isTrue();
            });
  }
}
