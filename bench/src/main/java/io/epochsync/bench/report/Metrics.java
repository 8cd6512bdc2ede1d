package io.epochsync.bench.report;

/** The names of the counters and histograms in a {@link Tally}. Times are in microseconds. */
public final class Metrics {
  /** Histograms of catch-up times: this name for all tablets, with a category appended for some. */
  public static final String CATCH_UP = "catchUp.";

  /** The prefix of the acknowledgement latencies, by operation, until the last catch-up. */
  public static final String STORM_LATENCY = "stormLatency.";

  /** The prefix of the acknowledgement latencies, by operation, from time 0 until the load ends. */
  public static final String RUN_LATENCY = "runLatency.";

  /** The prefix of the acknowledgement latencies, by operation, after the last catch-up. */
  public static final String AFTER_STORM_LATENCY = "afterStormLatency.";

  /** The prefix of the latencies by operation, a dot and the first second of their interval. */
  public static final String TIMELINE = "timeline.";

  public static final int TIMELINE_INTERVAL_SECONDS = 5;

  /** The time from the first measured purge until every purge is erased. */
  public static final String ERASURE = "erasure";

  /** The live writes' latencies from time 0 until {@link #ERASURE} starts. */
  public static final String LIVE_WRITE_BEFORE_ERASURE = "liveWriteBeforeErasure";

  public static final String LIVE_WRITE_DURING_ERASURE = "liveWriteDuringErasure";

  /** The operation name of live writes. Access operations are named after their actions. */
  public static final String LIVE_WRITE = "LIVE_WRITE";

  public static final String LIVE_POLL = "LIVE_POLL";

  /** The first step of a poll, which includes any handshake. */
  public static final String LIVE_LISTING = "LIVE_LISTING";

  public static final String CHANGE_PROPAGATION = "changePropagation";
  public static final String REMOVAL_PROPAGATION = "removalPropagation";
  public static final String SCHEDULER_LAG = "schedulerLag";
  public static final String BULK_LOOP_LAG = "bulkLoopLag";
  public static final String LIVE_LOOP_LAG = "liveLoopLag";
  public static final String GENERATOR_CPU_MILLIS = "generatorCpuMillis";
  public static final String GENERATOR_CORES = "generatorCores";
  public static final String GENERATOR_BUSY_PERCENT = "generatorBusyPercent";
  public static final String CATCH_UPS = "catchUps";
  public static final String LIST_STEP = "listStep";
  public static final String PRIORITY_STEP = "priorityStep";

  /** The time from a tablet's first attempt until every team has listed its priority patients. */
  public static final String PRIORITY_CATCH_UP = "priorityCatchUp";

  public static final String CURRENT_PRIORITY_PATIENTS = "currentPriorityPatients";
  public static final String PRIORITY_STATES = "priorityStates";
  public static final String PUSH_STEP = "pushStep";
  public static final String PULL_STEP = "pullStep";
  public static final String DOWNLOAD_BYTES = "downloadBytes";
  public static final String UPLOAD_BYTES = "uploadBytes";
  public static final String STORM_CHANGES = "stormChanges";
  public static final String CHECKED_CHANGES = "checkedChanges";
  public static final String CHECKED_STATES = "checkedStates";
  public static final String INEXACT_STATES = "inexactStates";
  public static final String CHECKED_PAGES = "checkedPages";
  public static final String DISTINCT_FRAMES = "distinctFrames";
  public static final String QUEUED_WRITES = "queuedWrites";
  public static final String QUEUE_DRAIN = "queueDrain";
  public static final String LIVE_WRITES = "liveWrites";
  public static final String DUPLICATE_PUSHES = "duplicatePushes";
  public static final String IMPORTED_RECORDS = "importedRecords";
  public static final String BACKLOG_WRITES = "backlogWrites";
  public static final String RESYNCS = "resyncs.";
  public static final String RESYNC_RECORDS = "resyncRecords.";
  public static final String WRITE_RESULTS = "writeResults.";
  public static final String RETRIES = "retries.";

  private Metrics() {}
}
