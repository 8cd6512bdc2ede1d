package io.epochsync.client;

import io.epochsync.client.query.Query;
import io.epochsync.client.query.QueryListener;
import io.epochsync.client.query.QueryRow;
import io.epochsync.client.query.RecordIndex;
import io.epochsync.client.replica.RecordSet;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries in steps, and repeats the watched ones after each change. Its methods need the
 * client's lock, which must be free between two steps, so that no removal waits for the build of an
 * index.
 */
final class QueryRunner {
  /** A monitor is not fair, so without a pause no other thread would get it. */
  static final long STEP_DELAY_MILLIS = 1;

  /** The delay after which a watch repeats a query that the storage has failed. */
  private static final long RETRY_DELAY_MILLIS = 1000;

  private static final int MAX_PATIENTS_PER_STEP = 64;

  /**
   * A watch indexes many patients only this long after a change of many. In a fast catch-up, the
   * next page would drop their entries again.
   */
  static final long DEBOUNCE_MILLIS = 50;

  private record Result(List<QueryRow> rows, @Nullable RuntimeException failure) {
    boolean isSameAs(@Nullable Result other) {
      return other != null
          && rows.equals(other.rows)
          && String.valueOf(failure).equals(String.valueOf(other.failure));
    }
  }

  private final SyncContext context;
  private final PatientReader reader;
  private final RecordIndex index;
  private final Set<Watch> watches = new LinkedHashSet<>();

  /** Any read can find that a team has expired, which is a change in the middle of a step. */
  private long changeCount;

  private long debounceEndMillis = Long.MIN_VALUE;

  QueryRunner(SyncContext context, PatientReader reader) {
    this.context = context;
    this.reader = reader;
    index = new RecordIndex(context.config.indexes());
    context.changeObserver =
        patients -> {
          changeCount++;
          if (patients.size() > MAX_PATIENTS_PER_STEP) {
            debounceEndMillis = context.getMonotonicMillis() + DEBOUNCE_MILLIS;
          }
          index.dropPatients(patients);
          watches.forEach(Watch::scheduleStep);
        };
  }

  /** Indexes the next patients that {@code query} needs, and returns its rows if none remains. */
  @Nullable List<QueryRow> runQueryStep(Query query) {
    return runQueryStep(query, false);
  }

  /** If {@code isDebounced}, it indexes nothing unless one step is enough. */
  private @Nullable List<QueryRow> runQueryStep(Query query, boolean isDebounced) {
    index.validateQuery(query);
    context.ownership.requireAccess();
    // Listing the teams reports those that have expired.
    reader.listTeams();
    requireIndexSize();
    long startChangeCount = changeCount;
    int readCount = 0;
    Collection<String> missingPatients = index.listMissingPatients(query, this::listStoredPatients);
    if (isDebounced && missingPatients.size() > MAX_PATIENTS_PER_STEP) {
      return null;
    }
    for (String patient : new ArrayList<>(missingPatients)) {
      if (readCount == MAX_PATIENTS_PER_STEP) {
        return null;
      }
      RecordSet records = reader.readRecords(patient, index::isRecordIndexed);
      if (changeCount != startChangeCount) {
        return null;
      }
      readCount += records == null ? 0 : 1;
      index.addPatient(patient, records);
      requireIndexSize();
    }
    List<QueryRow> rows = filterVisibleRows(index.selectRows(query));
    if (rows.size() > Query.MAX_ROW_COUNT) {
      throw createRefusal(
          Problem.TOO_MANY_ROWS,
          "more than " + Query.MAX_ROW_COUNT + " rows match; narrow the query or set its limit");
    }
    return changeCount == startChangeCount ? rows : null;
  }

  Cancellable startWatch(Query query, QueryListener listener) {
    index.validateQuery(query);
    Watch watch = new Watch(query, listener);
    watches.add(watch);
    watch.scheduleStep();
    return () -> {
      synchronized (context) {
        watches.remove(watch);
      }
    };
  }

  void close() {
    watches.clear();
    index.clear();
  }

  private Collection<String> listStoredPatients() {
    List<String> patients = new ArrayList<>(context.store.getWrites().getPatients());
    context.store.listTeams().forEach(team -> patients.addAll(context.store.listPatients(team)));
    return patients;
  }

  /** Returns the {@code rows} whose patient has a view, and whose record is not purged. */
  private List<QueryRow> filterVisibleRows(List<QueryRow> rows) {
    Map<String, Boolean> visibilityByPatient = new HashMap<>();
    List<QueryRow> visibleRows = new ArrayList<>(rows);
    visibleRows.removeIf(
        row ->
            !visibilityByPatient.computeIfAbsent(row.patient(), reader::hasView)
                || context.store.getPurgedRecords(row.patient()).contains(row.record())
                || context.unsavedRemovals.isRecordPurged(row.patient(), row.record()));
    return Collections.unmodifiableList(visibleRows);
  }

  private void requireIndexSize() {
    if (index.isTooLarge()) {
      throw createRefusal(
          Problem.INDEX_TOO_LARGE,
          "the entries of all indexes exceed "
              + RecordIndex.MAX_BYTES
              + " bytes; index fewer records or shorter fields");
    }
  }

  private static SyncException createRefusal(String code, String detail) {
    return new SyncException("query refused with " + code, Problem.ofLocalFailure(code, detail));
  }

  /** Its steps run on the listeners' thread, so that no result waits behind a slow listener. */
  private final class Watch {
    private final Query query;
    private final QueryListener listener;
    private @Nullable Result lastResult;
    private boolean isScheduled;
    private @Nullable Cancellable timer;

    Watch(Query query, QueryListener listener) {
      this.query = query;
      this.listener = listener;
    }

    void scheduleStep() {
      if (!isScheduled) {
        isScheduled = true;
        context.runCallback(this::runStep);
      }
    }

    private void runStep() {
      Result result;
      synchronized (context) {
        isScheduled = false;
        if (timer != null) {
          timer.cancel();
        }
        result = watches.contains(this) ? computeResult() : null;
        if (result == null || result.isSameAs(lastResult)) {
          return;
        }
        lastResult = result;
      }
      listener.onResult(result.rows, result.failure);
    }

    private @Nullable Result computeResult() {
      try {
        long nowMillis = context.getMonotonicMillis();
        boolean isDebounced = nowMillis < debounceEndMillis;
        List<QueryRow> rows = runQueryStep(query, isDebounced);
        if (rows != null) {
          return new Result(rows, null);
        }
        timer =
            context.startTimer(
                isDebounced ? debounceEndMillis - nowMillis : STEP_DELAY_MILLIS,
                this::scheduleStep);
        // A long build must not delay the end of a removed row.
        return lastResult == null
            ? null
            : new Result(filterVisibleRows(lastResult.rows), lastResult.failure);
      } catch (RuntimeException e) {
        if (e instanceof StorageException) {
          timer = context.startTimer(RETRY_DELAY_MILLIS, this::scheduleStep);
        }
        return new Result(Collections.emptyList(), e);
      }
    }
  }
}
