package io.epochsync.core.partition;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.audit.AuditLog;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.Precondition;
import io.epochsync.core.command.PurgeDecision;
import io.epochsync.core.cursor.Cursor;
import io.epochsync.core.cursor.Timeline;
import io.epochsync.core.directory.CallLedger;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.export.BackupCatalog;
import io.epochsync.core.export.ExportEvent;
import io.epochsync.core.export.ExportLog;
import io.epochsync.core.message.Inbox;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.MessageEncoder;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxBudget;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.message.UncheckedPeers;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.Invariants;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.patient.JournalFold;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientStorage;
import io.epochsync.core.patient.TeamSegments;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.StateCaches;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.BuildCache;
import io.epochsync.core.team.DeviceSync;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one partition: teams, directories, outboxes and inboxes.
 *
 * <p>Leaders, followers and recovery change it only through {@link #applyEntry}. Rosters,
 * directories and patients are read through {@link #store}. {@link #captureCheckpoint} hands the
 * changes to the store. It is loaded on any thread and then owned by the state thread.
 */
public final class Partition {

  private static final CommandResult DONE = new CommandResult.Done();

  public final CachedStore store;

  final PartitionConfig config;
  final PartitionListener listener;
  final ChangeTracker changes = new ChangeTracker();
  final PatientStorage storage;
  final IncomingHandoffs incomingHandoffs = new IncomingHandoffs(this);
  final PartialReview partialReview;
  final LargeReleases largeReleases;
  final RestoreApplier restoreApplier = new RestoreApplier(this);
  private final OutgoingHandoffs outgoingHandoffs = new OutgoingHandoffs(this);
  private final BuildCache cache;
  private final Timeline timeline = new Timeline();
  private final CommitClock clock = new CommitClock(changes);
  private final AuditLog auditLog = new AuditLog(changes, this::getFeatureLevel);
  private final LogFingerprints fingerprints;
  private final ExportLog exportLog;
  private final BackupCatalog backups = new BackupCatalog(changes);
  private final Directory directory;
  private final NavigableMap<String, Team> teams = new TreeMap<>();

  /**
   * The same teams. Every command looks one up, and the tree would miss the CPU cache at each
   * level.
   */
  private final Map<String, Team> teamsByHash = new HashMap<>();

  private final HeldListing heldListing;
  private final PartitionTable<Outbox> outboxes = new PartitionTable<>();
  private final PartitionTable<Inbox> inboxes = new PartitionTable<>();
  private final UncheckedPeers uncheckedPeers = new UncheckedPeers(changes);
  private final MessageEncoder messageEncoder = new MessageEncoder();
  private final OutboxBudget outboxBudget;
  private final PushDecider decider;
  private final MutationApplier mutationApplier;
  private final MessageApplier messageApplier;
  private long appliedIndex;
  private long lastCommandIndex;
  private long lastContentId;
  private int featureLevel = FeatureLevel.INITIAL;
  private int highestFeatureLevel = FeatureLevel.INITIAL;

  private Partition(
      PartitionConfig config,
      Store rows,
      StateCaches caches,
      BuildCache cache,
      PartitionListener listener) {
    this.config = config;
    this.cache = cache;
    this.listener = listener;
    store = new CachedStore(rows, caches, changes);
    storage =
        new PatientStorage(store, config.hashes(), config.contentSizes(), this::getAppliedIndex);
    partialReview = new PartialReview(store, config.maxPartBytes());
    largeReleases = new LargeReleases(config, store);
    fingerprints = new LogFingerprints(store, config.hashes());
    heldListing = new HeldListing(this);
    exportLog = new ExportLog(changes, config.hashes());
    storage.setJournalListener(exportLog);
    auditLog.setListener(event -> exportLog.append(new ExportEvent.Audit(event)));
    directory =
        new Directory(
            config.partition(),
            config.partitionCount(),
            store,
            this::sendMessage,
            listener,
            exportLog,
            auditLog,
            this::getFeatureLevel);
    outboxBudget = new OutboxBudget(config.partitionCount());
    decider = new PushDecider(this);
    mutationApplier = new MutationApplier(this, decider);
    messageApplier = new MessageApplier(this);
  }

  /**
   * Returns the state as of the last checkpoint in {@code store}, which may be empty. The state
   * thread must then call {@link CachedStore#attachCaches}.
   */
  public static Partition load(
      PartitionConfig config,
      Store store,
      StateCaches caches,
      BuildCache cache,
      PartitionListener listener) {
    Partition partition = new Partition(config, store, caches, cache, listener);
    PartitionHeader header = PartitionHeader.load(store);
    JournalFold.completePendingFolds(store, config.hashes(), config.contentSizes());
    partition.highestFeatureLevel = header.featureLevel();
    partition.appliedIndex = header.appliedIndex();
    partition.lastCommandIndex = header.lastCommandIndex();
    partition.lastContentId = header.lastContentId();
    partition.changes.getDigest().restoreValue(header.appliedIndex(), header.digest());
    partition.partialReview.load(store);
    partition.timeline.load(store);
    partition.clock.load(store);
    partition.fingerprints.load(store);
    partition.directory.load(store);
    partition.auditLog.load(store);
    partition.exportLog.load(store);
    partition.backups.load(store);
    partition.restoreApplier.load(store);
    Outbox.loadOutboxes(store, partition::getOutbox);
    Inbox.loadInboxes(store, partition::getInbox);
    partition.uncheckedPeers.load(store);
    partition.heldListing.load(store);
    partition.incomingHandoffs.load(store);
    partition.outgoingHandoffs.load(store);
    Team.loadTeams(store, partition.store.changes, partition::getOrCreateTeam);
    Table.PATIENT_HEADER.migrateRows(
        store, PatientCopy.ROW_CODEC, partition.changes, partition::migrateCopy);
    partition.storage.segments.load(store, partition::findCopy);
    partition.heldListing.migrateRows();
    if (header.featureLevel() < FeatureLevel.ATOMIC_CALLS) {
      partition.heldListing.migrateContent();
    }
    return partition;
  }

  public Hashes getHashes() {
    return config.hashes();
  }

  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns the highest feature level of the applied entries. */
  public int getHighestFeatureLevel() {
    return highestFeatureLevel;
  }

  /** Returns the {@link OutcomeDigest} after entry {@code index}, or null unless it is recent. */
  public @Nullable Long findDigest(long index) {
    return highestFeatureLevel == FeatureLevel.INITIAL
        ? null
        : changes.getDigest().findValue(index);
  }

  public Timeline.Position getTimelinePosition() {
    return timeline.getPosition(lastCommandIndex);
  }

  /** Returns whether {@code position} lies in the history that led to the current state. */
  public boolean hasInHistory(Timeline.Position position) {
    return position.index() <= appliedIndex
        && timeline.getPosition(position.index()).equals(position);
  }

  /**
   * As {@link #hasInHistory(Timeline.Position)}, and also after a memory snapshot was resumed,
   * unless {@code fingerprint} is null. It can miss.
   */
  public boolean hasInHistory(Timeline.Position position, @Nullable Long fingerprint) {
    return hasInHistory(position)
        && (fingerprint == null
            || fingerprints.isPossibleFingerprint(position.index(), fingerprint));
  }

  /** Returns the fingerprint of {@link #getTimelinePosition}, or null before feature level 4. */
  public @Nullable Long findFingerprint() {
    return fingerprints.findLastFingerprint();
  }

  /** As {@link #hasInHistory(Timeline.Position, Long)}. It can miss. */
  public boolean hasInHistory(Cursor cursor) {
    Long clockMillis = cursor.clockMillis();
    return hasInHistory(cursor.timeline(), cursor.fingerprint())
        && (clockMillis == null || clock.isPossibleReading(cursor.timeline().index(), clockMillis));
  }

  /** Returns the value of {@link Cursor#clockMillis} for the current position. */
  public @Nullable Long findClockReading() {
    return clock.findReading();
  }

  /** Returns the value of {@link Cursor#ancestors} for the current position. */
  public List<Timeline.Ancestor> getTimelineAncestors() {
    return timeline.getAncestors();
  }

  /**
   * Returns null if {@code cursor} lies in this history. Otherwise returns a position of {@code
   * team} that belongs to both histories.
   */
  public Timeline.@Nullable TeamPosition findDivergence(String team, Cursor cursor) {
    if (hasInHistory(cursor.timeline())) {
      return hasInHistory(cursor) ? null : Timeline.TeamPosition.EMPTY;
    }
    return timeline.findDivergence(
        team,
        cursor.timeline(),
        Objects.requireNonNullElse(cursor.ancestors(), List.of()),
        clock.findIndexAfter(Objects.requireNonNullElse(cursor.clockMillis(), Long.MAX_VALUE)));
  }

  /** Returns whether the partition was filled from a backup. */
  public boolean isRestored() {
    return restoreApplier.hasEnded();
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public BackupCatalog getBackups() {
    return backups;
  }

  public ExportLog getExportLog() {
    return exportLog;
  }

  /**
   * Returns the team under which pages of the export pass the send gate, or null if the export was
   * never started. It has no members, and gets a removal for each purge that concerns the export.
   */
  public @Nullable Team findExportTeam() {
    return findTeam(TeamRef.getUnassigned(config.partition()).name());
  }

  public Directory getDirectory() {
    return directory;
  }

  /** Returns the team, or null if it has never had a member or a patient. */
  public @Nullable Team findTeam(String name) {
    return teamsByHash.get(name);
  }

  /** Returns the copy or null. It can miss; see {@link CachedStore}. */
  public @Nullable PatientCopy findCopy(String teamName, String patient) {
    Team team = findTeam(teamName);
    return team == null ? null : team.findCopy(patient);
  }

  public Collection<Team> getTeams() {
    return teams.values();
  }

  public Collection<Outbox> getOutboxes() {
    return outboxes.values();
  }

  public @Nullable Outbox findOutbox(int destination) {
    return outboxes.get(destination);
  }

  public UncheckedPeers getUncheckedPeers() {
    return uncheckedPeers;
  }

  public OutgoingHandoffs getOutgoingHandoffs() {
    return outgoingHandoffs;
  }

  /** Returns the handoff that will make {@code team} the home of {@code patient}, or null. */
  public Message.@Nullable Announce findAnnouncedHome(String team, String patient) {
    PatientCopy copy = findCopy(team, patient);
    if (copy != null && copy.getRole() != PatientCopy.Role.MIRROR) {
      return null;
    }
    Message.Announce announcement = incomingHandoffs.findAnnouncement(team, patient);
    return announcement == null || announcement.summary().role() == PatientCopy.Role.MIRROR
        ? null
        : announcement;
  }

  public HeldListing getHeldListing() {
    return heldListing;
  }

  public TeamSegments getSegments() {
    return storage.segments;
  }

  /** Returns the approximate memory that the next checkpoint releases. */
  public long getBufferedBytes() {
    return changes.getBufferedBytes();
  }

  /**
   * Returns what a leader proposes for {@code command} in an entry of {@code writeLevel}, before
   * any command that it prepares later. Returns null if {@code prefetch} has got loads, after which
   * the caller tries again. A long load thus delays one command, and not every entry behind it.
   */
  public @Nullable Command prepareCommand(
      Command command,
      int writeLevel,
      long timeMillis,
      Reservation reservation,
      Prefetch prefetch) {
    if (command instanceof Command.Push push) {
      return decider.decidePush(push, writeLevel, timeMillis, reservation, prefetch);
    }
    CommandPrefetcher prefetcher = new CommandPrefetcher(this, prefetch, writeLevel);
    prefetcher.prefetchCommand(command);
    Command redacted = store.attempt(prefetch, () -> CommandRedaction.redactCommand(this, command));
    if (prefetch.hasLoads()) {
      return null;
    }
    return switch (Objects.requireNonNull(redacted)) {
      case Command.Review review ->
          store.attempt(prefetch, () -> ReviewDecider.decideReview(this, review, reservation));
      case Command.Deliver deliver ->
          PurgeDecider.decideDelivery(this, deliver, prefetcher.purges(), prefetch);
      case Command.SubmitCall call -> {
        addImportFanOut(call.submit(), reservation);
        yield call;
      }
      // The sender can have learned of a committed level before this leader.
      case Command.RecordPulls(List<DeviceSync> syncs) ->
          new Command.RecordPulls(
              syncs.stream().map(sync -> sync.limitToLevel(writeLevel)).toList());
      default -> redacted;
    };
  }

  /** The directory entry of the target must be loaded. */
  private void addImportFanOut(Command.Submit submit, Reservation reservation) {
    if (submit.request().operation() instanceof AccessOperation.CreatePatient creation
        && directory.findPatient(submit.target().id()) == null) {
      reservation.addFanOut(
          creation.teams().stream().distinct().skip(1).toList(), creation.image().length);
    }
  }

  /** Forgets what {@link #prepareCommand} has decided. Call it when a leader's term ends. */
  public void discardPendingDecisions() {
    storage.discardPendingDecisions();
  }

  /** Adds what {@link #applyEntry} would miss to {@code prefetch}. */
  public void prefetchEntry(LogEntry entry, Prefetch prefetch) {
    CommandPrefetcher prefetcher = new CommandPrefetcher(this, prefetch, entry.featureLevel());
    Command.DecidedReview review = PartialReview.findReview(entry);
    if (review != null) {
      prefetcher.prefetchReview(review, true);
      return;
    }
    for (Command command : entry.commands()) {
      prefetcher.prefetchCommand(command);
    }
    if (!prefetch.hasLoads()) {
      decider.prefetchUndecided(entry, prefetch);
    }
  }

  /**
   * Applies the entry after the applied index, and returns one result for each command. A null
   * {@code entry} is one of the consensus layer. Of a large review, it applies only the next part,
   * and returns null until the last; see {@link PartialReview}.
   */
  public @Nullable List<CommandResult> applyEntry(long index, @Nullable LogEntry entry) {
    Invariants.checkEqual(appliedIndex + 1, index, "entry index", config);
    appliedIndex = index;
    if (store.isIncomplete()) {
      featureLevel = highestFeatureLevel;
      mutationApplier.completeLostReview(entry);
    }
    List<CommandResult> results = entry == null ? List.of() : applyCommands(entry);
    if (results == null) {
      appliedIndex--;
      return null;
    }
    changes.getDigest().finishEntry(index);
    fingerprints.recordEntry(index, entry);
    return results;
  }

  private @Nullable List<CommandResult> applyCommands(LogEntry entry) {
    featureLevel = entry.featureLevel();
    if (highestFeatureLevel == FeatureLevel.INITIAL && featureLevel > FeatureLevel.INITIAL) {
      OutcomeDigest.startDigest(changes.getDigest(), appliedIndex - 1, teams.values());
    }
    highestFeatureLevel = Math.max(highestFeatureLevel, featureLevel);
    exportLog.setClock(entry.timeMillis());
    if (!store.isIncomplete()) {
      directory.getCallLedger().advanceClock(entry.timeMillis());
      if (featureLevel >= FeatureLevel.ATOMIC_CALLS) {
        clock.recordEntry(appliedIndex, entry.timeMillis());
      }
    }
    List<CommandResult> results = new ArrayList<>(entry.commands().size());
    for (Command command : entry.commands()) {
      CommandResult result =
          command instanceof Command.DecidedReview review
              ? mutationApplier.applyReview(
                  review, entry.timeMillis(), PartialReview.findReview(entry) != null)
              : applyCommand(command, entry.timeMillis());
      if (result == null) {
        return null;
      }
      results.add(result);
    }
    messageEncoder.releaseLastMessage();
    lastCommandIndex = appliedIndex;
    OutcomeDigest.addEntry(changes.getDigest(), entry, results);
    return results;
  }

  /**
   * Returns the result of applying {@code push} now if that only forwards its mutations to their
   * homes, which changes nothing. Otherwise, or on a miss, returns null.
   */
  public @Nullable CommandResult previewForwards(Command.Push push) {
    return store.findLoaded(() -> mutationApplier.previewForwards(push));
  }

  /** See {@link Checkpoint#postponeRewrites}. It applies to the next checkpoint. */
  public void postponeRewrites() {
    changes.getNextCheckpoint().postponeRewrites();
  }

  /** Returns the changes since the previous checkpoint, which must have finished. */
  public Checkpoint captureCheckpoint() {
    Checkpoint checkpoint = storage.segments.captureCheckpoint(changes);
    PartitionHeader header =
        new PartitionHeader(
            highestFeatureLevel,
            appliedIndex,
            lastContentId,
            changes.getDigest().getValue(),
            lastCommandIndex);
    checkpoint.addStep((store, batch) -> header.write(batch));
    return checkpoint;
  }

  /** Returns the feature level of the entry that is being applied. */
  int getFeatureLevel() {
    return featureLevel;
  }

  /** Returns the state of {@code home} after the writes that this replica has decided. */
  Precondition createPrecondition(PatientCopy home) {
    return new Precondition(home.getDecidedEntryCount(), appliedIndex);
  }

  Team getOrCreateTeam(String name) {
    Team team = findTeam(name);
    if (team == null) {
      team = new Team(name, storage, cache, directory.getRevokedDevices());
      teams.put(name, team);
      teamsByHash.put(name, team);
    }
    return team;
  }

  Outbox getOutbox(int destination) {
    return outboxes.computeIfAbsent(destination, _ -> new Outbox(destination, store));
  }

  boolean isFull(Outbox outbox) {
    return outboxBudget.isFull(outbox, this::getOutboxes, featureLevel);
  }

  /** Returns whether a write to {@code home} must wait for the partition of one of its mirrors. */
  boolean hasFullOutbox(PatientCopy home) {
    List<TeamRef> mirrors = home.getMirrors();
    for (int index = 0; index < mirrors.size(); index++) {
      Outbox outbox = outboxes.get(mirrors.get(index).partition());
      if (outbox != null && isFull(outbox)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link Inbox#getReportSequence}. */
  public long getReportSequence(int source) {
    Inbox inbox = inboxes.get(source);
    return inbox == null ? 0 : inbox.getReportSequence();
  }

  /** Returns the sequence of the last applied message from the partition {@code source}. */
  public long getAppliedSequence(int source) {
    Inbox inbox = inboxes.get(source);
    return inbox == null ? 0 : inbox.getAppliedSequence();
  }

  long allocateContentId() {
    return ++lastContentId;
  }

  void sendMessage(int destination, Message message) {
    Outbox outbox = getOutbox(destination);
    outbox.append(messageEncoder.encodeMessage(message));
    listener.onMessageQueued(outbox, message);
  }

  Inbox getInbox(int source) {
    return inboxes.computeIfAbsent(source, _ -> new Inbox(source, store));
  }

  /** Returns the last sequence that this partition has queued for each other one. */
  private List<OutboxPosition> listOutboxEnds() {
    return IntStream.range(0, config.partitionCount())
        .filter(peer -> peer != config.partition())
        .mapToObj(
            peer -> {
              Outbox outbox = outboxes.get(peer);
              return new OutboxPosition(peer, outbox == null ? 0 : outbox.getLastSequence());
            })
        .toList();
  }

  private void migrateCopy(PatientCopy.Row row) {
    PatientCopy copy = new PatientCopy(storage, row);
    getOrCreateTeam(row.admission().team()).addCopy(copy);
    heldListing.updateCopy(copy);
  }

  private CommandResult applyDelivery(
      Command.Deliver deliver, List<PurgeDecision> purges, long timeMillis) {
    return new CommandResult.Delivered(
        getInbox(deliver.source())
            .receive(
                deliver.firstSequence(),
                deliver.fragments(),
                message -> messageApplier.apply(message, purges, timeMillis)));
  }

  private CommandResult applyCommand(Command command, long timeMillis) {
    switch (command) {
      case Command.Push push -> {
        return mutationApplier.applyPush(push, timeMillis);
      }
      case Command.EncodedPush push -> {
        return mutationApplier.applyPush(push, timeMillis);
      }
      case Command.DecidedPush decided -> {
        return mutationApplier.applyPush(decided.encode(), timeMillis);
      }
      case Command.Review review -> {
        return mutationApplier.rerouteReview(review);
      }
      case Command.DecidedReview _ -> throw new IllegalArgumentException("a review can have parts");
      case Command.ResolveHeld resolve -> {
        return mutationApplier.replayReview(
            resolve.team(),
            resolve.patient(),
            List.of(resolve.key()),
            resolve.actor(),
            timeMillis,
            review -> review.resolveWrite(resolve));
      }
      case Command.ReleaseHeld release -> {
        return mutationApplier.replayReview(
            release.team(),
            release.patient(),
            release.keys(),
            release.actor(),
            timeMillis,
            review -> review.releaseWrites(release));
      }
      case Command.Deliver deliver -> {
        return applyDelivery(deliver, List.of(), timeMillis);
      }
      case Command.DecidedDelivery decided -> {
        return applyDelivery(decided.deliver(), decided.purges(), timeMillis);
      }
      case Command.StageChunk stage -> {
        return incomingHandoffs.stageChunk(stage, messageApplier::adoptContent);
      }
      case Command.FinishHandoff finish -> messageApplier.endHandoff(finish.id(), false);
      case Command.CancelHandoff cancel -> messageApplier.endHandoff(cancel.id(), true);
      case Command.StartTerm start ->
          timeline.startTerm(
              new Timeline.Position(start.timelineId(), appliedIndex),
              lastCommandIndex,
              teams.values(),
              changes);
      case Command.StartPeerCheck start ->
          uncheckedPeers.addPeers(listOutboxEnds(), start.hasLostMajority());
      case Command.FinishPeerCheck finish -> uncheckedPeers.removePeers(finish.peers());
      case Command.ResetTimeline reset ->
          timeline.resetTerms(
              new Timeline.Position(reset.restoreId(), appliedIndex), teams.values(), changes);
      case Command.RecordRestore restore ->
          getOrCreateTeam(restore.team()).recordRestore(restore.restoreCount());
      case Command.Trim trim ->
          trim.positions()
              .forEach(position -> getOutbox(position.destination()).trim(position.sequence()));
      case Command.Submit submit -> directory.submit(submit.target(), submit.request(), timeMillis);
      case Command.SubmitCall(Command.Submit submit, long retentionMillis) ->
          directory.submitCall(submit.target(), submit.request(), retentionMillis, timeMillis);
      case Command.RecordCall call -> {
        CallLedger.Call first =
            directory
                .getCallLedger()
                .recordCall(call.id(), call.fingerprint(), call.value(), call.retentionMillis());
        return new CommandResult.CallRecorded(first.fingerprint(), first.value());
      }
      case Command.CompleteFence complete -> directory.completeFence(complete.fence(), timeMillis);
      case Command.FenceSuspensions fence -> fence.users().forEach(listener::onUserSuspended);
      case Command.AdvancePurges advance ->
          directory
              .getPurgeLedger()
              .advancePurges(advance.purgeCount(), advance.stage(), timeMillis);
      case Command.RecordAttachmentDeletion deletion ->
          directory.getPurgeLedger().attachments.recordDeletion(deletion.purgeCount(), timeMillis);
      case Command.SetSweepExemptions sweep ->
          directory.getPurgeLedger().setExemptions(sweep.exemptions());
      case Command.SetOldDisks disks -> directory.getPurgeLedger().setOldDiskNodes(disks.nodes());
      case Command.RecordSyncs batch -> applyCommand(batch.toPulls(), timeMillis);
      case Command.RecordPulls batch ->
          batch
              .syncs()
              .forEach(
                  sync ->
                      getOrCreateTeam(sync.team())
                          .recordSync(sync, featureLevel)
                          .forEach(exportLog::onStoreChanged));
      case Command.Setting setting -> new SettingApplier(this).applySetting(setting, timeMillis);
      case Command.RunOnce once -> {
        return new SettingApplier(this).applyOnce(once, timeMillis);
      }
      case Command.Restore restore -> restoreApplier.applyItems(restore.items(), timeMillis);
      case Command.TruncateExport truncate -> exportLog.truncate(truncate.offset());
      case Command.Truncate truncate ->
          getOrCreateTeam(truncate.team()).getFeed().truncate(truncate.offset());
    }
    return DONE;
  }
}
