package io.epochsync.cluster.api;

import io.epochsync.consensus.runtime.WorkClass;

/** The priority of a page in each queue between its request and the network, highest first. */
public enum PageClass {
  /** For a tablet that lacks little, such as an online one. */
  LIVE(WorkClass.LIVE),

  /** For the states of priority patients, which every tablet of a storm can request at once. */
  PRIORITY(WorkClass.LIVE),

  /** For a tablet that continues at its cursor after a long time offline. */
  CATCH_UP(WorkClass.BULK_PULL),

  /** For the download of a whole team. */
  RESYNC(WorkClass.RESYNC);

  /** A live page overtakes those that have waited for less, so that it cannot starve them. */
  public static final long LIVE_ADVANTAGE_MILLIS = 15_000;

  /** Half of a live page's, so that a poll overtakes it and it overtakes a catch-up. */
  public static final long PRIORITY_ADVANTAGE_MILLIS = LIVE_ADVANTAGE_MILLIS / 2;

  public final WorkClass workClass;

  PageClass(WorkClass workClass) {
    this.workClass = workClass;
  }

  /** Returns whether the page's pull is long, so that it can be refused, moved or withdrawn. */
  public boolean isBulk() {
    return workClass.isBulk();
  }
}
