package io.epochsync.cluster.data.sync;

import io.epochsync.cluster.api.PageClass;
import io.epochsync.cluster.api.SyncService;
import io.epochsync.cluster.data.admission.AdmissionQueue;
import io.epochsync.cluster.data.admission.AdmissionQueues;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.cursor.StartPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.page.PagePlanner;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.team.Feed;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Backlog;
import org.jspecify.annotations.Nullable;

/**
 * Selects the content, the size and the queue of the pages of one pull. Owned by the event loop.
 */
final class PullPlanner {
  private static final long RESYNC_GROUPING_MILLIS = 120_000;
  private static final int MAX_STREAM_PAGE_BYTES = 512 << 10;

  private final EventLoop loop;
  private final Hashes hashes;
  private final PageMemory pageMemory;
  private final AdmissionQueues queues;
  private final Partition state;
  private final Pull pull;
  private final Author reader;
  private final long startMillis;

  PullPlanner(
      EventLoop loop,
      Hashes hashes,
      PageMemory pageMemory,
      AdmissionQueues queues,
      Partition state,
      Pull pull,
      Author reader) {
    this.loop = loop;
    this.hashes = hashes;
    this.pageMemory = pageMemory;
    this.queues = queues;
    this.state = state;
    this.pull = pull;
    this.reader = reader;
    startMillis = loop.getMonotonicMillis();
  }

  /** A tablet applies only whole pages, so removals get a page that waits for no data. */
  PagePlan planNextPage(Team team, StartPosition position, boolean hasExpired) {
    if (hasExpired) {
      return createPlanner(team).planWithoutData(position);
    }
    PagePlan removals = planRemovals(team, position);
    if (pull.isOutdated()) {
      return removals != null ? removals : planDataPage(team, position);
    }
    if (removals != null && pull.isStream() && isBehindHead(team, position)) {
      return removals;
    }
    if (removals == null && pull.acceptsLeaseEnd()) {
      // The resync of a team replaces removals, so it must not be held back with a late page.
      PagePlan resync = createPlanner(team).planWithoutData(position);
      if (!resync.isEmpty()) {
        return resync;
      }
    }
    PagePlan plan = planDataPage(team, position);
    boolean delaysRemovals =
        plan.scope().hasRecordData()
            && (pull.isStream() || selectQueue(plan).isBusy() || !isMemoryAvailable(plan));
    return removals != null && delaysRemovals ? removals : plan;
  }

  PagePlan planDataPage(Team team, StartPosition position) {
    if (pull.isOutdated()) {
      return createPlanner(team).planForOutdatedClient(position);
    }
    return pull.request().hasPriorityPatients()
        ? createPlanner(team).planPriorityPage(position, pull.request().priorityPatients())
        : createPlanner(team).planPage(position);
  }

  /** The raw size bounds the payloads, whatever their compression. */
  PageMemory.Demand estimateMemory(PagePlan plan) {
    return new PageMemory.Demand(
        Math.max(0, getEstimator().estimateRawBytes(plan.estimatedBytes())),
        pull.isStream() ? 0 : plan.estimatedBytes());
  }

  boolean isMemoryAvailable(PagePlan plan) {
    return !plan.scope().hasRecordData() || pageMemory.isAvailable(estimateMemory(plan));
  }

  AdmissionQueue selectQueue(PagePlan plan) {
    if (plan.isResync()) {
      return queues.resyncPages;
    }
    return plan.endsWithPriorityEvent() ? queues.priorityPages : queues.changePages;
  }

  /**
   * Returns the time by which a page is ordered in its queue. The first page of a resync goes
   * ahead, because it makes the tablet drop outdated data. After it, the resyncs of one team run
   * together, so that its states are built once even if the cache cannot hold every team.
   */
  long selectQueueTime(PagePlan plan, PageClass pageClass, StartPosition position) {
    long nowMillis = loop.getMonotonicMillis();
    if (plan.isResync() && !isScanning(position)) {
      return nowMillis - 2 * RESYNC_GROUPING_MILLIS;
    }
    if (plan.isResync()) {
      return startMillis
          - Math.floorMod(
              startMillis - hashes.hashText(pull.request().team()), RESYNC_GROUPING_MILLIS);
    }
    return pageClass.isBulk() ? nowMillis : nowMillis - PageClass.LIVE_ADVANTAGE_MILLIS;
  }

  /** Returns the totals before {@code plan}. Behind the horizon, states replace the changes. */
  static Backlog measureBacklog(Team team, PagePlan plan) {
    long offset = plan.cursor().offset() - plan.changeCount();
    Feed feed = team.getFeed();
    return new Backlog(
        team.getPatientCount(), offset < feed.getHorizon() ? 0 : feed.getHeadOffset() - offset);
  }

  /** Returns a page with only the removals that {@code position} lacks, or null. */
  @Nullable PagePlan planRemovals(Team team, StartPosition position) {
    return createPlanner(team).planRemovalsOnly(position);
  }

  private static boolean isScanning(StartPosition position) {
    return position instanceof StartPosition.At at && at.cursor().scan() != null;
  }

  private static boolean isBehindHead(Team team, StartPosition position) {
    return position instanceof StartPosition.At at
        && at.cursor().offset() < team.getFeed().getHeadOffset();
  }

  private PagePlanner createPlanner(Team team) {
    int maxBytes = pull.request().maxBytes();
    int targetBytes =
        pageMemory.getTargetPageBytes(pull.isStream() ? MAX_STREAM_PAGE_BYTES : maxBytes);
    return new PagePlanner(
        state,
        team,
        reader,
        new PagePlanner.Budget(
            Math.min(maxBytes, targetBytes),
            maxBytes,
            getEstimator(),
            pull.encoding() == SyncService.PageEncoding.BUNDLED));
  }

  private SizeEstimator getEstimator() {
    return pull.isStream() ? SizeEstimator.BINARY : SizeEstimator.JSON;
  }
}
