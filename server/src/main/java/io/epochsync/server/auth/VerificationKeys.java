package io.epochsync.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.protocol.ApiException;
import org.jspecify.annotations.Nullable;

/** The keys that may sign tokens. Each key has exactly one algorithm. Thread-safe. */
interface VerificationKeys extends AutoCloseable {
  /** Returns whether a key has signed {@code token}, or throws {@link ApiException}. */
  boolean verifySignature(SignedJWT token) throws JOSEException;

  /** Returns a number that changes whenever a key is withdrawn. */
  default long getVersion() {
    return 0;
  }

  /** Returns why there is no key, or null if there is one. */
  default @Nullable String findMissingKeyReason() {
    return null;
  }

  @Override
  default void close() {}
}
