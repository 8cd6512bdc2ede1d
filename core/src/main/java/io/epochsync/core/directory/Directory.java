package io.epochsync.core.directory;

import io.epochsync.core.access.AccessOperation;
import io.epochsync.core.access.AccessOutcome;
import io.epochsync.core.access.AccessRequest;
import io.epochsync.core.access.AccessResult;
import io.epochsync.core.access.PurgeFindings;
import io.epochsync.core.access.Target;
import io.epochsync.core.audit.AuditEvent;
import io.epochsync.core.audit.AuditLog;
import io.epochsync.core.message.Message;
import io.epochsync.core.message.MessageSender;
import io.epochsync.core.model.Author;
import io.epochsync.core.model.FeatureLevel;
import io.epochsync.core.model.Lists;
import io.epochsync.core.model.RecordCodec;
import io.epochsync.core.model.TeamRef;
import io.epochsync.core.store.CachedStore;
import io.epochsync.core.store.ChangeTracker;
import io.epochsync.core.store.PagedMap;
import io.epochsync.core.store.Prefetch;
import io.epochsync.core.store.Store;
import io.epochsync.core.store.Table;
import io.epochsync.core.team.RevokedDevices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The patient, user and device directories of one partition. Each target runs one operation at a
 * time, and all progress is replicated, so an operation finishes even if its caller or its leader
 * disappears. Owned by the state thread.
 */
public final class Directory {
  /** A delayed copy of a submission is recognized until this many later ones have started. */
  private static final int REMEMBERED_REQUEST_COUNT = 32;

  private static final RecordCodec<PendingFence> FENCE_CODEC = RecordCodec.of(PendingFence.class);

  private final CachedStore store;
  private final ChangeTracker changes;
  private final MessageSender sender;
  private final Listener listener;
  private final ChangeListener changeListener;
  private final AccessRules rules;
  private final PagedMap<DirectoryEntry.Row, DirectoryEntry> patients;
  private final PagedMap<DirectoryEntry.Row, DirectoryEntry> users;
  private final PagedMap<DirectoryEntry.Row, DirectoryEntry> devices;
  private final RevokedDevices revokedDevices;
  private final SuspendedUsers suspendedUsers;
  private final Map<Target, PendingFence> pendingFences = new LinkedHashMap<>();

  private final PurgeLedger purges;
  private final CallLedger calls;
  private final AuditLog auditLog;
  private final IntSupplier featureLevel;

  /** Receives events while entries are applied, on every replica. */
  public interface Listener {
    /** The leader must await the fences and then commit the completion of the request. */
    void onFenceRequired(PendingFence fence);

    void onRequestFinished(long requestId, AccessOutcome outcome);
  }

  /** Receives each new value of an entry, and each purge. */
  public interface ChangeListener {
    void onPatientChanged(PatientListing patient);

    void onUserChanged(UserListing user);

    void onPurgeFenced(Purge purge);
  }

  /** A patient's entry, and the teams that discharged it last, which review its held writes. */
  public record PatientListing(
      String patient, PatientEntry entry, List<String> lastTeams, @Nullable LegalHold legalHold) {}

  /** A user's entry. {@code suspendedTeams} is null unless the user is suspended. */
  public record UserListing(String user, UserEntry entry, @Nullable List<TeamRef> suspendedTeams) {}

  /**
   * The teams for which a user's review scopes have no effect, and the partitions that a revoke
   * fences.
   */
  public record ReviewerEntry(List<String> revokedTeams, List<Integer> reviewPartitions) {}

  /** A request that only awaits the fences of {@code partitions}. */
  public record PendingFence(Target target, long requestId, List<Integer> partitions) {}

  public Directory(
      int partition,
      int partitionCount,
      CachedStore store,
      MessageSender sender,
      Listener listener,
      ChangeListener changeListener,
      AuditLog auditLog,
      IntSupplier featureLevel) {
    this.store = store;
    changes = store.changes;
    patients = createEntries(store, Target.Kind.PATIENT);
    users = createEntries(store, Target.Kind.USER);
    devices = createEntries(store, Target.Kind.DEVICE);
    revokedDevices = new RevokedDevices(changes);
    suspendedUsers = new SuspendedUsers(store);
    this.sender = sender;
    this.listener = listener;
    this.changeListener = changeListener;
    this.auditLog = auditLog;
    this.featureLevel = featureLevel;
    purges = new PurgeLedger(store);
    calls = new CallLedger(changes, featureLevel);
    rules =
        new AccessRules(
            partition, partitionCount, sender, purges::containsPurge, revokedDevices, featureLevel);
  }

