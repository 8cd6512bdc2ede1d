package io.epochsync.client;

import io.epochsync.client.query.Query;
import io.epochsync.client.query.QueryListener;
import io.epochsync.client.query.QueryRow;
import io.epochsync.client.runtime.BaseUrls;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.FileTable;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.store.Upload;
import io.epochsync.client.wire.AwaitingWrite;
import io.epochsync.client.wire.PolicyDecoder;
import io.epochsync.client.wire.RequestEncoder;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.client.wire.WritePolicy;
import io.epochsync.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The client of one user on one device. Reads and writes are local and work offline; the network is
 * used only by the methods that take a timeout, and between {@link #startFollowing} and {@link
 * #stopFollowing}.
 *
 * <p>Thread-safe. Every method can throw {@link StorageException}, and waits while a page is being
 * stored, so call none of them on a user interface thread. After a token of anyone but the store's
 * owner, the methods that read or write throw {@link SyncException} until the token supplier
 * returns the owner's again.
 */
public final class SyncClient implements AutoCloseable {
  private final SyncContext context;
  private final PatientReader patientReader;
  private final WriteQueue writeQueue;
  private final PageProcessor pageProcessor;
  private final QueryRunner queryRunner;
  private SyncEngine engine;

  private SyncClient(SyncContext context) {
    this.context = context;
    patientReader = new PatientReader(context);
    queryRunner = new QueryRunner(context, patientReader);
    writeQueue = new WriteQueue(context, patientReader);
    pageProcessor = new PageProcessor(context, writeQueue, patientReader);
    engine = new SyncEngine(context, writeQueue, patientReader, pageProcessor);
  }

  /**
   * Opens a client that trusts the platform's certificate authorities. It owns {@code storage}.
   *
   * @throws SyncException if the store belongs to another user than {@link ClientConfig#user}
   */
  public static SyncClient open(ClientConfig config, Storage storage) {
    config.baseUrls().forEach(BaseUrls::requireSecure);
    return open(config, storage, ClientRuntime.createDefault(null));
  }

  /** Opens a client that trusts only the authorities in {@code trustStore}. */
  public static SyncClient open(ClientConfig config, Storage storage, KeyStore trustStore) {
    config.baseUrls().forEach(BaseUrls::requireSecure);
    return open(config, storage, ClientRuntime.createDefault(trustStore));
  }

  /** Opens a client on another transport, scheduler or source of randomness. */
  public static SyncClient open(ClientConfig config, Storage storage, ClientRuntime runtime) {
    try {
      SyncContext context = new SyncContext(config, storage, runtime);
      synchronized (context) {
        context.ownership.loadMismatch();
        context.ownership.requireConfiguredUser();
        return new SyncClient(context);
      }
    } catch (RuntimeException e) {
      runtime.transport().close();
      runtime.scheduler().close();
      storage.close();
      throw e;
    }
  }

  public void addListener(SyncListener listener) {
    context.listeners.add(listener);
  }

  public void removeListener(SyncListener listener) {
    context.listeners.remove(listener);
  }

  /**
   * Pushes the writes that are queued now and pulls every team, retrying transient failures. It
   * then updates the reference data and, unless the client follows, uploads the attachments.
   * Neither a failure of those nor the timeout during them fails it.
   *
   * @return a future that completes when those writes are answered, the client has everything that
   *     was acknowledged before this call, and removed data is erased; or fails with {@link
   *     SyncException} after {@code timeout} or a refusal such as 401, or if the token names
   *     another user or device than the store's owner
   */
  public CompletableFuture<Void> sync(Duration timeout) {
    ClientConfig.requirePositive("timeout", timeout);
    return callLocked(() -> engine.startSync(timeout.toMillis()));
  }

  /** Syncs continuously: pushes each write at once and streams or polls each team. */
  public void startFollowing() {
    runLocked(() -> engine.setFollowing(true));
  }

  public void stopFollowing() {
    runLocked(() -> engine.setFollowing(false));
  }

  /**
   * Makes each sync and each reconnection bring {@code patients} up to date before the others, in
   * this order. It also affects a running catch-up. The list is not stored, and a wipe clears it.
   *
   * @throws IllegalArgumentException for an invalid ID, or for more than 64 distinct ones
   */
  public void setPriorityPatients(Collection<String> patients) {
    List<String> distinct = new ArrayList<>(new LinkedHashSet<>(patients));
    if (distinct.size() > Limits.MAX_PRIORITY_PATIENTS) {
      throw new IllegalArgumentException(
          "patients has "
              + distinct.size()
              + " IDs, expected at most "
              + Limits.MAX_PRIORITY_PATIENTS);
    }
    distinct.forEach(patient -> Edit.requireIdentifier("patient", patient));
    runLocked(() -> engine.setPriorityPatients(distinct));
  }

  /** Returns the freshness and the progress of {@code team}, which need not be stored yet. */
  public TeamStatus getTeamStatus(String team) {
    Edit.requireIdentifier("team", team);
    return callAsOwner(() -> patientReader.readTeamStatus(team));
  }

  /**
   * Queues {@code edit} durably and makes it visible. An edit of a patient that this device has
   * lost is queued too, and the server holds it for review.
   *
   * @return the write's idempotency key
   */
  public String write(Edit edit) {
    return callAsOwner(
        () -> {
          LocalWrite write = storeEdit(edit, null);
          engine.advance();
          return write.mutation().key();
        });
  }

  /** Returns the teams that have synced within {@code maxOfflineDuration}, in ascending order. */
  public List<String> listTeams() {
    return callAsOwner(patientReader::listTeams);
  }

  /** Returns the IDs of the team's patients in ascending order. */
  public List<String> listPatients(String team) {
    return callAsOwner(() -> patientReader.listPatients(team));
  }

  /** Returns the patient if one of the visible teams has it. */
  public Optional<PatientView> getPatient(String patient) {
    return callAsOwner(() -> Optional.ofNullable(patientReader.readPatient(patient)));
  }

  /**
   * Returns the matching records of the visible patients, with this device's edits, in the order of
   * the index. It first reads the patients that have changed since the last query, or all after a
   * start.
   *
   * @throws SyncException with the code {@code index_too_large} or {@code too_many_rows}
   */
  public List<QueryRow> query(Query query) {
    while (true) {
      Optional<List<QueryRow>> rows =
          callLocked(() -> Optional.ofNullable(queryRunner.runQueryStep(query)));
      if (rows.isPresent()) {
        return rows.get();
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(QueryRunner.STEP_DELAY_MILLIS));
    }
  }

  /** Calls {@code listener} with the rows of {@code query}, and again whenever they change. */
  public Cancellable watchQuery(Query query, QueryListener listener) {
    Objects.requireNonNull(listener, "listener");
    return callLocked(() -> queryRunner.startWatch(query, listener));
  }

  /** Returns the queued, held and rejected writes in the order in which they were made. */
  public List<LocalWrite> listWrites() {
    return callAsOwner(patientReader::listUnappliedWrites);
  }

  /** Returns this device's held writes to {@code patient} in the order in which they were made. */
  public List<LocalWrite> listHeldWrites(String patient) {
    return callAsOwner(() -> patientReader.listHeldWrites(patient));
  }

  /**
   * Asks the server for the oldest 1,000 held writes of all users to {@code patient}. The future
   * fails with {@link SyncException} after {@code timeout}, or if this device may not see the
   * patient.
   */
  public CompletableFuture<List<AwaitingWrite>> fetchAwaitingWrites(
      String patient, Duration timeout) {
    Edit.requireIdentifier("patient", patient);
    return callAsOwner(
        () ->
            engine.startCall(
                RequestEncoder.getHeldPath(patient),
                null,
                ResponseDecoder::decodeAwaitingWrites,
                timeout));
  }

  /**
   * Asks the server for its write rules. They are not stored. The future fails with {@link
   * SyncException} after {@code timeout}.
   */
  public CompletableFuture<WritePolicy> fetchWritePolicy(Duration timeout) {
    return callAsOwner(
        () ->
            engine.startCall(
                RequestEncoder.POLICY_PATH, null, PolicyDecoder::decodePolicy, timeout));
  }

  /**
   * Has the server discard the user's held write {@code key}, and then deletes it from this device.
   * The future fails with {@link SyncException} after {@code timeout}, if the device has lost the
   * patient, or if a reviewer has released the write.
   */
  public CompletableFuture<Void> withdrawWrite(String patient, String key, Duration timeout) {
    Edit.requireIdentifier("patient", patient);
    Edit.requireIdentifier("key", key);
    return callAsOwner(() -> startWithdrawal(patient, key, timeout))
        .thenRun(() -> dismissWrite(key));
  }

  /**
   * Stores {@code edit} durably, and queues it once the server has withdrawn the held write {@code
   * key} or the device has lost the patient. Each sync repeats an unanswered withdrawal.
   *
   * @return a future with the key of {@code edit}, also if the server has not answered within
   *     {@code timeout}. It fails with {@link SyncException} if the write is no longer held, and
   *     the store then keeps {@code edit} as rejected.
   */
  public CompletableFuture<String> replaceWrite(String key, Edit edit, Duration timeout) {
    Edit.requireIdentifier("key", key);
    ClientConfig.requirePositive("timeout", timeout);
    return callAsOwner(
        () -> {
          LocalWrite write = storeEdit(edit, key);
          if (!write.isQueued()) {
            return CompletableFuture.completedFuture(write.mutation().key());
          }
          SyncEngine startEngine = engine;
          writeQueue.replacements.recordCallStart(write);
          return startWithdrawal(edit.patient(), key, timeout)
              .handle(
                  (unused, failure) ->
                      finishReplacement(startEngine, write, (SyncException) failure));
        });
  }

  /** Returns the stored version of one of {@link ClientConfig#referenceCollections}. */
  public Optional<ReferenceData> getReferenceData(String name) {
    Edit.requireIdentifier("name", name);
    return callAsOwner(
        () -> {
          FileTable files = context.store.getFiles();
          return Optional.ofNullable(files.readCollection(name))
              .map(
                  content ->
                      new ReferenceData(
                          files.getCollectionVersion(name),
                          new String(content, StandardCharsets.UTF_8)));
        });
  }

  /**
   * Returns the attachment of a visible record, if there is one. It is not cached, and needs the
   * network unless its upload from this device is pending. The future fails with {@link
   * SyncException} after {@code timeout} or a refusal, whose code is {@code attachment_pending}
   * until the author has uploaded it.
   */
  public CompletableFuture<Optional<Attachment>> downloadAttachment(
      String patient, String record, Duration timeout) {
    Edit.requireIdentifier("patient", patient);
    Edit.requireIdentifier("record", record);
    return callAsOwner(
        () -> {
          AttachmentDownload.Target target =
              AttachmentDownload.Target.find(patientReader, patient, record);
          if (target == null) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          PendingUploads uploads = new PendingUploads(context);
          String keyHash = target.descriptor().computeKeyHash();
          for (Upload upload : uploads.listUploads()) {
            if (upload.keyHash().equals(keyHash)
                && upload.patient().equals(patient)
                && upload.record().equals(record)) {
              return CompletableFuture.completedFuture(
                  target.createResult(uploads.readBytes(upload)));
            }
          }
          return engine.startDownload(patientReader, target, timeout);
        });
  }

  /** Returns the attachments that the server may lack, in the order of their writing. */
  public List<Upload> listUploads() {
    return callAsOwner(new PendingUploads(context)::listUploads);
  }

  /**
   * Returns the bytes of an upload, to attach them again after its failure. Those of a lost patient
   * are hidden.
   */
  public Optional<byte[]> readUpload(String key, String record) {
    return callAsOwner(
        () ->
            Optional.ofNullable(
                new PendingUploads(context).readVisibleBytes(patientReader, key, record)));
  }

  /**
   * Deletes the pending attachments of the write {@code key}, and returns whether there was one.
   */
  public boolean dismissUpload(String key) {
    return callAsOwner(
        () -> {
          boolean wasDismissed =
              context.store.runTransaction(
                  () -> context.store.getFiles().removeUploads(upload -> upload.key().equals(key)));
          engine.advance();
          return wasDismissed;
        });
  }

  /** Makes a following client ask for the outcome of its held writes now. Each sync asks too. */
  public void recheckHeldWrites() {
    runLocked(
        () -> {
          engine.recheckHeldWrites();
          engine.advance();
        });
  }

  /** Deletes a held or rejected write from this device, and returns whether there was one. */
  public boolean dismissWrite(String key) {
    return callAsOwner(
        () -> {
          boolean wasDismissed = writeQueue.dismissWrite(key);
          engine.advance();
          return wasDismissed;
        });
  }

  /**
   * Stops following and syncing, and erases everything in the store. {@link ClientConfig#user} or
   * else the next token decides its new owner.
   *
   * @param force whether to erase writes of which the store may have the only copy
   * @throws SyncException without any effect if {@code force} is false. Its code is {@code
   *     unsent_writes} for queued and rejected writes, and {@code unverified_writes} for answered
   *     ones unless a {@link #sync} has succeeded in the last 10 s
   */
  public void wipe(boolean force) {
    runLocked(
        () -> {
          StoreWiper wiper = new StoreWiper(context, patientReader, writeQueue);
          wiper.requirePermission(force);
          engine.close("the store was wiped");
          try {
            wiper.wipeStore();
          } finally {
            engine = new SyncEngine(context, writeQueue, patientReader, pageProcessor);
          }
        });
  }

  /** Stops all requests, completes a pending erasure, and closes the storage and the runtime. */
  @Override
  public void close() {
    synchronized (context) {
      if (context.isClosed) {
        return;
      }
      context.isClosed = true;
      queryRunner.close();
      engine.close("the client was closed");
      context.runtime.transport().close();
      // Saving a removal notifies the listeners, so the scheduler is closed last.
      try (context.storage) {
        context.offlineClock.trySaveIfDue();
        pageProcessor.eraseRemovedData();
      } finally {
        context.runtime.scheduler().close();
      }
    }
  }

  private LocalWrite storeEdit(Edit edit, @Nullable String replacedKey) {
    LocalWrite write = writeQueue.enqueue(edit, replacedKey);
    if (context.ownership.getOwner() == null) {
      // The owner must be the author of this write, not the user of a later token.
      context.tokenSource.refreshToken();
    }
    engine.addUpload(write);
    return write;
  }

  private String finishReplacement(
      SyncEngine startEngine, LocalWrite write, @Nullable SyncException failure) {
    synchronized (context) {
      writeQueue.replacements.recordCallEnd(write);
      if (!engine.equals(startEngine)) {
        throw new SyncException("the store was wiped", null);
      }
      if (!context.isClosed) {
        try {
          writeQueue.replacements.storeCallResult(write, failure);
        } finally {
          engine.advance();
        }
      }
      return write.mutation().key();
    }
  }

  private CompletableFuture<?> startWithdrawal(String patient, String key, Duration timeout) {
    return engine.startCall(
        RequestEncoder.getWithdrawalPath(patient),
        RequestEncoder.encodeWithdrawal(key),
        body -> ResponseDecoder.decodeStatuses(body, 1),
        timeout);
  }

  private void runLocked(Runnable action) {
    callLocked(
        () -> {
          action.run();
          return true;
        });
  }

  private <T> T callAsOwner(Supplier<T> action) {
    return callLocked(
        () -> {
          context.ownership.requireAccess();
          return action.get();
        });
  }

  private <T> T callLocked(Supplier<T> action) {
    synchronized (context) {
      if (context.isClosed) {
        throw new IllegalStateException("the client is closed");
      }
      return action.get();
    }
  }
}
