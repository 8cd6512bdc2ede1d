package io.epochsync.bench.fault;

import static java.util.Objects.requireNonNull;

import io.epochsync.bench.fault.HistoryEntry.Device;
import io.epochsync.bench.fault.HistoryEntry.ExportPage;
import io.epochsync.bench.fault.HistoryEntry.HeldDecision;
import io.epochsync.bench.fault.HistoryEntry.KeyedWrite;
import io.epochsync.bench.fault.HistoryEntry.Outcome;
import io.epochsync.bench.fault.HistoryEntry.PushAttempt;
import io.epochsync.bench.fault.HistoryEntry.ReceivedPage;
import io.epochsync.bench.fault.HistoryEntry.Review;
import io.epochsync.bench.fault.HistoryEntry.WriteBase;
import io.epochsync.bench.fault.HistoryEntry.WritePurge;
import io.epochsync.protocol.MutationResult;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What a history says about each idempotency key, and about the write behind each version. */
final class WriteModel {
  private final Map<String, WriteTrace> traces = new LinkedHashMap<>();
  private final Map<String, WriteTrace> tracesByMarker = new HashMap<>();
  private final Map<String, PatientLog> logs = new TreeMap<>();

  /** One answer about a write, to its author or to an administrator. */
  record Reply(long start, long end, Outcome outcome) {}

  /** Everything that was observed of one key. */
  static final class WriteTrace {
    final KeyedWrite write;
    final Device device;
    final List<Reply> replies = new ArrayList<>();

    /** The versions with which it was acknowledged or delivered. */
    final TreeSet<Long> versions = new TreeSet<>();

    long firstStart = HistoryEntry.NEVER;
    long firstAcknowledgement = HistoryEntry.NEVER;

    /** The end of the first response that showed it as held, to its author or in a review. */
    long firstHold = HistoryEntry.NEVER;

    @Nullable HeldDecision decision;
    @Nullable WritePurge purge;
    @Nullable WriteBase base;

    WriteTrace(KeyedWrite write, Device device) {
      this.write = write;
      this.device = device;
    }

    boolean hasStatus(MutationResult.Status status) {
      return replies.stream()
          .map(reply -> reply.outcome.reason())
          .anyMatch(reason -> reason != null && reason.getStatus() == status);
    }

    boolean wasHeld() {
      return firstHold != HistoryEntry.NEVER;
    }

    boolean mayBeDiscarded(long time) {
      return decision != null && !decision.isRelease() && decision.start() <= time;
    }

    boolean mayBePurgedByKey(long time) {
      return purge != null && purge.start() <= time;
    }

    boolean isPurgedByKey(long time) {
      return purge != null && purge.end() < time;
    }

    /** Returns whether it can have ceased to be a held or discarded write by {@code time}. */
    boolean mayBeRemoved(long time) {
      return mayBePurgedByKey(time)
          || (decision != null && decision.isRelease() && decision.start() <= time);
    }

    boolean mayBeReleased() {
      return decision != null && decision.isRelease();
    }

    /** Returns whether it can have been applied without an acknowledgement. */
    boolean mayBeAppliedSilently() {
      return wasHeld() ? mayBeReleased() : hasStatus(MutationResult.Status.RETRY);
    }

    @Override
    public String toString() {
      return "key %s of %s by %s, versions %s"
          .formatted(write.key(), write.patient(), device.id(), versions);
    }
  }

  /** The writes of one patient. */
  static final class PatientLog {
    final NavigableMap<Long, WriteTrace> writesByVersion = new TreeMap<>();

    /** Writes that may hold a version that nobody observed. */
    final List<WriteTrace> indeterminateWrites = new ArrayList<>();

    private final NavigableMap<Long, Long> highestVersionsByTime = new TreeMap<>();

    /** Returns the highest version that was acknowledged before {@code time}, or 0. */
    long getAcknowledgedVersion(long time) {
      Map.Entry<Long, Long> entry = highestVersionsByTime.lowerEntry(time);
      return entry == null ? 0 : entry.getValue();
    }
  }

