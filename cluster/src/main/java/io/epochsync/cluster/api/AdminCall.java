package io.epochsync.cluster.api;

import io.epochsync.consensus.runtime.EventLoop;
import io.epochsync.core.model.Hashes;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Tag;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity and lifetime of an administrator's call that changes something.
 *
 * @param key the idempotency key, which is scoped to {@code actor}, or null
 * @param fingerprint a hash of the request
 * @param expiresAtMillis the time on this node's wall clock from which the call must not start
 * @param isAbandoned whether the caller may have stopped waiting, or its token has expired. Any
 *     thread may call it.
 * @param isRemoval whether the call revokes, suspends or purges
 */
public record AdminCall(
    String actor,
    @Nullable String key,
    long fingerprint,
    long expiresAtMillis,
    BooleanSupplier isAbandoned,
    boolean isRemoval) {
  public static final long NO_EXPIRY = Long.MAX_VALUE;
  public static final long MAX_KEY_RETENTION_MILLIS = Duration.ofDays(1).toMillis();

  /** Covers the retries inside the cluster. */
  private static final long KEYLESS_RETENTION_MILLIS = 30_000;

  private static final long MIN_KEY_RETENTION_MILLIS = Duration.ofMinutes(15).toMillis();

  /** The share of a partition's idempotency keys up to which a call may add one. */
  public enum KeyShare {
    /** A batch has thousands of parts, which must leave space for single calls. */
    @Tag(0)
    PART(4),
    @Tag(1)
    CALL(6),
    @Tag(2)
    REMOVAL_PART(7),
    @Tag(3)
    REMOVAL(8);

    private final int eighths;

    KeyShare(int eighths) {
      this.eighths = eighths;
    }

    public long getLimit(long totalCount) {
      return totalCount * eighths / 8;
    }
  }

  public AdminCall(
      String actor,
      @Nullable String key,
      long fingerprint,
      long expiresAtMillis,
      BooleanSupplier isAbandoned) {
    this(actor, key, fingerprint, expiresAtMillis, isAbandoned, false);
  }

  /** Returns a call without a key or an expiry time. */
  public static AdminCall of(String actor) {
    return new AdminCall(actor, null, 0, NO_EXPIRY, () -> false);
  }

  /** Returns the call for the element at {@code index} of a batch or an import. */
  public AdminCall createPart(int index) {
    // No caller's key contains a slash.
    return key == null
        ? this
        : new AdminCall(actor, key + "/" + index, fingerprint, expiresAtMillis, isAbandoned);
  }

  /** Returns the call whose key stores this one's result before its effect. */
  public AdminCall createPrediction() {
    // No caller's key contains a space.
    return key == null
        ? this
        : new AdminCall(actor, key + " prediction", fingerprint, expiresAtMillis, isAbandoned);
  }

  public AdminCall markRemoval() {
    return new AdminCall(actor, key, fingerprint, expiresAtMillis, isAbandoned, true);
  }

  public KeyShare getKeyShare() {
    if (key != null && key.contains("/")) {
      return isRemoval ? KeyShare.REMOVAL_PART : KeyShare.PART;
    }
    return isRemoval ? KeyShare.REMOVAL : KeyShare.CALL;
  }

  /** Returns a hash of the actor and the key, or a random number if there is no key. */
  public long createId(Hashes hashes, EventLoop loop) {
    return key == null
        ? loop.getRandom().nextLong()
        : hashes.hashPair(hashes.hashText(actor), hashes.hashText(key));
  }

  /** Returns for how long a repeat must get the original result. */
  public long getRetentionMillis(long nowMillis) {
    if (key == null) {
      return KEYLESS_RETENTION_MILLIS;
    }
    long remainingMillis = expiresAtMillis == NO_EXPIRY ? 0 : expiresAtMillis - nowMillis;
    return Math.clamp(
        remainingMillis + MIN_KEY_RETENTION_MILLIS,
        MIN_KEY_RETENTION_MILLIS,
        MAX_KEY_RETENTION_MILLIS);
  }

  /**
   * Returns the time until the call expires.
   *
   * @throws ApiException if it has expired or is abandoned. Earlier steps may have taken effect.
   */
  public long requireRemainingMillis(long nowMillis) {
    if (nowMillis >= expiresAtMillis) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "Request-Expires passed before the call finished");
    }
    requireNotAbandoned();
    return expiresAtMillis - nowMillis;
  }

  public void requireNotAbandoned() {
    if (isAbandoned.getAsBoolean()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "the node was paused, the connection closed or the token expired since the request was sent; repeat it if it is still current");
    }
  }

  /** Throws {@link ApiException} unless the first request with the key equals this one. */
  public void requireFingerprint(long firstFingerprint) {
    if (firstFingerprint != fingerprint) {
      throw new ApiException(
          ErrorCode.KEY_REUSED,
          "Idempotency-Key " + key + " was used with another method, path or body");
    }
  }
}
