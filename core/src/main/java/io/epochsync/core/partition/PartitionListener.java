package io.epochsync.core.partition;

import io.epochsync.core.directory.Directory;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.team.Removal;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Guard;

/** Receives events while entries are applied, on every replica. It must not change the state. */
public interface PartitionListener extends Directory.Listener {
  /** The team has a new change, patient or removal, or a member has lost access. */
  void onTeamChanged(Team team);

  /** The data that {@code removal} names must no longer leave this node. */
  void onRemoval(Team team, Removal removal);

  /** A user or a device has lost the team. */
  void onAccessRevoked(Team team);

  /**
   * No record data may leave this node for an administrator's or reviewer's token of {@code user}
   * until it is authorized again.
   */
  void onUserSuspended(String user);

  void onMessageQueued(Outbox outbox, Message message);

  /** The last message of {@code outbox} reports a removal, whose fence the directory will await. */
  void onRemovalReported(Outbox outbox);

  /** The leader must send the content of {@code handoff}, and then commit its end. */
  void onHandoffStarted(Handoff handoff);

  /** The end of a handoff has removed {@code entry} from the listing of held writes. */
  void onDeparture(HeldListing.Entry entry);

  /** A write that this replica has decided fails {@code guard}. Only the leader gets this event. */
  void onRuleViolation(Guard guard, boolean isEnforced);
}