  public void load(Store store) {
    for (Target.Kind kind : Target.Kind.values()) {
      Table table = DirectoryEntry.getTable(kind);
      PagedMap.loadBoundaries(store, table, _ -> getEntries(kind));
      table.migrateRows(store, DirectoryEntry.ROW_CODEC, changes, this::migrateEntry);
    }
    Table.PENDING_FENCE.loadRows(
        store, FENCE_CODEC, fence -> pendingFences.put(fence.target, fence));
    revokedDevices.load(store);
    suspendedUsers.load(store);
    purges.load(store);
    calls.load(store);
  }

  /** Returns the entry or null. Like every lookup, it can miss. */
  public @Nullable PatientEntry findPatient(String patient) {
    DirectoryEntry entry = findEntry(Target.ofPatient(patient));
    return entry == null ? null : entry.patient;
  }

  /**
   * Returns the teams that review the held writes of {@code patient} while its home has no team:
   * those that discharged it, or the one that asked for its admission. They stay the same until the
   * home has moved.
   */
  public List<String> listLastTeams(String patient) {
    DirectoryEntry entry = findEntry(Target.ofPatient(patient));
    if (entry == null || entry.patient == null) {
      return List.of();
    }
    TeamRef admissionTeam = entry.patient.findAdmissionTeam();
    return admissionTeam == null
        ? Objects.requireNonNullElse(entry.lastTeams, List.of())
        : List.of(admissionTeam.name());
  }

  public UserListing getUser(String user) {
    DirectoryEntry entry = findEntry(Target.ofUser(user));
    return entry == null ? new UserListing(user, UserEntry.EMPTY, null) : entry.toUserListing();
  }

  public ReviewerEntry getReviewer(String user) {
    DirectoryEntry entry = findEntry(Target.ofUser(user));
    return entry == null
        ? new ReviewerEntry(List.of(), List.of())
        : new ReviewerEntry(entry.user.listRevokedTeams(), entry.reviewPartitions);
  }

  /**
   * Returns the entry of {@code author}, in which a revocation for all users counts as the user's.
   */
  public UserEntry getAccess(Author author) {
    UserEntry user = getUser(author.user()).entry;
    return revokedDevices.containsDevice(author.device())
        ? user.withRevokedDevice(author.device())
        : user;
  }

  public RevokedDevices getRevokedDevices() {
    return revokedDevices;
  }

  public SuspendedUsers getSuspendedUsers() {
    return suspendedUsers;
  }

  public @Nullable LegalHold findLegalHold(String patient) {
    DirectoryEntry entry = findEntry(Target.ofPatient(patient));
    return entry == null ? null : entry.legalHold;
  }

  /** Returns whether {@code patient} can have had teams that only a lost history knew. */
  public boolean isCreatedWhileClosed(String patient) {
    DirectoryEntry entry = findEntry(Target.ofPatient(patient));
    return entry != null && entry.isCreatedWhileClosed;
  }

  /** Returns the patients whose IDs follow {@code id}, in ID order. */
  public Stream<PatientListing> streamPatientsAfter(String id) {
    return patients
        .streamValuesAfter(id)
        .filter(entry -> entry.patient != null)
        .map(DirectoryEntry::toPatientListing);
  }

  /** Returns the users whose IDs follow {@code id}, in ID order. */
  public Stream<UserListing> streamUsersAfter(String id) {
    return users.streamValuesAfter(id).map(DirectoryEntry::toUserListing);
  }

  /** Looks up what the queued requests of {@code target} and {@code newRequests} will read. */
  public void prefetchRequests(Prefetch prefetch, Target target, List<AccessRequest> newRequests) {
    DirectoryEntry entry = store.attempt(prefetch, () -> findEntry(target));
    for (List<AccessRequest> requests :
        List.of(newRequests, entry == null ? List.<AccessRequest>of() : entry.queue)) {
      for (AccessRequest request : requests) {
        if (request.operation() instanceof AccessOperation.PurgePatient purge) {
          purges.prefetchPurge(prefetch, target.id(), purge);
        }
      }
    }
  }

