package io.epochsync.core.testing;

import static java.util.Objects.requireNonNull;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.Target;
import io.epochsync.core.command.Authority;
import io.epochsync.core.command.Command;
import io.epochsync.core.command.CommandResult;
import io.epochsync.core.command.LogEntry;
import io.epochsync.core.command.WriteOutcome;
import io.epochsync.core.directory.Purge;
import io.epochsync.core.message.HandoffKey;
import io.epochsync.core.message.Outbox;
import io.epochsync.core.message.OutboxPosition;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Hashes;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.partition.OutgoingHandoffs;
import io.epochsync.core.partition.PartitionConfig;
import io.epochsync.core.patient.ContentChunk;
import io.epochsync.core.patient.Handoff;
import io.epochsync.core.patient.HandoffContent;
import io.epochsync.core.patient.PatientCopy;
import io.epochsync.core.team.Team;
import io.epochsync.protocol.Field;
import io.epochsync.protocol.Mutation;
import io.epochsync.protocol.MutationResult;
import io.epochsync.protocol.Operation;
import io.epochsync.protocol.Operations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Four partitions whose commands commit at once, and whose messages move only when told to. */
public final class TestCluster {
  public static final long DATA_ID = 42;
  public static final int PARTITION_COUNT = 4;
  public static final TeamRef NORTH = new TeamRef("north", 0);
  public static final TeamRef SOUTH = new TeamRef("south", 1);
  public static final TeamRef EAST = new TeamRef("east", 2);

  /** Shares its partition with {@link #NORTH}. */
  public static final TeamRef WEST = new TeamRef("west", 0);

  public static final Author NURSE = new Author("nurse", "tablet");

  private final Hashes hashes = new Hashes(DATA_ID);
  private final List<List<byte[]>> logs = new ArrayList<>();
  private final List<TestReplica> leaders = new ArrayList<>();
  private BiConsumer<Integer, List<CommandResult>> commitListener = (_, _) -> {};
  private long timeMillis = 1_800_000_000_000L;
  private int featureLevel = FeatureLevel.LATEST;
  private long lastId;
  private int chunkBytes = 256 << 10;

  /** The value is null once the recipient has all chunks. */
  private final Map<HandoffKey, Integer> nextChunkIndexes = new HashMap<>();

