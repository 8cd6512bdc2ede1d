package io.epochsync.cluster.data.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.data.TestLoops;
import io.epochsync.consensus.UnavailableException;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.simulated.Scheduler;
import io.epochsync.core.store.CorruptStoreException;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.core.store.MissingRowException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class StoreJobsTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final List<RuntimeException> failures = new ArrayList<>();
  private final StoreJobs jobs =
      new StoreJobs(TestLoops.startLoop(scheduler), 0, new InMemoryStore(), failures::add);

  @Test
  void missingRowOfAnOutdatedStateFailsOnlyTheRead() {
    assertUnavailable(jobs.runJob(EventLoop.Priority.READ, _ -> readMissingRow(false)));

    assertThat(failures).isEmpty();
    CompletableFuture<Integer> laterRead = jobs.runJob(EventLoop.Priority.READ, _ -> 1);
    assertThat(scheduler.awaitResult(laterRead, 1_000)).isOne();
  }

  @Test
  void missingRowOfTheCurrentStateIsCorruption() {
    assertUnavailable(jobs.runJob(EventLoop.Priority.READ, _ -> readMissingRow(true)));

    assertThat(failures).singleElement().isInstanceOf(CorruptStoreException.class);
  }

  @Test
  void missingRowInACheckpointIsAlwaysCorruption() {
    assertUnavailable(jobs.runTask(_ -> readMissingRow(false)));

    assertThat(failures).singleElement().isInstanceOf(CorruptStoreException.class);
  }

  private void assertUnavailable(CompletableFuture<?> result) {
    scheduler.runFor(1_000);
    assertThat(result.exceptionNow()).isInstanceOf(UnavailableException.class);
  }

  private static byte[] readMissingRow(boolean isStateCurrent) {
    throw new MissingRowException("the store lacks a row", () -> isStateCurrent);
  }
}
