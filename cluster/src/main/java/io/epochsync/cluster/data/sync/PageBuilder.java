package io.epochsync.cluster.data.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochsync.cluster.api.PageClass;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.cluster.data.fence.PageMemory;
import io.epochsync.cluster.data.replica.PartitionReplica;
import io.epochsync.cluster.data.replica.SharedBuilds;
import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.consensus.runtime.Futures;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.memory.Payload;
import io.epochsync.core.model.Lists;
import io.epochsync.core.page.PagePlan;
import io.epochsync.core.team.SharedBuild;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a {@link PagePlan} into frames, from the cache or through background jobs. */
final class PageBuilder {
  private final SharedBuilds builds;
  private final PartitionReplica replica;
  private final PagePlan plan;

  /** The frames of the first parts, as far as {@link #buildFromCache} has found them. */
  private final List<PageFrame> cachedFrames = new ArrayList<>();

  private PageMemory.@Nullable Reservation memory;

  /** A page without its last frame. */
  record BuiltPage(PagePlan plan, List<PageFrame> frames, Cursor cursor) {}

  PageBuilder(SharedBuilds builds, PartitionReplica replica, PagePlan plan) {
    this.builds = builds;
    this.replica = replica;
    this.plan = plan;
  }

  /** Returns the page if it needs no background job, or null. Call it at most once. */
  @Nullable BuiltPage buildFromCache() {
    for (PagePlan.Part part : plan.parts()) {
      PageFrame frame = findFrame(part);
      if (frame == null) {
        return null;
      }
      cachedFrames.add(frame);
    }
    return plan.chunk() == null ? new BuiltPage(plan, cachedFrames, plan.cursor()) : null;
  }

  /**
   * Keeps the payloads that were found in this task, and all later ones, until {@code reservation}
   * ends.
   */
  void pinPayloads(PageMemory.Reservation reservation) {
    memory = reservation;
    cachedFrames.forEach(frame -> reservation.retainPayload(frame.payload()));
  }

  /** Returns the page, or empty if some of its data was deleted meanwhile. */
  CompletableFuture<Optional<BuiltPage>> build(PageClass pageClass) {
    EventLoop.Priority priority =
        switch (pageClass) {
          case LIVE, PRIORITY -> EventLoop.Priority.LIVE_READ;
          case CATCH_UP -> EventLoop.Priority.READ;
          case RESYNC -> EventLoop.Priority.BULK_READ;
        };
    SharedBuilds.Batch<Payload> batch = builds.new Batch<>(replica.store, priority);
    CompletableFuture<Optional<BuiltPage>> page =
        Futures.callAll(
                plan.parts().subList(cachedFrames.size(), plan.parts().size()),
                part -> loadFrame(part, batch, priority))
            .thenApply(
                frames ->
                    frames.stream().allMatch(Optional::isPresent)
                        ? Optional.of(
                            new BuiltPage(
                                plan,
                                Stream.concat(
                                        cachedFrames.stream(),
                                        frames.stream().map(Optional::orElseThrow))
                                    .toList(),
                                plan.cursor()))
                        : Optional.empty());
    batch.submit();
    PagePlan.StateChunk chunk = plan.chunk();
    return chunk == null
        ? page
        : page.thenCombine(
            extractChunk(chunk, priority),
            (start, end) ->
                start.flatMap(
                    built ->
                        end.map(
                            cut ->
                                new BuiltPage(
                                    plan,
                                    Lists.append(built.frames, PageFrame.of(cut.frame())),
                                    Objects.requireNonNullElse(
                                        cut.unfinishedCursor(), plan.cursor())))));
  }

  private @Nullable PageFrame findFrame(PagePlan.Part part) {
    return switch (part) {
      case PagePlan.Notices notices -> PageFrame.of(FrameCodec.encodeNotices(notices.events()));
      case PagePlan.Rows rows -> PageFrame.of(rows.createFrame());
      case PagePlan.SharedFrame shared -> {
        SharedBuild.Stamped<Payload> payload = builds.findCurrent(shared.payload());
        yield payload == null ? null : createFrame(shared, payload);
      }
    };
  }

  /** A block or a bundle takes as long as many states or slices, so it gets a job of its own. */
  private CompletableFuture<Optional<PageFrame>> loadFrame(
      PagePlan.Part part, SharedBuilds.Batch<Payload> batch, EventLoop.Priority priority) {
    if (!(part instanceof PagePlan.SharedFrame shared)) {
      return completedFuture(Optional.ofNullable(findFrame(part)));
    }
    boolean isLong =
        shared.type() != Frame.Type.STATE
            && shared.payload().getRetention() != SharedBuild.Retention.SHORT;
    CompletableFuture<Optional<SharedBuild.Stamped<Payload>>> payload =
        isLong
            ? builds.load(replica.store, shared.payload(), priority)
            : batch.load(shared.payload());
    return payload.thenApply(built -> built.map(value -> createFrame(shared, value)));
  }

  private CompletableFuture<Optional<PagePlan.StateChunk.Result>> extractChunk(
      PagePlan.StateChunk chunk, EventLoop.Priority priority) {
    return builds
        .load(replica.store, chunk.image(), priority)
        .thenCompose(image -> replica.store.runJob(priority, _ -> image.map(chunk::extractChunk)))
        .thenApply(
            cut -> {
              // An image that lacks a page would fail every later attempt too.
              if (cut.isEmpty()) {
                builds.discardBuild(chunk.image());
              }
              return cut;
            });
  }

  private PageFrame createFrame(PagePlan.SharedFrame shared, SharedBuild.Stamped<Payload> payload) {
    if (memory != null) {
      memory.retainPayload(payload.value());
    }
    return new PageFrame(shared.type(), shared.fromOffset(), payload.value());
  }
}
