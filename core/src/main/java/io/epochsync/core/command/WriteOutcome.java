package io.epochsync.core.command;

import io.epochsync.core.model.TeamRef;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Tag;
import java.util.List;

/** What a team did with one mutation. */
public sealed interface WriteOutcome {
  /** The home has decided. */
  @Tag(0x89DC)
  record Decided(MutationResult result) implements WriteOutcome {}

  /** The author is a member of the team, but that is a {@code mirror} of {@code home}. */
  @Tag(0x2AA5)
  record Forward(String mirror, TeamRef home) implements WriteOutcome {}

  /** The team cannot decide now. The directories must route the mutation again. */
  @Tag(0x23D6)
  record Reroute() implements WriteOutcome {}

  /**
   * The write is still held, because a release at the patient's {@code version} met {@code
   * conflicts}. They are empty if the cause is another key, or a reviewed version above {@code
   * version}.
   */
  @Tag(0xAAB0)
  record Conflicting(long version, List<MutationResult.Conflict> conflicts)
      implements WriteOutcome {}

  /** The write is still held, because the release lacks {@code missingKeys} of its groups. */
  @Tag(0x257E)
  record Incomplete(List<String> missingKeys) implements WriteOutcome {}

  /** The home has no held write with the key, and never had one. */
  @Tag(0xE488)
  record NotHeld() implements WriteOutcome {}
}
