package io.epochsync.core.partition;

import io.epochsync.core.audit.AuditLog;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.directory.CallLedger;
import io.epochsync.core.directory.Directory;
import io.epochsync.core.message.Inbox;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Invariants;
import io.epochsync.core.model.PartitionTable;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.patient.PatientStorage;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.Checkpoint;
import io.epochsync.core.store.Store;
import io.epochsync.core.team.BuildCache;
import io.epochsync.core.team.Team;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of one partition: teams, directories, outboxes and inboxes.
 *
 * <p>Leaders, followers and recovery change it only through {@link #applyEntry}. Everything except
 * record content and sealed feed blocks is in memory; {@link #captureCheckpoint} hands the changes
 * to the store. It is loaded on any thread and then owned by the state thread.
 */
public final class Partition {

  private static final CommandResult DONE = new CommandResult.Done();

  final PartitionConfig config;
  final PartitionListener listener;
  final ChangeTracker changes = new ChangeTracker();
  final PatientStorage storage;
  private final BuildCache cache;
  private final Timeline timeline = new Timeline();
  private final AuditLog auditLog = new AuditLog(changes);
  private final Directory directory;
  private final NavigableMap<String, Team> teams = new TreeMap<>();
  private final NavigableMap<String, PatientCopy> homesWithHeldWrites = new TreeMap<>();
  private final PartitionTable<Outbox> outboxes = new PartitionTable<>();
  private final PartitionTable<Inbox> inboxes = new PartitionTable<>();
  private final MutationApplier mutationApplier;
  private final MessageApplier messageApplier;
  private long appliedIndex;
  private long lastContentId;
  private int featureLevel = FeatureLevel.INITIAL;
  private int highestFeatureLevel = FeatureLevel.INITIAL;

  private Partition(
      PartitionConfig config, Store store, BuildCache cache, PartitionListener listener) {
    this.config = config;
    this.cache = cache;
    this.listener = listener;
    storage = new PatientStorage(store, config.hashes(), changes);
    directory =
        new Directory(
            config.partition(),
            changes,
            this::sendMessage,
            listener,
            auditLog,
            this::getFeatureLevel);
    mutationApplier = new MutationApplier(this);
    messageApplier = new MessageApplier(this);
  }

  /** Returns the state as of the last checkpoint in {@code store}, which may be empty. */
  public static Partition load(
      PartitionConfig config, Store store, BuildCache cache, PartitionListener listener) {
    Partition partition = new Partition(config, store, cache, listener);
    PartitionHeader header = PartitionHeader.load(store);
    partition.highestFeatureLevel = header.featureLevel();
    partition.appliedIndex = header.appliedIndex();
    partition.lastContentId = header.lastContentId();
    partition.changes.getDigest().restoreValue(header.appliedIndex(), header.digest());
    partition.timeline.load(store);
    partition.directory.load(store);
    partition.auditLog.load(store);
    Outbox.loadOutboxes(store, partition::getOutbox);
    Inbox.loadInboxes(store, partition::getInbox);
    Team.loadTeams(store, partition.storage, partition::getOrCreateTeam);
    partition
        .teams
        .values()
        .forEach(team -> team.getCopiesAfter("").forEach(partition::updateHeldListing));
    return partition;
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
    return timeline.getPosition(appliedIndex);
  }

  /** Returns whether {@code position} lies in the history that led to the current state. */
  public boolean hasInHistory(Timeline.Position position) {
    return position.index() <= appliedIndex
        && timeline.getPosition(position.index()).equals(position);
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public Directory getDirectory() {
    return directory;
  }

  /** Returns the team, or null if it has never had a member or a patient. */
  public @Nullable Team findTeam(String name) {
    return teams.get(name);
  }

  public Collection<Team> getTeams() {
    return teams.values();
  }

  public Collection<Outbox> getOutboxes() {
    return outboxes.values();
  }

  /** Returns, by patient, the copies that have held writes. */
  public NavigableMap<String, PatientCopy> getHomesWithHeldWrites() {
    return Collections.unmodifiableNavigableMap(homesWithHeldWrites);
  }

  /** Returns the approximate memory that the next checkpoint releases. */
  public long getBufferedBytes() {
    return changes.getBufferedBytes();
  }

  /** Applies the entry after the applied index, and returns one result for each command. */
  public List<CommandResult> applyEntry(long index, byte[] payload) {
    Invariants.checkEqual(appliedIndex + 1, index, "entry index", config);
    appliedIndex = index;
    List<CommandResult> results =
        payload.length == 0 ? List.of() : applyCommands(LogEntry.decode(payload));
    changes.getDigest().finishEntry(index);
    return results;
  }

  private List<CommandResult> applyCommands(LogEntry entry) {
    featureLevel = entry.featureLevel();
    if (highestFeatureLevel == FeatureLevel.INITIAL && featureLevel > FeatureLevel.INITIAL) {
      OutcomeDigest.startDigest(changes.getDigest(), appliedIndex - 1, teams.values());
    }
    highestFeatureLevel = Math.max(highestFeatureLevel, featureLevel);
    directory.getCallLedger().advanceClock(entry.timeMillis());
    List<CommandResult> results = new ArrayList<>(entry.commands().size());
    List<Command.Push> adjacentPushes = new ArrayList<>();
    for (Command command : entry.commands()) {
      if (command instanceof Command.Push push) {
        adjacentPushes.add(push);
      } else {
        drainPushes(adjacentPushes, entry.timeMillis(), results);
        results.add(applyCommand(command, entry.timeMillis()));
      }
    }
    drainPushes(adjacentPushes, entry.timeMillis(), results);
    OutcomeDigest.addEntry(changes.getDigest(), entry, results);
    return results;
  }

  /**
   * Returns the result of applying {@code push} now if that only forwards its mutations to their
   * homes, which changes nothing. Otherwise returns null.
   */
  public @Nullable CommandResult previewForwards(Command.Push push) {
    return mutationApplier.previewForwards(push);
  }

  /** Returns the changes since the previous checkpoint, which must have finished. */
  public Checkpoint captureCheckpoint() {
    Checkpoint checkpoint = changes.captureCheckpoint();
    storage.replaceJournalBuffer();
    PartitionHeader header =
        new PartitionHeader(
            highestFeatureLevel, appliedIndex, lastContentId, changes.getDigest().getValue());
    checkpoint.addStep((store, batch) -> header.write(batch));
    return checkpoint;
  }

  /** Drops the decoded patients that recent commands have needed. */
  public void releaseImages() {
    storage.releaseImages();
  }

  /** Returns the feature level of the entry that is being applied. */
  int getFeatureLevel() {
    return featureLevel;
  }

  Team getOrCreateTeam(String name) {
    return teams.computeIfAbsent(name, _ -> new Team(name, changes, cache, config.hashes()));
  }

  Outbox getOutbox(int destination) {
    return outboxes.computeIfAbsent(destination, _ -> new Outbox(destination, changes));
  }

  long getAppliedSequence(int source) {
    Inbox inbox = inboxes.get(source);
    return inbox == null ? 0 : inbox.getAppliedSequence();
  }

  long allocateContentId() {
    return ++lastContentId;
  }

  void sendMessage(int destination, Message message) {
    Outbox outbox = getOutbox(destination);
    outbox.append(message);
    listener.onMessageQueued(outbox);
  }

  void updateHeldListing(PatientCopy copy) {
    if (copy.getHeldWrites().isEmpty()) {
      removeFromHeldListing(copy);
    } else {
      homesWithHeldWrites.put(copy.getPatient(), copy);
    }
  }

  void removeFromHeldListing(PatientCopy copy) {
    homesWithHeldWrites.remove(copy.getPatient(), copy);
  }

  private Inbox getInbox(int source) {
    return inboxes.computeIfAbsent(source, _ -> new Inbox(source, changes));
  }

  private void drainPushes(
      List<Command.Push> pushes, long timeMillis, List<CommandResult> results) {
    if (!pushes.isEmpty()) {
      mutationApplier.applyPushes(pushes, timeMillis, results);
      pushes.clear();
    }
  }

  private CommandResult applyCommand(Command command, long timeMillis) {
    switch (command) {
      case Command.Push _ -> throw new IllegalArgumentException("command must not be a push");
      case Command.ResolveHeld resolve -> {
        return mutationApplier.resolveHeldWrite(resolve, timeMillis);
      }
      case Command.ReleaseHeld release -> {
        return mutationApplier.releaseHeldWrites(release, timeMillis);
      }
      case Command.Deliver deliver -> {
        return new CommandResult.Delivered(
            getInbox(deliver.source())
                .receive(
                    deliver.firstSequence(),
                    deliver.fragments(),
                    message -> messageApplier.apply(message, timeMillis)));
      }
      case Command.StartTerm start -> timeline.startTerm(start.timelineId(), appliedIndex, changes);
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
      case Command.AdvancePurges advance ->
          directory
              .getPurgeLedger()
              .advancePurges(advance.purgeCount(), advance.stage(), timeMillis);
      case Command.RecordSyncs batch ->
          batch
              .syncs()
              .forEach(sync -> getOrCreateTeam(sync.team()).getDeviceRegistry().recordSync(sync));
      case Command.Truncate truncate ->
          getOrCreateTeam(truncate.team()).getFeed().truncate(truncate.offset());
    }
    return DONE;
  }
}
