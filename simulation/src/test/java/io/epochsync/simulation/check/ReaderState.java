package io.epochsync.simulation.check;

import io.epochsync.protocol.Event;
import java.util.Map;
import java.util.TreeMap;

/** What a reader holds when it has applied the pages that led to a cursor. */
final class ReaderState {
  final Map<String, Long> versions = new TreeMap<>();

  /** The start of the request whose page began the latest resync of the whole team. */
  long resyncTime;

  long lastOffset = -1;
  Event.State partialState;

  ReaderState copy() {
    ReaderState copy = new ReaderState();
    copy.versions.putAll(versions);
    copy.resyncTime = resyncTime;
    copy.lastOffset = lastOffset;
    copy.partialState = partialState;
    return copy;
  }
}
