package io.epochsync.consensus.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RankedJobsTest {
  private final StringBuilder order = new StringBuilder();
  private long nowNanos;
  private final RankedJobs jobs = new RankedJobs(() -> nowNanos);

  @Test
  void bulkJobsYieldToShortJobs() {
    assertThat(runJobs("BBpppp", 0)).isEqualTo("ppppBB");
  }

  @Test
  void bulkJobStartsAfterEachLongestWait() {
    assertThat(runJobs("BBpppppp", RankedJobs.MAX_BULK_WAIT.toNanos() / 2)).isEqualTo("ppBpBppp");
  }

  @Test
  void longBulkJobsDoNotStarveTheOthers() {
    assertThat(runJobs("BBBppp", 2 * RankedJobs.MAX_BULK_WAIT.toNanos())).isEqualTo("pBpBpB");
  }

  /** Queues a job for each letter of {@code names}, where B is bulk, and returns their order. */
  private String runJobs(String names, long jobNanos) {
    names.chars().forEach(name -> jobs.addJob(() -> order.append((char) name), name == 'B'));
    for (int index = 0; index < names.length(); index++) {
      jobs.takeJob().run();
      nowNanos += jobNanos;
    }
    return order.toString();
  }
}