  WriteModel(History history) {
    history.streamEntries(PushAttempt.class).forEach(this::addAttempt);
    traces.values().forEach(trace -> tracesByMarker.put(findMarker(trace.write.edits()), trace));
    history.streamEntries(WriteBase.class).forEach(base -> getTrace(base.key()).base = base);
    history.streamEntries(HeldDecision.class).forEach(this::addDecision);
    history.streamEntries(Review.class).forEach(this::addReview);
    history.streamEntries(WritePurge.class).forEach(purge -> getTrace(purge.key()).purge = purge);
    history
        .streamEntries(ReceivedPage.class)
        .flatMap(page -> page.events().stream())
        .forEach(this::addDelivery);
    history
        .streamEntries(ExportPage.class)
        .flatMap(page -> page.listChanges().stream())
        .forEach(this::addDelivery);
    traces.values().stream()
        .sorted(Comparator.comparingLong(trace -> trace.firstAcknowledgement))
        .forEach(this::addToLog);
  }

  Collection<WriteTrace> getTraces() {
    return traces.values();
  }

  WriteTrace getTrace(String key) {
    return requireNonNull(traces.get(key), () -> "the history has no push of key " + key);
  }

  List<WriteTrace> listDependencies(WriteTrace trace) {
    return trace.write.after().stream().map(this::getTrace).toList();
  }

  PatientLog getLog(String patient) {
    return logs.computeIfAbsent(patient, _ -> new PatientLog());
  }

  /** Returns the write that made a change, or the latest write that a state includes. */
  @Nullable WriteTrace findWrite(PageEvent event) {
    return tracesByMarker.get(findMarker(event.edits()));
  }

  private static @Nullable String findMarker(List<RecordEdit> edits) {
    for (RecordEdit edit : edits) {
      String value = edit.set().get(KeyedWrite.KEY_FIELD);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  private void addAttempt(PushAttempt push) {
    for (int index = 0; index < push.writes().size(); index++) {
      KeyedWrite write = push.writes().get(index);
      addReply(
          traces.computeIfAbsent(write.key(), _ -> new WriteTrace(write, push.device())),
          new Reply(push.start(), push.end(), push.outcomes().get(index)));
    }
  }

  private void addDecision(HeldDecision decision) {
    WriteTrace trace = getTrace(decision.key());
    trace.decision = decision;
    addReply(trace, new Reply(decision.start(), decision.end(), decision.outcome()));
  }

  /** The attempt of a push that held a write of the group can have lost its response. */
  private void addReview(Review review) {
    for (String key : review.group()) {
      WriteTrace trace = getTrace(key);
      trace.firstHold = Math.min(trace.firstHold, review.end());
    }
  }

  private static void addReply(WriteTrace trace, Reply reply) {
    trace.replies.add(reply);
    trace.firstStart = Math.min(trace.firstStart, reply.start);
    MutationResult.Reason reason = reply.outcome.reason();
    if (reason == null) {
      trace.versions.add(reply.outcome.version());
      trace.firstAcknowledgement = Math.min(trace.firstAcknowledgement, reply.end);
    } else if (reason.getStatus() == MutationResult.Status.HELD) {
      trace.firstHold = Math.min(trace.firstHold, reply.end);
    }
  }

  private void addDelivery(PageEvent event) {
    WriteTrace trace = event.type() == PageEvent.Type.CHANGE ? findWrite(event) : null;
    if (trace != null) {
      trace.versions.add(event.version());
    }
  }

  private void addToLog(WriteTrace trace) {
    PatientLog log = getLog(trace.write.patient());
    trace.versions.forEach(version -> log.writesByVersion.putIfAbsent(version, trace));
    if (trace.firstAcknowledgement != HistoryEntry.NEVER) {
      log.highestVersionsByTime.put(
          trace.firstAcknowledgement,
          Math.max(trace.versions.last(), log.getAcknowledgedVersion(HistoryEntry.NEVER)));
    } else if (trace.versions.isEmpty() && trace.mayBeAppliedSilently()) {
      log.indeterminateWrites.add(trace);
    }
  }
}
