package io.epochsync.core.partition;

import io.epochsync.core.command.Command;
import io.epochsync.core.command.Decision;
import io.epochsync.core.directory.AccessRequest;
import io.epochsync.core.directory.Target;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks up what applying a command will read, so that a worker can load what is missing. */
record CommandPrefetcher(Partition partition, Prefetch prefetch, int featureLevel) {
  void prefetchCommand(Command command) {
    switch (command) {
      case Command.Push push -> prefetchCopies(push);
      case Command.DecidedPush decided -> prefetchDecidedPush(decided);
      case Command.ResolveHeld resolve -> prefetchPatient(resolve.team(), resolve.patient(), true);
      case Command.ReleaseHeld release -> prefetchPatient(release.team(), release.patient(), true);
      case Command.Deliver deliver ->
          partition
              .getInbox(deliver.source())
              .peekMessages(deliver.firstSequence(), deliver.fragments())
              .forEach(this::prefetchMessage);
      case Command.StageChunk stage -> {
        Message.Announce announcement = partition.incomingHandoffs.findAnnouncement(stage.key());
        if (announcement != null) {
          prefetchPatient(stage.key().team(), announcement.patient(), false);
        }
      }
      case Command.FinishHandoff finish ->
          partition.store.attempt(
              prefetch, () -> partition.getOutgoingHandoffs().findSourceCopy(finish.id()));
      case Command.Submit submit -> prefetchTarget(submit.target(), submit.request());
      case Command.SubmitCall call -> prefetchCommand(call.submit());
      case Command.CompleteFence complete -> prefetchTarget(complete.fence().target());
      case Command.RecordSyncs record -> record.syncs().forEach(this::prefetchDevice);
      case Command.StartTerm _,
          Command.Trim _,
          Command.RecordCall _,
          Command.AdvancePurges _,
          Command.Truncate _ -> {}
    }
  }

  private void prefetchMessage(Message message) {
    switch (message) {
      case Message.Mirror mirror -> findCopy(mirror.team(), mirror.patient());
      case Message.Barrier barrier -> findCopy(barrier.team(), barrier.patient());
      case Message.Activate activate -> findCopy(activate.team(), activate.patient());
      case Message.Admit admit -> prefetchPatient(admit.team(), admit.patient(), false);
      case Message.Evict evict -> prefetchPatient(evict.team(), evict.patient(), false);
      case Message.Reassign reassign ->
          prefetchPatient(
              reassign.team(), reassign.patient(), featureLevel == FeatureLevel.INITIAL);
      case Message.PurgeRecords purge -> prefetchPatient(purge.team(), purge.patient(), true);
      case Message.Report report -> prefetchTarget(report.target());
      case Message.ReportFindings report -> prefetchTarget(Target.ofPatient(report.patient()));
      case Message.Announce _, Message.Grant _, Message.Revoke _, Message.RevokeDevices _ -> {}
    }
  }

  private void prefetchDecidedPush(Command.DecidedPush decided) {
    prefetchCopies(decided.push());
    for (int index = 0; index < decided.decisions().size(); index++) {
      if (decided.decisions().get(index) instanceof Decision.Hold) {
        partition
            .getHeldListing()
            .prefetchPatient(decided.push().mutations().get(index).patient(), prefetch);
      }
    }
  }

  private void prefetchCopies(Command.Push push) {
    Team team = partition.findTeam(push.team());
    // Once a load is awaited, the pages must be pinned even if all are in memory.
    if (team != null
        && (partition.store.hasUnloadedPages() || prefetch.getRequestedBytes() > 0)
        && partition.store.attempt(prefetch, () -> team.findCopies(push.mutations())) == null) {
      push.mutations().forEach(mutation -> findCopy(push.team(), mutation.patient()));
    }
  }

  private void prefetchPatient(String teamName, String patient, boolean needsHomeImage) {
    Team team = partition.findTeam(teamName);
    PatientCopy copy = findCopy(teamName, patient);
    partition.getHeldListing().prefetchPatient(patient, prefetch);
    if (team != null) {
      partition.store.attempt(prefetch, () -> team.hasAdmission(team.getAccessEpoch() + 1));
      partition.store.attempt(
          prefetch, () -> copy != null && team.hasAdmission(copy.getAdmission().epoch()));
    }
    if (copy != null && needsHomeImage && copy.getRole() != PatientCopy.Role.MIRROR) {
      partition.store.attempt(prefetch, copy::getImage);
    }
  }

  private @Nullable PatientCopy findCopy(String team, String patient) {
    return partition.store.attempt(prefetch, () -> partition.findCopy(team, patient));
  }

  private void prefetchTarget(Target target, AccessRequest... newRequests) {
    partition.getDirectory().prefetchRequests(prefetch, target, List.of(newRequests));
  }

  private void prefetchDevice(DeviceSync sync) {
    Team team = partition.findTeam(sync.team());
    if (team != null) {
      partition.store.attempt(
          prefetch, () -> team.getDeviceRegistry().hasEverPulled(sync.reader()));
    }
  }
}