  /** As {@link PagedMap#readAheadPages}, for patients and for users. */
  public void readAheadPages(int maxCount) {
    patients.readAheadPages(maxCount);
    users.readAheadPages(maxCount);
  }

  /**
   * Returns the result that {@code purge} would have now.
   *
   * @param findings what the home would report for a purge of records
   * @param createsPatient whether an unknown patient would be reserved first
   */
  public AccessResult previewPurge(
      String patient,
      AccessOperation.PurgePatient purge,
      @Nullable PurgeFindings findings,
      boolean createsPatient) {
    DirectoryEntry entry = findEntry(Target.ofPatient(patient));
    AccessOutcome skipped;
    if (entry != null && entry.patient != null) {
      skipped = rules.findSkippedPurge(entry, entry.patient, purge);
    } else {
      skipped = createsPatient ? null : AccessOutcome.of(AccessOutcome.Status.PATIENT_UNKNOWN, 0);
    }
    DirectoryEntry draft = new DirectoryEntry(Target.ofPatient(patient));
    if (skipped == null) {
      draft.findings = findings;
      return describePurge(draft, purge, AccessOutcome.of(AccessOutcome.Status.CHANGED, 0));
    }
    return skipped.status() == AccessOutcome.Status.UNCHANGED
        ? describePurge(draft, purge, skipped)
        : new AccessResult(skipped, List.of(), List.of());
  }

  public PurgeLedger getPurgeLedger() {
    return purges;
  }

  /** Returns the result of a call that has finished and is still retained, or null. */
  public @Nullable AccessResult findResult(Target target, long requestId) {
    DirectoryEntry entry = findEntry(target);
    CallLedger.Operation operation = entry == null ? null : calls.findOperation(entry, requestId);
    return operation == null ? null : operation.result();
  }

  /** Returns whether that request has started and not finished, or false if that needs a load. */
  public boolean isRunning(Target target, long requestId) {
    DirectoryEntry entry = store.findLoaded(() -> findEntry(target));
    return entry != null && !entry.queue.isEmpty() && entry.queue.getFirst().id() == requestId;
  }

  /**
   * Returns null if the result of {@code request} fits, or else a time on the ledger's clock after
   * which it does.
   */
  public @Nullable Long findSpaceMillis(Target target, AccessRequest request) {
    DirectoryEntry entry = findEntry(target);
    return entry == null ? null : calls.findSpaceMillis(entry, request);
  }

  public CallLedger getCallLedger() {
    return calls;
  }

  public List<PendingFence> listPendingFences() {
    return List.copyOf(pendingFences.values());
  }

  public boolean isPending(PendingFence fence) {
    return fence.equals(pendingFences.get(fence.target));
  }

  /** Sets the entry of a patient to that of a backup. No operation may have run yet. */
  public void restorePatient(PatientListing patient) {
    DirectoryEntry entry = getOrCreateEntry(Target.ofPatient(patient.patient));
    entry.patient = patient.entry;
    entry.legalHold = patient.legalHold;
    entry.lastTeams = patient.lastTeams.isEmpty() ? null : patient.lastTeams;
    entry.markDirty();
  }

  /** Sets {@link DirectoryEntry#expectedRepeats}, before or after {@link #restorePatient}. */
  public void expectRepeats(String patient, long historyId, List<List<String>> teamLists) {
    DirectoryEntry entry = getOrCreateEntry(Target.ofPatient(patient));
    entry.versionedHistoryId = historyId;
    entry.expectedRepeats = teamLists;
    entry.markDirty();
  }

  /** As {@link #restorePatient}, for a user. */
  public void restoreUser(UserListing user) {
    DirectoryEntry entry = getOrCreateEntry(Target.ofUser(user.user));
    entry.user = user.entry;
    entry.suspendedTeams = user.suspendedTeams;
    entry.markDirty();
  }

