package io.epochsync.client.replica;

/** What {@link PageApplier} did with a page. */
public sealed interface PageOutcome {
  /** Every event was applied and the page's cursor is stored. */
  record Applied() implements PageOutcome {}

  /** The page answers a cursor other than the stored one. Nothing changed. */
  record Stale() implements PageOutcome {}

  /** The page removed the team. */
  record TeamRemoved() implements PageOutcome {}

  /**
   * An event did not continue the stored data. The events before it were applied, and the cursor
   * was cleared, so that the next pull repairs the team.
   */
  record Gap(String patient, String detail) implements PageOutcome {}
}