  public TestCluster() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      logs.add(new ArrayList<>());
      leaders.add(createReplica(partition));
      commitCommand(partition, new Command.StartTerm(++lastId));
    }
  }

  /** Returns a field whose value is the JSON string {@code text}. */
  public static Field createField(String name, String text) {
    return Field.of(name, '"' + text + '"');
  }

  public TestReplica getLeader(TeamRef team) {
    return getLeader(team.partition());
  }

  public TestReplica getLeader(int partition) {
    return leaders.get(partition);
  }

  public Team getTeam(TeamRef team) {
    return getLeader(team).getPartition().findTeam(team.name());
  }

  /** Returns a new replica that has applied the whole log of {@code partition}. */
  public TestReplica createReplica(int partition) {
    return new TestReplica(
        new PartitionConfig(partition, PARTITION_COUNT, hashes), logs.get(partition));
  }

  /** Restores {@code partition} to its state at log {@code index}, and starts a new term. */
  public void restorePartition(int partition, long index) {
    truncateLog(partition, index);
    commitCommand(partition, new Command.StartTerm(++lastId));
  }

  /** As {@link #restorePartition}, and continues the term at {@code index}. */
  public void truncateLog(int partition, long index) {
    logs.get(partition).subList((int) index, logs.get(partition).size()).clear();
    leaders.set(partition, createReplica(partition));
  }

  /** Sets the feature level of later entries. */
  public void setFeatureLevel(int level) {
    featureLevel = level;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  public void advanceTime(long durationMillis) {
    timeMillis += durationMillis;
  }

  /** Passes the partition and the leader's results of each later entry to {@code listener}. */
  public void setCommitListener(BiConsumer<Integer, List<CommandResult>> listener) {
    commitListener = listener;
  }

  /** Commits {@code command}, with the leader's decision if it is a review or a delivery. */
  public CommandResult commitCommand(int partition, Command command) {
    boolean needsDecision =
        featureLevel >= FeatureLevel.ROLLING_UPGRADES
            && (command instanceof Command.Review || command instanceof Command.Deliver);
    return commitEntry(
            partition,
            List.of(
                needsDecision ? getLeader(partition).prepareCommand(command, timeMillis) : command))
        .getFirst();
  }

  public List<CommandResult> commitEntry(int partition, List<Command> commands) {
    logs.get(partition)
        .add(
            LogEntry.encode(
                featureLevel, timeMillis, commands.stream().map(Command.CODEC::encode).toList()));
    List<CommandResult> results = getLeader(partition).applyLog();
    commitListener.accept(partition, results);
    return results;
  }

  /** Delivers and trims one fragment, or else one chunk. Returns false if there is neither. */
  public boolean deliverFragment(int source, int destination) {
    for (Outbox outbox : getLeader(source).getPartition().getOutboxes()) {
      long sequence = outbox.getTrimmedSequence();
      if (outbox.getDestination() == destination && outbox.getLastSequence() > sequence) {
        var delivered =
            (CommandResult.Delivered)
                commitCommand(
                    destination,
                    new Command.Deliver(
                        source, sequence + 1, outbox.getFragmentsAfter(sequence, 1)));
        commitCommand(
            source,
            new Command.Trim(List.of(new OutboxPosition(destination, delivered.sequence()))));
        return true;
      }
    }
    return deliverChunk(source, destination);
  }

  /** Exports the content for each chunk, so a checkpoint in between can restart the staging. */
  private boolean deliverChunk(int source, int destination) {
    OutgoingHandoffs handoffs = getLeader(source).getPartition().getOutgoingHandoffs();
    for (Handoff handoff : handoffs.listHandoffs()) {
      long id = handoff.getPlan().id();
      List<Handoff.Recipient> remaining =
          handoff.getPlan().recipients().stream()
              .filter(
                  recipient ->
                      nextChunkIndexes.getOrDefault(
                              new HandoffKey(source, id, recipient.team().name()), 0)
                          != null)
              .toList();
      for (Handoff.Recipient recipient : remaining) {
        if (recipient.team().partition() == destination) {
          HandoffKey key = new HandoffKey(source, id, recipient.team().name());
          List<ContentChunk> chunks =
              new HandoffContent(handoffs.findSourceCopy(id), recipient.role())
                  .readChunks(getLeader(source).getStore(), chunkBytes);
          ContentChunk chunk = chunks.get(nextChunkIndexes.getOrDefault(key, 0) % chunks.size());
          var staged =
              (CommandResult.Staged) commitCommand(destination, new Command.StageChunk(key, chunk));
          nextChunkIndexes.put(key, staged.nextIndex());
          if (staged.nextIndex() == null && remaining.size() == 1) {
            commitCommand(source, new Command.FinishHandoff(id));
          }
          return true;
        }
      }
    }
    return false;
  }

  public void setChunkBytes(int byteCount) {
    chunkBytes = byteCount;
  }

  /** Delivers messages and completes fences until none remain. */
  public void deliverAll() {
    deliverAllExcept(-1, -1);
  }

  /** Like {@link #deliverAll}, but leaves the messages of one pair of partitions. */
  public void deliverAllExcept(int blockedSource, int blockedDestination) {
    for (boolean hasProgress = true; hasProgress; ) {
      hasProgress = false;
      for (int source = 0; source < PARTITION_COUNT; source++) {
        for (int destination = 0; destination < PARTITION_COUNT; destination++) {
          boolean isBlocked = source == blockedSource && destination == blockedDestination;
          hasProgress |= !isBlocked && deliverFragment(source, destination);
        }
        hasProgress |= completeFences(source);
      }
    }
  }

  /** Returns whether the directory of {@code partition} had a pending fence. */
  public boolean completeFences(int partition) {
    var fences = getLeader(partition).getPartition().getDirectory().listPendingFences();
    fences.forEach(fence -> commitCommand(partition, new Command.CompleteFence(fence)));
    return !fences.isEmpty();
  }

  public int getDirectoryPartition(String id) {
    return hashes.getDirectoryPartition(id, PARTITION_COUNT);
  }

  /** Submits {@code operation}. The result returns its outcome, or null while it is running. */
  public Supplier<AccessOutcome> startOperation(Target target, AccessOperation operation) {
    int partition = getDirectoryPartition(target.id());
    long requestId = ++lastId;
    commitCommand(
        partition, new Command.Submit(target, new AccessRequest(requestId, "admin", operation)));
    return () -> getLeader(partition).findOutcome(requestId);
  }

  public AccessOutcome runOperation(Target target, AccessOperation operation) {
    Supplier<AccessOutcome> outcome = startOperation(target, operation);
    deliverAll();
    return requireNonNull(outcome.get(), "the operation did not finish");
  }

  public AccessOutcome assignPatient(String patient, TeamRef... teams) {
    return runOperation(
        Target.ofPatient(patient), new AccessOperation.AssignPatient(List.of(teams), null));
  }

  /** Purges {@code records}, or the whole patient if there are none. */
  public AccessOutcome purgePatient(String patient, String... records) {
    return runOperation(
        Target.ofPatient(patient),
        new AccessOperation.PurgePatient(
            Purge.formatId(getDirectoryPartition(patient), ++lastId), List.of(records), null));
  }

  public AccessOutcome setMembership(TeamRef team, Author author, boolean isMember) {
    return runOperation(
        Target.ofUser(author.user()), new AccessOperation.SetMembership(team, isMember, null));
  }

  /** Makes {@link #NURSE} a member of {@code team} and returns a reader without a cursor. */
  public TestReader createReader(TeamRef team) {
    setMembership(team, NURSE, true);
    return new TestReader(this, team, NURSE);
  }

  public CommandResult.Written pushMutation(
      TeamRef team, Author author, Authority authority, Mutation mutation) {
    Command push = new Command.Push(team.name(), author, authority, List.of(mutation));
    return (CommandResult.Written)
        commitCommand(
            team.partition(),
            featureLevel == FeatureLevel.INITIAL
                ? push
                : getLeader(team).prepareCommand(push, timeMillis));
  }

  /** Pushes to {@code home}, which must decide, with an administrator's authority. */
  public MutationResult writeMutation(TeamRef home, Author author, Mutation mutation) {
    return getResult(pushMutation(home, author, new Authority.AsAdministrator(), mutation));
  }

  /** Writes {@code operations} under a new key. */
  public MutationResult writeRecords(TeamRef home, String patient, Operation... operations) {
    return writeMutation(
        home, NURSE, Mutation.of("key" + ++lastId, patient, Operations.of(operations)));
  }

  public MutationResult resolveHeldWrite(
      TeamRef home, String patient, String key, boolean release) {
    return getResult(
        commitCommand(home.partition(), createResolution(home, patient, key, release)));
  }

  /** Returns a discard, or a release that overwrites everything. */
  public Command createResolution(TeamRef home, String patient, String key, boolean release) {
    if (featureLevel < FeatureLevel.DEPENDENT_WRITES) {
      return new Command.ResolveHeld(home.name(), patient, key, release, "admin");
    }
    PatientCopy copy = getLeader(home).getPartition().findCopy(home.name(), patient);
    return new Command.Review(
        home.name(),
        patient,
        release ? Command.Review.Action.RELEASE : Command.Review.Action.DISCARD,
        List.of(key),
        copy == null ? 0 : copy.getVersion(),
        "admin",
        null,
        ++lastId);
  }

  /** Moves the tombstone horizon of {@code team} to the head of its feed. */
  public void truncateFeed(TeamRef team) {
    commitCommand(
        team.partition(),
        new Command.Truncate(team.name(), getTeam(team).getFeed().getHeadOffset()));
  }

  /** Returns the result of a command with one mutation that the home has decided. */
  public static MutationResult getResult(CommandResult result) {
    return ((WriteOutcome.Decided) ((CommandResult.Written) result).outcomes().getFirst()).result();
  }
}