  /** Queues {@code request}, unless it is queued already, and starts it if it is the first. */
  public void submit(Target target, AccessRequest request, long timeMillis) {
    DirectoryEntry entry = getOrCreateEntry(target);
    if (entry.queue.stream().noneMatch(queued -> queued.id() == request.id())) {
      entry.queue = Lists.append(entry.queue, request);
      runQueue(entry, timeMillis);
    }
  }

  /**
   * As {@link #submit}, but keeps the result in the {@link CallLedger}, where a repeat finds it.
   */
  public void submitCall(
      Target target, AccessRequest request, long retentionMillis, long timeMillis) {
    AccessResult result =
        calls.recordOperation(getOrCreateEntry(target), request.id(), retentionMillis).result();
    if (result == null) {
      submit(target, request, timeMillis);
    } else {
      listener.onRequestFinished(request.id(), result.outcome());
    }
  }

  /**
   * Takes the findings of the running purge of {@code patient}, which precede the home's report.
   */
  public void receiveFindings(String patient, PurgeFindings findings) {
    DirectoryEntry entry = Objects.requireNonNull(findEntry(Target.ofPatient(patient)));
    entry.findings = findings;
    entry.markDirty();
  }

  /** Takes the teams that a canceled handoff of {@code patient} has left without a copy. */
  public void receiveAbsence(String patient, List<String> teams) {
    DirectoryEntry entry = Objects.requireNonNull(findEntry(Target.ofPatient(patient)));
    entry.absentTeams =
        Lists.union(Objects.requireNonNullElse(entry.absentTeams, List.of()), teams);
    entry.markDirty();
  }

  /** Returns whether a removal or a legal hold waits for the running request of {@code patient}. */
  public boolean hasUrgentRequest(String patient) {
    DirectoryEntry entry = findEntry(Target.ofPatient(patient));
    return entry != null && entry.hasUrgentRequest();
  }

  public boolean hasStartedOperation(Target target) {
    DirectoryEntry entry = findEntry(target);
    return entry != null && entry.progress != null;
  }

  public void receiveReport(Target target, long timeMillis) {
    DirectoryEntry entry = Objects.requireNonNull(findEntry(target));
    Progress progress =
        Objects.requireNonNull(entry.progress, () -> target + " has a report but no operation");
    int awaitedReports = progress.awaitedReports() - 1;
    TeamRef pendingHome = entry.absentTeams == null ? progress.pendingHome() : null;
    if (awaitedReports == 0 && pendingHome != null) {
      // Only now has every mirror applied all changes of the old home.
      sender.sendMessage(
          pendingHome.partition(), new Message.Activate(pendingHome.name(), target.id()));
      awaitedReports = 1;
      pendingHome = null;
    }
    entry.progress =
        new Progress(progress.outcome(), awaitedReports, pendingHome, progress.fencePartitions());
    runQueue(entry, timeMillis);
  }

  /** Finishes a request whose fences the leader has awaited. Does nothing if it has finished. */
  public void completeFence(PendingFence fence, long timeMillis) {
    if (pendingFences.remove(fence.target, fence)) {
      changes.getNextCheckpoint().deleteRow(createFenceKey(fence.target));
      DirectoryEntry entry = Objects.requireNonNull(findEntry(fence.target));
      entry.progress = Progress.finish(Objects.requireNonNull(entry.progress).outcome());
      runQueue(entry, timeMillis);
    }
  }

  /** Runs the queue of {@code entry} until it is empty or its head has to wait. */
  private void runQueue(DirectoryEntry entry, long timeMillis) {
    entry.markDirty();
    while (!entry.queue.isEmpty()) {
      Progress progress = entry.progress == null ? startHead(entry, timeMillis) : entry.progress;
      entry.progress = progress;
      if (progress.awaitedReports() > 0) {
        return;
      }
      if (!progress.fencePartitions().isEmpty()) {
        if (!pendingFences.containsKey(entry.target)) {
          listener.onFenceRequired(addPendingFence(entry, progress));
        }
        return;
      }
      finishHead(entry, progress.outcome(), timeMillis);
    }
  }

