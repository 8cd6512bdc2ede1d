package io.epochsync.client;

import io.epochsync.client.store.Identity;
import io.epochsync.client.wire.Problem;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Calls the application's token supplier, and passes on only tokens that {@link Ownership} accepts.
 *
 * <p>Concurrent requests share one call. If the supplier throws or exceeds its timeout, they use
 * the last token, so removals and pushes continue. The client's lock guards all fields, and is not
 * held while the supplier runs.
 */
final class TokenSource {
  static final long TIMEOUT_MILLIS = 10_000;

  /** Whether a pull with a token was refused, and no request with one has succeeded since. */
  boolean isTokenRefused;

  private final SyncContext context;
  private @Nullable CompletableFuture<String> call;
  private long callDeadlineMillis;
  private boolean isSupplierBlocked;
  private long callCount;

  /** The number of the latest call that has returned. The token of an earlier one is outdated. */
  private long returnedCallNumber;

  private @Nullable String lastToken;

  private volatile @Nullable Problem lastProblem;

  TokenSource(SyncContext context) {
    this.context = context;
  }

  /** Returns a token, or throws {@link SyncException}. The caller must not hold the lock. */
  String getToken() {
    try {
      return awaitToken();
    } catch (SyncException e) {
      lastProblem = e.getProblem();
      throw e;
    }
  }

  /** Returns why the latest request got no token, or null if the supplier has since given one. */
  @Nullable Problem getProblem() {
    return lastProblem;
  }

  private String awaitToken() {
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

  /** Starts a call of the supplier, so that {@link Ownership} sees the current token. */
  void refreshToken() {
    call = getOrStartCall();
  }

  private CompletableFuture<String> getOrStartCall() {
    if (call != null && !call.isDone() && context.getMonotonicMillis() < callDeadlineMillis) {
      return call;
    }
    isSupplierBlocked = call != null && !call.isDone();
    CompletableFuture<String> newCall = new CompletableFuture<>();
    call = newCall;
    callDeadlineMillis = context.getMonotonicMillis() + TIMEOUT_MILLIS;
    long callNumber = ++callCount;
    context.runtime.scheduler().runBlockingTask(() -> callSupplier(callNumber, newCall));
    return newCall;
  }

  private void callSupplier(long callNumber, CompletableFuture<String> result) {
    try {
      String token = context.config.tokenSupplier().get().trim();
      Identity identity = context.config.decodeIdentity(token);
      synchronized (context) {
        if (context.isClosed || context.tokenSource != this) {
          throw new SyncException("the client was closed or its store was wiped", null);
        }
        if (callNumber < returnedCallNumber) {
          throw new TimeoutException("a later call of tokenSupplier has returned first");
        }
        returnedCallNumber = callNumber;
        // It stays null if the token is refused.
        lastToken = null;
        context.ownership.requireOwner(identity);
        if (token.chars().anyMatch(character -> character < ' ' || character > '~')) {
          throw new IllegalArgumentException(
              "the token has a character that is not printable ASCII");
        }
        lastToken = token;
        lastProblem = null;
      }
      result.complete(token);
    } catch (Exception e) {
      // A supplier in another JVM language can throw a checked exception.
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
