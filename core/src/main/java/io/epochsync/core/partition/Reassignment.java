package io.epochsync.core.partition;

import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.CopySummary;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.PatientCopy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a change from the assignment of {@code home} to {@code assignment} means for each team. */
record Reassignment(Partition partition, PatientCopy home, Assignment assignment) {
  /**
   * Sends one message to each other old or new team, which follows all earlier changes. The result
   * has no recipients if no team awaits content. The old {@code absentTeams} have no copy.
   */
  Handoff.Plan notifyTeams(PatientCopy.Role newHomeRole, List<String> absentTeams) {
    Assignment old = home.getAssignment();
    String patient = home.getPatient();
    boolean sendsImages = partition.getFeatureLevel() == FeatureLevel.INITIAL;
    long id = sendsImages ? 0 : partition.allocateContentId();
    List<Handoff.Recipient> recipients = new ArrayList<>();
    for (TeamRef team :
        Lists.subtract(Lists.union(old.teams(), assignment.teams()), List.of(old.home()))) {
      int destination = team.partition();
      boolean hasCopy = old.teams().contains(team) && !absentTeams.contains(team.name());
      boolean isNewHome = team.equals(assignment.home());
      PatientCopy.Role role = isNewHome ? newHomeRole : PatientCopy.Role.MIRROR;
      if (!assignment.teams().contains(team)) {
        if (hasCopy) {
          partition.sendMessage(destination, new Message.Evict(team.name(), patient, false));
        }
      } else if (!isNewHome && hasCopy) {
        partition.sendMessage(destination, new Message.Barrier(team.name(), patient, assignment));
      } else if (sendsImages) {
        partition.sendMessage(
            destination,
            new Message.Admit(team.name(), patient, home.createTransfer(role, assignment)));
      } else {
        HandoffKey key = new HandoffKey(partition.config.partition(), id, team.name());
        partition.sendMessage(destination, createAnnouncement(key, role));
        recipients.add(
            new Handoff.Recipient(team, role, partition.getOutbox(destination).getLastSequence()));
      }
    }
    return new Handoff.Plan(id, old.home().name(), patient, recipients, findFinalRole(old));
  }

  private Message createAnnouncement(HandoffKey key, PatientCopy.Role role) {
    boolean hasHeldWrites = role != PatientCopy.Role.MIRROR && !home.getHeldTotals().isEmpty();
    boolean listsWrites =
        hasHeldWrites && partition.getFeatureLevel() < FeatureLevel.DEPENDENT_WRITES;
    Message.Announce announcement =
        new Message.Announce(
            key,
            home.getPatient(),
            CopySummary.of(
                home, role, assignment, listsWrites ? home.listHeldWrites() : List.of()));
    return hasHeldWrites && !listsWrites
        ? new Message.AnnounceHeld(announcement, home.getHeldTotals())
        : announcement;
  }

  private PatientCopy.@Nullable Role findFinalRole(Assignment old) {
    if (!assignment.home().equals(old.home())) {
      return null;
    }
    // Until a lost mirror has evicted its copy, it serves that copy as current, so writes wait.
    return assignment.teams().containsAll(old.teams())
        ? PatientCopy.Role.HOME
        : PatientCopy.Role.PENDING_HOME;
  }
}