  private Progress startHead(DirectoryEntry entry, long timeMillis) {
    AccessRequest request = entry.queue.getFirst();
    if (request.operation() instanceof AccessOperation.AwaitCopies) {
      return rules.start(entry, request, false, timeMillis);
    }
    boolean isRepeat = entry.recentRequestIds.contains(request.id());
    if (isRepeat && calls.findOperation(entry, request.id()) != null) {
      return Progress.finish(AccessOutcome.of(AccessOutcome.Status.RESULT_EXPIRED, 0));
    }
    // A repeat of these changes nothing, so imports and reviews need no memory for it.
    if (!isRepeat
        && !(request.operation() instanceof AccessOperation.CreatePatient
            || request.operation() instanceof AccessOperation.AddReviewPartition)) {
      List<Long> ids = entry.recentRequestIds;
      entry.recentRequestIds =
          Lists.append(
              ids.subList(ids.size() < REMEMBERED_REQUEST_COUNT ? 0 : 1, ids.size()), request.id());
    }
    PatientEntry previousPatient = entry.patient;
    LegalHold previousHold = entry.legalHold;
    UserListing previousUser = entry.toUserListing();
    Progress progress = rules.start(entry, request, isRepeat, timeMillis);
    if (!Objects.equals(entry.patient, previousPatient)
        || !Objects.equals(entry.legalHold, previousHold)) {
      changeListener.onPatientChanged(entry.toPatientListing());
    }
    if (!entry.toUserListing().equals(previousUser)) {
      changeListener.onUserChanged(entry.toUserListing());
    }
    if (request.operation() instanceof AccessOperation.SetMembership membership
        && progress.outcome().status() == AccessOutcome.Status.UNCHANGED
        && rules.endsReviewScope(membership, previousUser.entry(), entry.user)) {
      auditLog.append(
          AuditEvent.ofReviewScopeRevoke(
              request.actor(), entry.target, membership.team().name(), timeMillis));
    }
    return progress;
  }

  private void finishHead(DirectoryEntry entry, AccessOutcome outcome, long timeMillis) {
    AccessRequest request = entry.queue.getFirst();

    AccessResult result;
    if (request.operation() instanceof AccessOperation.PurgePatient purge
        && purge.purge().equals(outcome.purge())) {
      result = finishPurge(entry, purge, outcome, timeMillis);
    } else if (request.operation() instanceof AccessOperation.AwaitCopies(AccessResult deferred)) {
      result = deferred;
    } else {
      result =
          new AccessResult(
              keepsSuspendedTeam(entry, request.operation(), outcome)
                  ? AccessOutcome.of(AccessOutcome.Status.OUTDATED_WHILE_SUSPENDED, 0)
                  : outcome,
              entry.listTeams(request.operation()),
              List.of());
      if (outcome.status() == AccessOutcome.Status.CHANGED
          || outcome.status() == AccessOutcome.Status.ADMITTED) {
        auditLog.append(AuditEvent.ofRequest(entry.target, request, timeMillis));
      }
    }
    entry.queue = List.copyOf(entry.queue.subList(1, entry.queue.size()));
    entry.progress = null;
    entry.findings = null;
    if (entry.absentTeams != null && confirmsCopies(request.operation(), outcome)) {
      entry.queue =
          Lists.append(
              entry.queue,
              new AccessRequest(
                  request.id(), request.actor(), new AccessOperation.AwaitCopies(result)));
    } else {
      calls.recordResult(entry, request.id(), result);
      listener.onRequestFinished(request.id(), result.outcome());
    }
  }

  /** Returns whether {@code operation} is an outdated revoke of a team that a resume will grant. */
  private boolean keepsSuspendedTeam(
      DirectoryEntry entry, AccessOperation operation, AccessOutcome outcome) {
    return featureLevel.getAsInt() >= FeatureLevel.ATOMIC_CALLS
        && outcome.status() == AccessOutcome.Status.OUTDATED
        && operation instanceof AccessOperation.SetMembership membership
        && !membership.isMember()
        && entry.suspendedTeams != null
        && entry.suspendedTeams.contains(membership.team());
  }

  /** Returns whether {@code outcome} tells the caller that each of its teams has the patient. */
  private static boolean confirmsCopies(AccessOperation operation, AccessOutcome outcome) {
    return outcome.status() != AccessOutcome.Status.OUTDATED
        && switch (operation.getOriginal()) {
          case AccessOperation.AssignPatient _,
              AccessOperation.CreatePatient _,
              AccessOperation.AwaitCopies _ ->
              true;
          default -> false;
        };
  }

