package io.epochsync.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsync.cluster.api.PageClass;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class PageQueueOrderTest {
  private static final long NOW_SECONDS = 100;

  @Test
  void pollPrecedesRecentCatchUpsWhichPrecedeAnOlderResync() {
    long starvingCatchUp = selectQueueNanos(PageClass.CATCH_UP, 70);
    long poll = selectQueueNanos(PageClass.LIVE, 99);
    long olderCatchUp = selectQueueNanos(PageClass.CATCH_UP, 90);
    long newerCatchUp = selectQueueNanos(PageClass.CATCH_UP, 95);
    long resync = selectQueueNanos(PageClass.RESYNC, 10);

    assertThat(List.of(starvingCatchUp, poll, olderCatchUp, newerCatchUp, resync))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void priorityPageFollowsALaterPollAndPrecedesAnEarlierCatchUp() {
    long starvingPriorityPage = selectQueueNanos(PageClass.PRIORITY, 90);
    long poll = selectQueueNanos(PageClass.LIVE, 99);
    long priorityPage = selectQueueNanos(PageClass.PRIORITY, 93);
    long catchUp = selectQueueNanos(PageClass.CATCH_UP, 87);

    assertThat(List.of(starvingPriorityPage, poll, priorityPage, catchUp))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  private static long selectQueueNanos(PageClass pageClass, long startSeconds) {
    return GatedChannel.selectQueueNanos(
        pageClass, TimeUnit.SECONDS.toNanos(startSeconds), TimeUnit.SECONDS.toNanos(NOW_SECONDS));
  }
}
