package io.epochsync.client;

import io.epochsync.client.routing.Backoff;
import io.epochsync.client.routing.NodeHealth;
import io.epochsync.client.routing.PeerWatcher;
import io.epochsync.client.routing.QueueTime;
import io.epochsync.client.routing.Route;
import io.epochsync.client.runtime.Cancellable;
import io.epochsync.client.store.LocalStore;
import io.epochsync.client.store.LocalWrite;
import io.epochsync.client.store.Storage;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * What the parts of one client share. Its monitor is the client's only lock: calls of the
 * application, timers and responses each hold it while they use any part. Listeners run without it.
 */
final class SyncContext {
  final ClientConfig config;
  final ClientRuntime runtime;
  final Storage storage;
  final LocalStore store;
  final UnsavedRemovals unsavedRemovals;
  final OfflineClock offlineClock;
  final RetentionClock retentionClock;
  final Ownership ownership = new Ownership(this);
  final CatchUpProgress progress = new CatchUpProgress();
  final NodeHealth nodeHealth;
  final QueueTime queueTime;
  final WatchSender watchSender;
  final PeerWatcher peerWatcher;
  final List<SyncListener> listeners = new CopyOnWriteArrayList<>();

  /**
   * A logical clock. Each request is stamped with the generation in which it was sent, so a
   * response includes everything that happened before that generation began.
   */
  long generation;

  /** A wipe replaces it, so that a token of the former owner cannot bind the store again. */
  TokenSource tokenSource;

  /** The timestamp of the newest key of this store. */
  long lastKeyMillis;

  /** The wall-clock time at which a sync last succeeded, or 0. */
  long lastSyncSuccessMillis;

  /** Gets the changed patients at once, under the lock. */
  Consumer<Set<String>> changeObserver = patients -> {};

  /** A node without the capability refuses a pull that has {@code uploadPatients}. */
  boolean acceptsUploadPatients;

  boolean isFollowing;
  boolean isClosed;

  SyncContext(ClientConfig config, Storage storage, ClientRuntime runtime) {
    this.config = config;
    this.runtime = runtime;
    this.storage = storage;
    this.store = new LocalStore(storage);
    this.unsavedRemovals = new UnsavedRemovals(storage, store);
    this.offlineClock =
        new OfflineClock(runtime.scheduler(), store, config.maxOfflineDuration().toMillis());
    this.retentionClock = new RetentionClock(runtime.scheduler(), offlineClock);
    this.nodeHealth = new NodeHealth(runtime.scheduler()::getMonotonicMillis);
    this.queueTime = new QueueTime(runtime.scheduler()::getMonotonicMillis);
    this.watchSender = new WatchSender(runtime.transport(), runtime.scheduler());
    this.peerWatcher = new PeerWatcher(watchSender);
    this.tokenSource = new TokenSource(this);
    lastKeyMillis = store.getMetadata().lastKeyMillis();
    // A store of release 0.1.0 has keys but no metadata.
    for (LocalWrite write : store.getWrites().listWrites()) {
      lastKeyMillis = Math.max(lastKeyMillis, MutationFactory.getKeyMillis(write.mutation().key()));
    }
  }

  long getMonotonicMillis() {
    return runtime.scheduler().getMonotonicMillis();
  }

  RequestTime readRequestTime() {
    return new RequestTime(offlineClock.getTimeMillis(), runtime.scheduler().getWallClockMillis());
  }

  Route createRoute(List<String> baseUrls) {
    return new Route(baseUrls, new Backoff(config.backoff(), runtime.random()::nextDouble));
  }

  /**
   * Runs {@code task} under the lock after a delay, unless it is cancelled or the client closed.
   */
  Cancellable startTimer(long delayMillis, Runnable task) {
    Timer timer = new Timer(task);
    Cancellable scheduled = runtime.scheduler().schedule(delayMillis, timer);
    return () -> {
      timer.isCancelled = true;
      scheduled.cancel();
    };
  }

  /** Runs application code without the lock, after the notifications so far. */
  void runCallback(Runnable callback) {
    runtime.scheduler().runListenerTask(callback);
  }

  void notifyListeners(Consumer<SyncListener> notification) {
    for (SyncListener listener : listeners) {
      runCallback(() -> notification.accept(listener));
    }
  }

  /**
   * Runs a transaction whose failure must not stop the caller, and returns whether it succeeded.
   */
  boolean tryUpdate(Runnable update) {
    try {
      store.runUpdate(update);
      return true;
    } catch (StorageException e) {
      reportStorageFailure(e);
      return false;
    }
  }

  void reportStorageFailure(StorageException failure) {
    notifyListeners(listener -> listener.onProblem(Problem.ofStorageFailure(failure)));
  }

  void notifyPatientsChanged(Set<String> patients) {
    if (!patients.isEmpty()) {
      changeObserver.accept(patients);
      Set<String> unmodifiable = Collections.unmodifiableSet(patients);
      notifyListeners(listener -> listener.onPatientsChanged(unmodifiable));
    }
  }

  /** Checks for cancellation under the lock, because the scheduler may already have started it. */
  private final class Timer implements Runnable {
    private final Runnable task;
    private boolean isCancelled;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      synchronized (SyncContext.this) {
        if (!isCancelled && !isClosed) {
          task.run();
        }
      }
    }
  }
}
