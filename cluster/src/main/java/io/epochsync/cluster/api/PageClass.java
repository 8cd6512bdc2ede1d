package io.epochsync.cluster.api;

import io.epochsync.consensus.runtime.WorkClass;

/** The priority of a page in each queue between its request and the network, highest first. */
public enum PageClass {
  /** For a tablet that lacks little, such as an online one, or that asks for priority patients. */
  LIVE(WorkClass.LIVE),

  /** For a tablet that continues at its cursor after a long time offline. */
  CATCH_UP(WorkClass.BULK_PULL),

  /** For the download of a whole team. */
  RESYNC(WorkClass.RESYNC);

  /** A live page overtakes those that have waited for less, so that it cannot starve them. */
  public static final long LIVE_ADVANTAGE_MILLIS = 15_000;

  public final WorkClass workClass;

  PageClass(WorkClass workClass) {
    this.workClass = workClass;
  }
}