  /** Records {@code purge} unless its ID is known, even if an earlier purge removed the data. */
  private AccessResult finishPurge(
      DirectoryEntry entry,
      AccessOperation.PurgePatient purge,
      AccessOutcome outcome,
      long timeMillis) {
    if (!purges.containsPurge(purge.purge())) {
      AccessRequest request = entry.queue.getFirst();
      auditLog.append(AuditEvent.ofRequest(entry.target, request, timeMillis));
      changeListener.onPurgeFenced(purges.addPurge(entry, request.actor(), purge, timeMillis));
    }
    PatientEntry patient = Objects.requireNonNull(entry.patient);
    if (purge.records().isEmpty() && !patient.isPurged()) {
      entry.patient = patient.withPurge(purge.purge());
      entry.absentTeams = null;
      changeListener.onPatientChanged(entry.toPatientListing());
    }
    return describePurge(entry, purge, outcome);
  }

  private AccessResult describePurge(
      DirectoryEntry entry, AccessOperation.PurgePatient purge, AccessOutcome outcome) {
    List<String> missingRecords = purges.listMissingRecords(entry, purge.records());
    AccessOutcome.Status status = outcome.status();
    if (featureLevel.getAsInt() < FeatureLevel.ATOMIC_CALLS
        && !missingRecords.isEmpty()
        && missingRecords.size() == purge.records().size()) {
      status = AccessOutcome.Status.NO_SUCH_RECORDS;
    } else if (entry.findings != null && !hasChanged(entry.findings)) {
      status = AccessOutcome.Status.UNCHANGED;
    }
    return new AccessResult(
        new AccessOutcome(status, outcome.assignmentEpoch(), purge.purge()),
        List.of(),
        missingRecords);
  }

  /** Blocking a missing ID is a change too. */
  private boolean hasChanged(PurgeFindings findings) {
    return findings.hasRemovedData()
        || (!findings.missingRecords().isEmpty()
            && featureLevel.getAsInt() >= FeatureLevel.ATOMIC_CALLS);
  }

  private PendingFence addPendingFence(DirectoryEntry entry, Progress progress) {
    PendingFence fence =
        new PendingFence(entry.target, entry.queue.getFirst().id(), progress.fencePartitions());
    pendingFences.put(entry.target, fence);
    changes.getNextCheckpoint().putRow(createFenceKey(entry.target), FENCE_CODEC, fence);
    return fence;
  }

  private DirectoryEntry getOrCreateEntry(Target target) {
    DirectoryEntry entry = findEntry(target);
    if (entry == null) {
      entry = new DirectoryEntry(target);
      getEntries(target.kind()).add(entry);
    }
    return entry;
  }

  private @Nullable DirectoryEntry findEntry(Target target) {
    return getEntries(target.kind()).find(target.id());
  }

  private PagedMap<DirectoryEntry.Row, DirectoryEntry> getEntries(Target.Kind kind) {
    return switch (kind) {
      case PATIENT -> patients;
      case USER -> users;
      case DEVICE -> devices;
    };
  }

  private PagedMap<DirectoryEntry.Row, DirectoryEntry> createEntries(
      CachedStore store, Target.Kind kind) {
    return PagedMap.createFlat(
        store,
        DirectoryEntry.getTable(kind),
        DirectoryEntry.ROW_CODEC,
        this::createEntry,
        row -> row.target().id());
  }

  private DirectoryEntry createEntry(DirectoryEntry.Row row) {
    DirectoryEntry entry = new DirectoryEntry(row);
    calls.dropExpiredOperations(entry);
    return entry;
  }

  private void migrateEntry(DirectoryEntry.Row row) {
    DirectoryEntry entry = createEntry(row);
    getEntries(entry.target.kind()).add(entry);
    if (entry.progress != null && entry.progress.awaitedReports() == 0) {
      addPendingFence(entry, entry.progress);
    }
  }

  private static byte[] createFenceKey(Target target) {
    return Table.PENDING_FENCE
        .startKey()
        .writeEnum(target.kind())
        .writeString(target.id())
        .toByteArray();
  }
}
