package io.epochsync.cluster.data.fence;

import io.epochsync.cluster.api.GatedResponse;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the memory of responses that readers have not accepted. A payload that many readers share
 * counts once. Above the budget, the responses that have waited longest are aborted, so stalled
 * readers cannot block others. Owned by the event loop.
 */
public final class PageMemory {
  private static final int MIN_PAGE_BYTES = 32 << 10;
  private static final int MAX_PAGE_BYTES = 512 << 10;

  /** Smaller payloads are bounded well enough by the number of connections. */
  private static final int MIN_COUNTED_BYTES = 1 << 10;

  private final long budgetBytes;
  private final IdentityHashMap<byte[], Integer> pinCounts = new IdentityHashMap<>();
  private final SequencedMap<Object, Pin> pins = new LinkedHashMap<>();
  private long pinnedBytes;

  private record Pin(List<byte[]> payloads, Runnable abort) {}

  public PageMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  public long getPinnedBytes() {
    return pinnedBytes;
  }

  public int getPageCount() {
    return pins.size();
  }

  /** Returns the size of a page of a stream, which shrinks as half of the budget fills. */
  public int getTargetPageBytes() {
    return Math.clamp(
        (long) (MAX_PAGE_BYTES * (1 - 2.0 * pinnedBytes / budgetBytes)),
        MIN_PAGE_BYTES,
        MAX_PAGE_BYTES);
  }

  /** Counts {@code response} until {@code owner} is unpinned, or until {@code abort} is run. */
  void pin(Object owner, GatedResponse response, Runnable abort) {
    List<byte[]> payloads = new ArrayList<>();
    switch (response) {
      case GatedResponse.Frames page ->
          page.frames().forEach(frame -> payloads.add(frame.payload()));
      case GatedResponse.Patient patient -> payloads.add(patient.records().getBytes());
      case GatedResponse.HeldWrite held ->
          payloads.addAll(
              List.of(held.operations().getBytes(), held.review().current().getBytes()));
    }
    payloads.removeIf(payload -> payload.length < MIN_COUNTED_BYTES);
    if (payloads.isEmpty()) {
      return;
    }
    for (byte[] payload : payloads) {
      pinnedBytes += pinCounts.merge(payload, 1, Integer::sum) == 1 ? payload.length : 0;
    }
    while (pinnedBytes > budgetBytes && !pins.isEmpty()) {
      Map.Entry<Object, Pin> oldest = pins.firstEntry();
      unpin(oldest.getKey());
      oldest.getValue().abort.run();
    }
    pins.put(owner, new Pin(payloads, abort));
  }

  void unpin(Object owner) {
    Pin pin = pins.remove(owner);
    if (pin != null) {
      for (byte[] payload : pin.payloads) {
        if (pinCounts.computeIfPresent(payload, (_, count) -> count == 1 ? null : count - 1)
            == null) {
          pinnedBytes -= payload.length;
        }
      }
    }
  }
}
