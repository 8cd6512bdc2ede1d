package io.epochsync.server.http;

import static java.util.Objects.requireNonNull;

import io.epochsync.cluster.api.PageClass;
import io.epochsync.cluster.api.PageFrame;
import io.epochsync.protocol.Event;
import io.epochsync.protocol.Frame;
import io.epochsync.protocol.FrameCodec;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The meters of the HTTP layer. No label depends on what a client sends. Thread-safe. */
final class HttpMetrics {
  private static final Duration[] DURATION_BUCKETS =
      IntStream.of(5, 10, 25, 50, 100, 300, 1000, 3000, 10_000, 30_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final MeterRegistry registry;
  private final IdentityHashMap<Route, RouteMeters> routeMeters = new IdentityHashMap<>();
  private final Map<Integer, Counter> responses = new ConcurrentHashMap<>();
  private final Map<ResetCause, Counter> resets = new EnumMap<>(ResetCause.class);
  private final Map<Event.ResyncReason, Counter> resyncs = new EnumMap<>(Event.ResyncReason.class);
  private final Counter gatedBytes;
  private final Map<PageClass, Counter> pageBytes = new EnumMap<>(PageClass.class);
  private final Counter partialPages;
  private final Counter finalPages;

  private record RouteMeters(Timer duration, LongAdder activeCount) {}

  HttpMetrics(MeterRegistry registry, List<Route> routes) {
    this.registry = registry;
    for (Route route : routes) {
      RouteMeters meters =
          new RouteMeters(
              Timer.builder("epochsync.http.request.duration")
                  .tag("route", route.getName())
                  .serviceLevelObjectives(DURATION_BUCKETS)
                  .register(registry),
              new LongAdder());
      Gauge.builder("epochsync.http.active.requests", meters.activeCount::sum)
          .tag("route", route.getName())
          .register(registry);
      routeMeters.put(route, meters);
    }
    for (ResetCause cause : ResetCause.values()) {
      resets.put(cause, registry.counter("epochsync.http.resets", "cause", cause.getWireName()));
    }
    for (Event.ResyncReason reason : Event.ResyncReason.values()) {
      resyncs.put(reason, registry.counter("epochsync.resyncs", "reason", reason.getWireName()));
    }
    gatedBytes = registry.counter("epochsync.pull.bytes");
    for (PageClass pageClass : PageClass.values()) {
      pageBytes.put(
          pageClass,
          registry.counter(
              "epochsync.page.bytes", "class", pageClass.name().toLowerCase(Locale.ROOT)));
    }
    partialPages = registry.counter("epochsync.pages", "has_more", "true");
    finalPages = registry.counter("epochsync.pages", "has_more", "false");
  }

  void startRequest(Route route) {
    requireNonNull(routeMeters.get(route)).activeCount.increment();
  }

  void finishRequest(Route route, long durationNanos) {
    RouteMeters meters = requireNonNull(routeMeters.get(route));
    meters.activeCount.decrement();
    meters.duration.record(durationNanos, TimeUnit.NANOSECONDS);
  }

  void countResponse(int status) {
    responses
        .computeIfAbsent(
            status, key -> registry.counter("epochsync.http.responses", "status", key.toString()))
        .increment();
  }

  void countReset(ResetCause cause) {
    requireNonNull(resets.get(cause)).increment();
  }

  /** {@code pageClass} is null for a response that is no page. */
  void countGatedBytes(long byteCount, @Nullable PageClass pageClass) {
    gatedBytes.increment(byteCount);
    if (pageClass != null) {
      requireNonNull(pageBytes.get(pageClass)).increment(byteCount);
    }
  }

  void countPage(List<PageFrame> frames) {
    for (PageFrame frame : frames) {
      if (frame.type() == Frame.Type.PAGE_END) {
        (FrameCodec.decodePageEnd(frame.toFrame(), List.of()).hasMore() ? partialPages : finalPages)
            .increment();
      } else if (frame.type() == Frame.Type.NOTICES) {
        FrameCodec.decodeEvents(frame.toFrame()).forEach(this::countNotice);
      }
    }
  }

  private void countNotice(Event notice) {
    if (notice instanceof Event.Resync resync) {
      requireNonNull(resyncs.get(resync.reason())).increment();
    }
  }
}
