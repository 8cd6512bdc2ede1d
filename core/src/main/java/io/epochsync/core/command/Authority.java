package io.epochsync.core.command;

import io.epochsync.protocol.MutationResult;
import java.util.List;

/** Why the author of a push may, or may not, write. */
public sealed interface Authority {
  /** The receiving team must check the author's membership. */
  record AsMember() implements Authority {}

  /** The author may write to any patient. */
  record AsAdministrator() implements Authority {}

  /**
   * The author may write to a patient that has never had a record. Others give {@code CONFLICT}.
   */
  record AsImporter() implements Authority {}

  /** The mirror {@code team} has checked the membership, and must still be assigned. */
  record ViaMirror(String team) implements Authority {}

  /** The author has no access under {@code assignmentEpoch}, so new mutations are held. */
  record Denied(MutationResult.Reason reason, long assignmentEpoch) implements Authority {}

  /**
   * As {@link Denied}, but the mutations {@code keys} were written before the author's tablet
   * learned that {@code team} had lost the patient, and are applied if they only create new
   * records.
   */
  record LateNotes(String team, long assignmentEpoch, List<String> keys) implements Authority {}
}
