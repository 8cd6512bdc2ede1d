package io.epochsync.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys at a JWKS URL. A thread of its own fetches them periodically, while there are none, and
 * when a token names an unknown key. After a failed fetch, the previous keys stay in use.
 */
final class JwksKeys implements VerificationKeys {
  private static final Logger LOGGER = LoggerFactory.getLogger(JwksKeys.class);
  private static final int FETCH_TIMEOUT_MILLIS = 5000;
  private static final int MAX_DOCUMENT_BYTES = 1 << 20;

  /** Limits the fetches that tokens with unknown key IDs can cause. */
  private static final Duration MIN_FETCH_INTERVAL = Duration.ofSeconds(5);

  private final URI url;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("jwks").daemon().factory());
  private final AtomicBoolean isFetchRequested = new AtomicBoolean();
  private volatile KeySet keySet = new KeySet(List.of(), 0);
  private volatile long nextRequestedFetchNanos = System.nanoTime();

  private volatile String lastFailure = "";
  private volatile boolean hasLastFetchFailed;

  private record KeySet(List<SignatureKey> keys, long version) {}

  JwksKeys(URI url, Duration refreshInterval) {
    this.url = url;
    fetchKeys();
    var _ =
        executor.scheduleWithFixedDelay(
            this::fetchKeys,
            refreshInterval.toMillis(),
            refreshInterval.toMillis(),
            TimeUnit.MILLISECONDS);
    var _ = executor.scheduleWithFixedDelay(this::fetchMissingKeys, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public @Nullable String findMissingKeyReason() {
    return keySet.keys().isEmpty()
        ? "the node has no signing key from auth.jwksUrl: " + lastFailure
        : null;
  }

  @Override
  public boolean verifySignature(SignedJWT token) throws JOSEException {
    // Read before the keys, so that a fetch that completes in between cannot cause a 401.
    boolean wasFetchRequested = isFetchRequested.get();
    boolean hasFetchFailed = hasLastFetchFailed;
    List<SignatureKey> keys = keySet.keys();
    @Nullable String keyId = token.getHeader().getKeyID();
    boolean isKeyKnown = false;
    for (SignatureKey key : keys) {
      if (keyId == null || keyId.equals(key.source().getKeyID())) {
        isKeyKnown = true;
        if (key.algorithm().equals(token.getHeader().getAlgorithm())
            && key.verifier().verifySignature(token)) {
          return true;
        }
      }
    }
    if (isKeyKnown) {
      return false;
    }
    if (wasFetchRequested || requestFetch() || keys.isEmpty()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "the token's kid is not known yet; the signing keys are being fetched");
    }
    if (hasFetchFailed) {
      // The provider may have published the key, and a new token would have the same kid.
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "the token's kid is not known, and the last fetch of the signing keys has failed");
    }
    throw Authenticator.createRefusal("the token's kid is not a known signing key");
  }

  @Override
  public long getVersion() {
    return keySet.version();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Starts a fetch unless a requested one ended recently. Returns whether one is under way. */
  private boolean requestFetch() {
    if (System.nanoTime() - nextRequestedFetchNanos < 0) {
      return false;
    }
    if (isFetchRequested.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            fetchKeys();
            nextRequestedFetchNanos = System.nanoTime() + MIN_FETCH_INTERVAL.toNanos();
            isFetchRequested.set(false);
          });
    }
    return true;
  }

  private void fetchMissingKeys() {
    if (keySet.keys().isEmpty()) {
      requestFetch();
    }
  }

  /** Ignores each key that is malformed or unsupported, as section 5 of RFC 7517 requires. */
  private List<SignatureKey> parseKeys(String document) throws ParseException {
    List<Object> elements = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(document), "keys");
    if (elements == null) {
      throw new ParseException("the document has no member keys", 0);
    }
    List<SignatureKey> keys = new ArrayList<>();
    for (int index = 0; index < elements.size(); index++) {
      try {
        SignatureKey key =
            SignatureKey.create(
                JWK.parse(
                    JSONObjectUtils.getJSONObject(
                        Collections.singletonMap("key", elements.get(index)), "key")));
        if (key != null) {
          keys.add(key);
        }
      } catch (ParseException | JOSEException | GeneralSecurityException | RuntimeException error) {
        LOGGER.warn("ignoring keys[{}] of the JWKS at {}: {}", index, url, error.toString());
      }
    }
    return keys;
  }

  /**
   * The retriever's timeouts apply to each read, so they never end a slow response. The interrupt
   * of a virtual thread closes its socket.
   */
  private String fetchDocument() throws IOException {
    FutureTask<String> fetch =
        new FutureTask<>(
            () ->
                new DefaultResourceRetriever(
                        FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_DOCUMENT_BYTES)
                    .retrieveResource(url.toURL())
                    .getContent());
    Thread.ofVirtual().name("jwks-fetch").start(fetch);
    try {
      return fetch.get(2 * FETCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException error) {
      throw error.getCause() instanceof IOException cause ? cause : new IOException(error);
    } catch (TimeoutException _) {
      throw new SocketTimeoutException("no response within " + 2 * FETCH_TIMEOUT_MILLIS + " ms");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    } finally {
      fetch.cancel(true);
    }
  }

  private void fetchKeys() {
    try {
      List<SignatureKey> keys = parseKeys(fetchDocument());
      List<JWK> sources = keys.stream().map(SignatureKey::source).toList();
      KeySet previous = keySet;
      boolean isKeyWithdrawn =
          previous.keys().stream().anyMatch(key -> !sources.contains(key.source()));
      keySet = new KeySet(List.copyOf(keys), previous.version() + (isKeyWithdrawn ? 1 : 0));
      hasLastFetchFailed = false;
      if (keys.isEmpty()) {
        lastFailure = "the JWKS has no RS256, ES256 or EdDSA key";
        LOGGER.error("JWKS at {} has no RS256, ES256 or EdDSA signing key", url);
      } else if (isKeyWithdrawn || keys.size() != previous.keys().size()) {
        LOGGER.info("JWKS at {} has {} signing keys", url, keys.size());
      }
    } catch (IOException | ParseException | RuntimeException error) {
      hasLastFetchFailed = true;
      lastFailure = "the fetch failed with " + error.getClass().getSimpleName();
      LOGGER.warn(
          "cannot fetch the JWKS at {}, so {} earlier keys stay in use: {}",
          url,
          keySet.keys().size(),
          error.toString());
    }
  }
}
