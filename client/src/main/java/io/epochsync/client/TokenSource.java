package io.epochsync.client;

import io.epochsync.client.store.Identity;
import io.epochsync.client.store.StorageException;
import io.epochsync.client.wire.Problem;
import io.epochsync.client.wire.ResponseDecoder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Calls the application's token supplier, and passes on only tokens of the store's owner. The first
 * token that names a user decides the owner.
 *
 * <p>Concurrent requests share one call. If the supplier throws or exceeds its timeout, they use
 * the last token, so removals and pushes continue. The client's lock guards all fields, and is not
 * held while the supplier runs.
 */
final class TokenSource {
  static final long TIMEOUT_MILLIS = 10_000;

  private final SyncContext context;
  private @Nullable CompletableFuture<String> call;
  private long callDeadlineMillis;
  private boolean isSupplierBlocked;
  private @Nullable String lastToken;

  /** The owner that this instance decided, even if the storage has failed to record it. */
  private @Nullable Identity newOwner;

  TokenSource(SyncContext context) {
    this.context = context;
  }

  /** Returns a token, or throws {@link SyncException}. The caller must not hold the lock. */
  String getToken() {
    CompletableFuture<String> sharedCall;
    long waitMillis;
    synchronized (context) {
      sharedCall = getOrStartCall();
      waitMillis =
          isSupplierBlocked && lastToken != null
              ? 0
              : callDeadlineMillis - context.getMonotonicMillis();
    }
    try {
      return sharedCall.get(waitMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SyncException refusal) {
        throw refusal;
      }
      return getLastToken("tokenSupplier threw " + e.getCause());
    } catch (TimeoutException e) {
      return getLastToken("tokenSupplier did not return within " + TIMEOUT_MILLIS + " ms");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return getLastToken("the wait for tokenSupplier was interrupted");
    }
  }

  /** Starts to find the owner of a store that has none, so that a write keeps its author. */
  void bindStoreIfUnowned() {
    if (context.store.getMetadata().owner() == null) {
      call = getOrStartCall();
    }
  }

  /** Binds an unowned store to {@code identity}, or throws if the store has another owner. */
  void requireOwner(@Nullable Identity identity) {
    Identity storedOwner = context.store.getMetadata().owner();
    Identity owner = storedOwner != null ? storedOwner : newOwner;
    if (owner != null && !owner.equals(identity)) {
      lastToken = null;
      throw new SyncException(
          "sync refused",
          Problem.ofLocalFailure(
              Problem.IDENTITY_MISMATCH,
              "the store belongs to "
                  + owner
                  + ", but the token names "
                  + (identity == null ? "no user" : identity)));
    }
    if (storedOwner == null && identity != null) {
      newOwner = identity;
      try {
        context.store.runUpdate(() -> context.store.setOwner(identity));
      } catch (StorageException e) {
        // A full disk must not stop the request. The next token repeats the update.
        context.reportStorageFailure(e);
      }
    }
  }

  private CompletableFuture<String> getOrStartCall() {
    if (call != null && !call.isDone() && context.getMonotonicMillis() < callDeadlineMillis) {
      return call;
    }
    isSupplierBlocked = call != null && !call.isDone();
    CompletableFuture<String> newCall = new CompletableFuture<>();
    call = newCall;
    callDeadlineMillis = context.getMonotonicMillis() + TIMEOUT_MILLIS;
    context.runtime.scheduler().runBlockingTask(() -> callSupplier(newCall));
    return newCall;
  }

  private void callSupplier(CompletableFuture<String> result) {
    try {
      String token = context.config.tokenSupplier().get();
      Identity identity = ResponseDecoder.decodeIdentity(token);
      synchronized (context) {
        if (context.isClosed || context.tokenSource != this) {
          throw new SyncException("the client was closed or its store was wiped", null);
        }
        requireOwner(identity);
        lastToken = token;
      }
      result.complete(token);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private String getLastToken(String failureDetail) {
    synchronized (context) {
      Problem problem = Problem.ofLocalFailure(Problem.TOKEN_FAILED, failureDetail);
      if (lastToken == null || context.isClosed) {
        throw new SyncException("no token", problem);
      }
      context.notifyListeners(listener -> listener.onProblem(problem));
      return lastToken;
    }
  }
}
