package io.epochsync.core.partition;

import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.DecidedWrites;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.export.RestoreItem;
import io.epochsync.core.message.Message;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.patient.Assignment;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientImage;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up what applying a command will read, so that a worker can load what is missing. Only a
 * large release and the feature levels before 3 read images.
 *
 * @param purges collects the record purges of the deliveries
 */
record CommandPrefetcher(
    Partition partition,
    Prefetch prefetch,
    int featureLevel,
    Set<String> newlyHeldPatients,
    List<Message.PurgeRecords> purges) {
  CommandPrefetcher(Partition partition, Prefetch prefetch, int featureLevel) {
    this(partition, prefetch, featureLevel, new HashSet<>(), new ArrayList<>(0));
  }

  void prefetchCommand(Command command) {
    switch (command) {
      case Command.EncodedPush push -> prefetchPush(push);
      case Command.DecidedPush decided -> prefetchPush(decided.encode());
      case Command.Review review -> prefetchPatient(review.team(), review.patient());
      case Command.DecidedReview decided -> prefetchReview(decided, false);
      case Command.DecidedDelivery decided -> prefetchCommand(decided.deliver());
      case Command.ResolveHeld resolve ->
          prefetchHome(
              resolve.team(),
              resolve.patient(),
              image -> LegacyReview.loadPages(image, List.of(resolve.key())));
      case Command.ReleaseHeld release ->
          prefetchHome(
              release.team(),
              release.patient(),
              image -> LegacyReview.loadPages(image, release.keys()));
      case Command.Deliver deliver ->
          partition
              .getInbox(deliver.source())
              .peekMessages(deliver.firstSequence(), deliver.fragments())
              .forEach(this::prefetchMessage);
      case Command.StageChunk stage -> {
        Message.Announce announcement = partition.incomingHandoffs.findAnnouncement(stage.key());
        if (announcement != null) {
          prefetchPatient(stage.key().team(), announcement.patient());
          prefetchListing(announcement.patient(), announcement.summary().assignment());
        }
      }
      case Command.FinishHandoff finish -> prefetchHandoff(finish.id());
      case Command.CancelHandoff cancel -> prefetchHandoff(cancel.id());
      case Command.Submit submit -> prefetchTarget(submit.target(), submit.request());
      case Command.Restore restore -> restore.items().forEach(this::prefetchItem);
      case Command.SubmitCall call -> prefetchCommand(call.submit());
      case Command.CompleteFence complete -> prefetchTarget(complete.fence().target());
      case Command.RecordAttachmentDeletion _ ->
          partition.store.attempt(
              prefetch, partition.getDirectory().getPurgeLedger().attachments::getPurgeCount);
      case Command.RecordSyncs record -> prefetchCommand(record.toPulls());
      case Command.RecordPulls record -> record.syncs().forEach(this::prefetchDevice);
      case Command.Push _,
          Command.StartTerm _,
          Command.ResetTimeline _,
          Command.RecordRestore _,
          Command.FenceSuspensions _,
          Command.Trim _,
          Command.StartPeerCheck _,
          Command.FinishPeerCheck _,
          Command.RecordCall _,
          Command.RunOnce _,
          Command.AdvancePurges _,
          Command.SetOldDisks _,
          Command.SetSweepExemptions _,
          Command.SetExport _,
          Command.ReportBackups _,
          Command.SetLateNotes _,
          Command.TruncateExport _,
          Command.Truncate _ -> {}
    }
  }

  private void prefetchHandoff(long id) {
    PatientCopy source =
        partition.store.attempt(prefetch, () -> partition.getOutgoingHandoffs().findSourceCopy(id));
    if (source != null) {
      prefetchListing(source.getPatient(), source.getAssignment());
    }
  }

  /** If {@code isDivisible}, it loads only the writes of the next part. */
  void prefetchReview(Command.DecidedReview decided, boolean isDivisible) {
    Command.Review review = decided.review();
    PatientCopy home = prefetchPatient(review.team(), review.patient());
    if (home != null
        && home.getRole() != PatientCopy.Role.MIRROR
        && StoredReleases.readsHeldWrites(decided)) {
      partition.store.attempt(
          prefetch,
          () ->
              home.getImage()
                  .readHeldMutations(
                      StoredReleases.listKeys(
                          isDivisible
                              ? partition.partialReview.selectSteps(home, decided)
                              : decided.steps())));
    }
  }

  private void prefetchMessage(Message message) {
    switch (message) {
      case Message.Mirror mirror -> findCopy(mirror.team(), mirror.patient());
      case Message.Barrier barrier -> findCopy(barrier.team(), barrier.patient());
      case Message.Activate activate -> findCopy(activate.team(), activate.patient());
      case Message.Admit admit -> {
        prefetchPatient(admit.team(), admit.patient());
        if (featureLevel == FeatureLevel.INITIAL) {
          prefetchListing(admit.patient(), admit.transfer().assignment());
        }
      }
      case Message.Evict evict -> prefetchPatient(evict.team(), evict.patient());
      case Message.Reassign reassign -> prefetchReassignment(reassign);
      case Message.Resume resume -> prefetchReassignment(resume.reassign());
      case Message.ReportAbsence report -> prefetchTarget(Target.ofPatient(report.patient()));
      case Message.Move move -> prefetchReassignment(move.reassign());
      case Message.PurgeRecords purge when featureLevel < FeatureLevel.DEPENDENT_WRITES ->
          prefetchHome(purge.team(), purge.patient(), image -> image.loadRecords(purge.records()));
      case Message.PurgeRecords purge -> {
        purges.add(purge);
        prefetchPatient(purge.team(), purge.patient());
      }
      case Message.SetSuspension suspension ->
          partition.store.attempt(
              prefetch,
              () -> partition.getDirectory().getSuspendedUsers().containsUser(suspension.user()));
      case Message.Report report -> prefetchTarget(report.target());
      case Message.ReportFindings report -> prefetchTarget(Target.ofPatient(report.patient()));
      case Message.Announce _,
          Message.Withdraw _,
          Message.PurgeExport _,
          Message.AnnounceHeld _,
          Message.Grant _,
          Message.Revoke _,
          Message.FenceReviews _,
          Message.RevokeSharedDevice _,
          Message.RevokeDevices _ -> {}
    }
  }

  private void prefetchReassignment(Message.Reassign reassign) {
    PatientCopy home = prefetchPatient(reassign.team(), reassign.patient());
    // An earlier command of the entry can add the first held write.
    boolean hasHeldWrites =
        newlyHeldPatients.contains(reassign.patient())
            || (home != null && !home.getHeldTotals().isEmpty());
    if (featureLevel == FeatureLevel.INITIAL) {
      prefetchHome(reassign.team(), reassign.patient(), PatientImage::loadAllPages);
    } else if (hasHeldWrites && featureLevel < FeatureLevel.DEPENDENT_WRITES) {
      prefetchHome(reassign.team(), reassign.patient(), _ -> {});
    }
    if (hasHeldWrites) {
      prefetchListing(reassign.patient(), reassign.assignment());
    }
  }

  private void prefetchListing(String patient, Assignment assignment) {
    partition.getHeldListing().prefetchPatient(patient, assignment, prefetch);
  }

  private void prefetchItem(RestoreItem item) {
    switch (item) {
      case RestoreItem.CopyChunk copy -> {
        prefetchPatient(copy.team(), copy.patient());
        if (!copy.held().isEmpty()) {
          prefetchListing(copy.patient(), copy.summary().assignment());
        }
      }
      case RestoreItem.PurgedRecords part -> prefetchPatient(part.team(), part.patient());
      case RestoreItem.DirectoryPatient entry ->
          prefetchTarget(Target.ofPatient(entry.listing().patient()));
      case RestoreItem.RepeatedAssignments repeats ->
          prefetchTarget(Target.ofPatient(repeats.patient()));
      case RestoreItem.DirectoryUser entry -> prefetchTarget(Target.ofUser(entry.listing().user()));
      case RestoreItem.ErasedPurge erased ->
          partition.getDirectory().getPurgeLedger().prefetchRestore(prefetch, erased.purge());
      case RestoreItem.PurgeAlias alias ->
          partition
              .getDirectory()
              .getPurgeLedger()
              .prefetchAlias(prefetch, alias.id(), alias.patient(), alias.missingRecords());
      case RestoreItem.DeviceStore store -> prefetchDevice(store.sync());
      case RestoreItem.TeamMember _,
          RestoreItem.BackupReport _,
          RestoreItem.LateNoteSetting _,
          RestoreItem.RevokedDevice _,
          RestoreItem.AuditEntry _,
          RestoreItem.End _ -> {}
    }
  }

  private void prefetchPush(Command.EncodedPush push) {
    Team team = partition.findTeam(push.team());
    // Once a load is awaited, the pages must be pinned even if all are in memory.
    boolean hasMissed =
        team != null
            && (team.hasUnloadedCopies() || prefetch.getRequestedBytes() > 0)
            && partition.store.attempt(
                    prefetch, () -> push.writes().findCopies(team, partition.config.hashes()))
                == null;
    if (!hasMissed && !push.writes().hasHold(partition.config.hashes())) {
      return;
    }
    for (DecidedWrites.Cursor write = push.writes().new Cursor(); write.next(); ) {
      if (write.getForm() == DecidedWrites.Form.HOLD) {
        prefetchHold(push.team(), write.decodePatient());
      } else if (hasMissed) {
        findCopy(push.team(), write.decodePatient());
      }
    }
  }

  private void prefetchHold(String team, String patient) {
    newlyHeldPatients.add(patient);
    PatientCopy copy = findCopy(team, patient);
    if (copy != null) {
      prefetchListing(patient, copy.getAssignment());
    }
  }

  private @Nullable PatientCopy prefetchPatient(String teamName, String patient) {
    Team team = partition.findTeam(teamName);
    PatientCopy copy = findCopy(teamName, patient);
    partition.getHeldListing().prefetchRows(patient, prefetch);
    if (copy != null && copy.getAssignment().home().isUnassigned()) {
      prefetchTarget(Target.ofPatient(patient));
    }
    if (team != null) {
      partition.store.attempt(prefetch, () -> team.hasAdmission(team.getAccessEpoch() + 1));
      partition.store.attempt(
          prefetch, () -> copy != null && team.hasAdmission(copy.getAdmission().epoch()));
    }
    return copy;
  }

  /** Also loads the image of a home, and the pages that {@code pageLoader} looks up. */
  private void prefetchHome(String team, String patient, Consumer<PatientImage> pageLoader) {
    PatientCopy copy = prefetchPatient(team, patient);
    if (copy != null && copy.getRole() != PatientCopy.Role.MIRROR) {
      partition.store.attempt(
          prefetch,
          () -> {
            pageLoader.accept(copy.getImage());
            return copy;
          });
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
      partition.store.attempt(prefetch, () -> team.getDeviceRegistry().loadRows(sync));
    }
  }
}
