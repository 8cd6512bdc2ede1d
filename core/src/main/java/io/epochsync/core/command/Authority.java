package io.epochsync.core.command;

import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Tag;
import java.util.List;

/** Why the author of a push may, or may not, write. */
public sealed interface Authority {
  /** The receiving team must check the author's membership. */
  @Tag(0x798C)
  record AsMember() implements Authority {}

  /** The author may write to any patient. */
  @Tag(0x7F9B)
  record AsAdministrator() implements Authority {}

  /**
   * The author may write to a patient that has never had a record. Others give {@code CONFLICT}.
   */
  @Tag(0x2584)
  record AsImporter() implements Authority {}

  /** The mirror {@code team} has checked the membership, and must still be assigned. */
  @Tag(0x7D4D)
  record ViaMirror(String team) implements Authority {}

  /** The author has no access under {@code assignmentEpoch}, so new mutations are held. */
  @Tag(0x67BB)
  record Denied(MutationResult.Reason reason, long assignmentEpoch) implements Authority {}

  /**
   * As {@link Denied}, but the mutations {@code keys} were written before the author's tablet
   * learned that {@code team} had lost the patient, and are applied if they only create new
   * records.
   */
  @Tag(0xA39B)
  record LateNotes(String team, long assignmentEpoch, List<String> keys) implements Authority {}
}
