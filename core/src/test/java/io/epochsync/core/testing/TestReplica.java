package io.epochsync.core.testing;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.memory.NativeMemory;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.page.PagePlanner;
import io.epochsync.core.page.PageScope;
import io.epochsync.core.partition.HeldListing;
import io.epochsync.core.partition.Partition;
import io.epochsync.core.partition.PartitionConfig;
import io.epochsync.core.partition.PartitionListener;
import io.epochsync.core.partition.Reservation;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.InMemoryStore;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.team.BuildCache;
import io.epochsync.core.team.BundlePass;
import io.epochsync.core.team.Removal;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.core.team.SizeEstimator;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.epochsync.protocol.Guard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a partition over a given log. It caches every shared build for as long as {@link
 * SharedBuild} allows, which is the worst case for staleness.
 */
public final class TestReplica implements BuildCache, PartitionListener {
  private final List<Guard> violations = new ArrayList<>();
  private final PartitionConfig config;
  private final List<byte[]> log;
  private final InMemoryStore store = new InMemoryStore();
  private final Map<Object, SharedBuild.Stamped<?>> cache = new HashMap<>();
  private final Map<Long, AccessOutcome> outcomes = new HashMap<>();
  private Partition partition;

  public record BuiltPage(List<Event> events, Cursor cursor, boolean hasMore, PageScope scope) {}

  TestReplica(PartitionConfig config, List<byte[]> log) {
    this.config = config;
    this.log = log;
    reloadPartition();
  }

  public Partition getPartition() {
    return partition;
  }

  public InMemoryStore getStore() {
    return store;
  }

  /** Applies the entries that this replica lacks, and returns the results of the last one. */
  public List<CommandResult> applyLog() {
    List<CommandResult> results = List.of();
    while (partition.getAppliedIndex() < log.size()) {
      results = applyPart();
    }
    return requireNonNull(results);
  }

  /** Applies the next entry or its next part. Returns null if further parts remain. */
  public @Nullable List<CommandResult> applyPart() {
    long index = partition.getAppliedIndex();
    return partition.applyEntry(index + 1, LogEntry.decode(log.get((int) index)));
  }

  /** Evicts everything that can leave memory, and trims the history of the other views. */
  public void trimCaches() {
    partition.store.caches.trimAll();
  }

  /** Returns what this replica would propose for {@code command}. */
  public Command prepareCommand(Command command, long timeMillis) {
    return prepareCommand(command, timeMillis, new Reservation(new CountingQuota()));
  }

  public Command prepareCommand(Command command, long timeMillis, Reservation reservation) {
    Prefetch prefetch = new Prefetch();
    Command prepared =
        partition.prepareCommand(command, FeatureLevel.LATEST, timeMillis, reservation, prefetch);
    while (prepared == null) {
      prefetch.takeLoads().forEach(load -> load.job().apply(store).install());
      prepared =
          partition.prepareCommand(command, FeatureLevel.LATEST, timeMillis, reservation, prefetch);
    }
    prefetch.releaseItems();
    return prepared;
  }

  /** Writes a checkpoint that flushes every segment. */
  public void writeCheckpoint() {
    partition.getSegments().requestFlush();
    writeCheckpointWithoutFlush();
  }

  public void writeCheckpointWithoutFlush() {
    Checkpoint checkpoint = partition.captureCheckpoint();
    checkpoint.write(store);
    checkpoint.finish();
  }

  /** Adds the bundles of {@code team} to the next checkpoint. */
  public void runBundlePass(Team team) {
    for (BundlePass pass = team.getBundles().startPass(); !pass.hasEnded(); ) {
      BundlePass.Step step = pass.planStep();
      pass.finishStep(step, step.buildBundles(store));
    }
  }

  /** Restarts from the last checkpoint and the log. */
  public void reloadPartition() {
    loadCheckpoint();
    applyLog();
  }

  /** Restarts from the last checkpoint, without applying the log. */
  public void loadCheckpoint() {
    cache.clear();
    partition =
        Partition.load(
            config, store, new StateCaches(new NativeMemory(1 << 20), 0, 0, 0), this, this);
    partition.store.attachCaches();
  }

