package io.epochsync.cluster.data.admission;

import io.epochsync.cluster.runtime.MemoryGrant;
import io.epochsync.cluster.runtime.MemoryPool;
import io.epochsync.cluster.runtime.QueueStatistics;
import io.epochsync.consensus.runtime.EventLoop;
import java.util.List;
import java.util.stream.Stream;

/**
 * The queues in which the bulk work of one shard waits, and their limits. Owned by the shard's
 * loop.
 */
public final class AdmissionQueues {
  private static final long MAX_PUSH_HOLD_MILLIS = 2_000;
  private static final long MAX_HOLD_MILLIS = 500;
  private static final int MAX_WAITING_PURGES = 1_024;
  private static final int MAX_WAITING_PATIENTS = 50_000;

  /** A purge costs several commits and fences, so a batch of them would delay live writes. */
  private static final int SHARED_PURGE_WINDOW = 1;

  private static final int EXCLUSIVE_PURGE_WINDOW = 256;

  /** The creation of a patient costs three commits, however small the patient is. */
  private static final int SHARED_CREATION_WINDOW = 256;

  private static final int EXCLUSIVE_CREATION_WINDOW = 4_096;

  /** Each shard starts at least 40 waiting purges per second, however slow they are. */
  private static final long MAX_PURGE_HOLD_MILLIS = 25;

  /** Keeps the workers busy for an iteration of a saturated state thread, which starts the next. */
  private static final int MAX_BUILDING_PAGES = 64;

  /** Their jobs have the class of a poll's job, which waits for the workers behind all of them. */
  private static final int MAX_BUILDING_PRIORITY_PAGES = 16;

  private static final int MAX_WAITING_PAGES = 200_000;

  private final EventLoop loop;

  public final BulkWriteScheduler bulkWrites;

  /** Where purges wait, at the leader of the patient's directory. */
  public final AdmissionQueue purges;

  /** Where the patients of imports wait for their creation, at the node that got the request. */
  public final AdmissionQueue importedPatients;

  /** As {@link #importedPatients}, for the patients that bulk pushes create. */
  public final AdmissionQueue pushedPatients;

  /** Where small handoffs wait for the memory of their rows. Large ones use {@link WorkMemory}. */
  public final AdmissionQueue smallHandoffs;

  /** Where large batches of outboxes wait for the memory of their fragments. */
  public final AdmissionQueue outboxBatches;

  public final AdmissionQueue changePages;
  public final AdmissionQueue resyncPages;

  /** Separate from {@link #changePages}, so that polls do not wait behind a storm's states. */
  public final AdmissionQueue priorityPages;

  public AdmissionQueues(EventLoop loop, MemoryPool memory) {
    this.loop = loop;
    bulkWrites = new BulkWriteScheduler(loop, memory.getGrantedBytes(MemoryGrant.REQUESTS));

    purges =
        new AdmissionQueue(
            loop,
            "purges",
            () -> bulkWrites.hasLivePushes() ? SHARED_PURGE_WINDOW : EXCLUSIVE_PURGE_WINDOW,
            MAX_WAITING_PURGES,
            MAX_PURGE_HOLD_MILLIS);
    // A handoff has committed, so it is never refused, and it counts for as long as it holds rows.
    smallHandoffs =
        new AdmissionQueue(
            loop,
            "small handoffs",
            () -> memory.getGrantedBytes(MemoryGrant.TRANSFERS) / 2,
            Long.MAX_VALUE,
            Integer.MAX_VALUE);
    outboxBatches =
        new AdmissionQueue(
            loop,
            "outbox batches",
            () -> memory.getGrantedBytes(MemoryGrant.TRANSFERS) / 2,
            Long.MAX_VALUE,
            MAX_HOLD_MILLIS);
    importedPatients = createPatientQueue("imported patients");
    pushedPatients = createPatientQueue("new patients");

    changePages = createPageQueue("pages", MAX_BUILDING_PAGES);
    resyncPages = createPageQueue("resync pages", MAX_BUILDING_PAGES);
    priorityPages = createPageQueue("priority pages", MAX_BUILDING_PRIORITY_PAGES);
  }

  public List<QueueStatistics> collectQueueStatistics() {
    return Stream.concat(
            Stream.of(bulkWrites.collectStatistics()),
            Stream.of(
                    purges,
                    importedPatients,
                    pushedPatients,
                    changePages,
                    resyncPages,
                    priorityPages)
                .map(AdmissionQueue::collectStatistics))
        .toList();
  }

  private AdmissionQueue createPatientQueue(String name) {
    return new AdmissionQueue(
        loop,
        name,
        () -> bulkWrites.hasLivePushes() ? SHARED_CREATION_WINDOW : EXCLUSIVE_CREATION_WINDOW,
        MAX_WAITING_PATIENTS,
        MAX_PUSH_HOLD_MILLIS);
  }

  private AdmissionQueue createPageQueue(String name, int maxBuildingCount) {
    return new AdmissionQueue(
        loop, name, () -> maxBuildingCount, MAX_WAITING_PAGES, MAX_HOLD_MILLIS);
  }
}