  AccessOutcome findOutcome(long requestId) {
    return outcomes.get(requestId);
  }

  /** Plans a page and creates its jobs. The result runs them, as a worker does later. */
  Supplier<BuiltPage> planPage(
      String team, Author reader, int pageBytes, Function<PagePlanner, PagePlan> planner) {
    applyLog();
    PagePlan plan =
        planner.apply(
            new PagePlanner(
                partition,
                partition.findTeam(team),
                reader,
                new PagePlanner.Budget(pageBytes, pageBytes, SizeEstimator.BINARY, true)));
    List<Supplier<Frame>> frames = plan.parts().stream().map(this::prepareFrame).toList();
    var image = plan.chunk() == null ? null : prepareBuild(plan.chunk().image());
    return () -> {
      List<Event> events = new ArrayList<>();
      frames.forEach(frame -> events.addAll(FrameCodec.decodeEvents(frame.get())));
      Cursor cursor = plan.cursor();
      if (image != null) {
        PagePlan.StateChunk.Result chunk = plan.chunk().extractChunk(image.get());
        events.addAll(FrameCodec.decodeEvents(chunk.frame()));
        cursor = Objects.requireNonNullElse(chunk.unfinishedCursor(), cursor);
      }
      return new BuiltPage(events, cursor, plan.hasMore(), plan.scope());
    };
  }

  private Supplier<Frame> prepareFrame(PagePlan.Part part) {
    return switch (part) {
      case PagePlan.Notices notices -> () -> FrameCodec.encodeNotices(notices.events());
      case PagePlan.Rows rows -> rows::createFrame;
      case PagePlan.SharedFrame frame -> {
        var payload = prepareBuild(frame.payload());
        yield () -> new Frame(frame.type(), frame.fromOffset(), payload.get().value().toArray());
      }
    };
  }

  private <T> Supplier<SharedBuild.Stamped<T>> prepareBuild(SharedBuild<T> build) {
    SharedBuild.Stamped<T> cached = findCached(build);
    if (cached != null && cached.stamp() >= build.getRequiredStamp()) {
      return () -> cached;
    }
    SharedBuild.Job<T> job = build.createJob(cached);
    return () -> {
      var built = new SharedBuild.Stamped<>(job.stamp(), requireNonNull(job.work().apply(store)));
      cache.put(build.getKey(), built);
      return built;
    };
  }

  @SuppressWarnings("unchecked") // A key determines the type of its value.
  private <T> SharedBuild.Stamped<T> findCached(SharedBuild<T> build) {
    return (SharedBuild.Stamped<T>) cache.get(build.getKey());
  }

  @Override
  public SharedBuild.Stamped<Payload> findValue(SharedBuild<Payload> build) {
    return findCached(build);
  }

  @Override
  public void offerValue(SharedBuild<Payload> build, SharedBuild.Stamped<Payload> value) {
    cache.put(build.getKey(), value);
  }

  @Override
  public void discardValue(SharedBuild<Payload> build) {
    cache.remove(build.getKey());
  }

  @Override
  public void onRequestFinished(long requestId, AccessOutcome outcome) {
    outcomes.put(requestId, outcome);
  }

  @Override
  public void onFenceRequired(Directory.PendingFence fence) {}

  @Override
  public void onTeamChanged(Team team) {}

  @Override
  public void onRemoval(Team team, Removal removal) {}

  @Override
  public void onAccessRevoked(Team team) {}

  @Override
  public void onUserSuspended(String user) {}

  @Override
  public void onMessageQueued(Outbox outbox, Message message) {}

  @Override
  public void onRemovalReported(Outbox outbox) {}

  @Override
  public void onHandoffStarted(Handoff handoff) {}

  @Override
  public void onDeparture(HeldListing.Entry entry) {}

  @Override
  public void onRuleViolation(Guard guard, boolean isEnforced) {
    violations.add(guard);
  }

  /** Returns the failed guards that this replica has reported. */
  public List<Guard> getViolations() {
    return violations;
  }
}
