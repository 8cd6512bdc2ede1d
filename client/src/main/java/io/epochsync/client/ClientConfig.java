package io.epochsync.client;

import io.epochsync.client.query.IndexDefinition;
import io.epochsync.client.routing.Backoff;
import io.epochsync.client.store.Identity;
import io.epochsync.client.wire.ResponseDecoder;
import io.epochsync.protocol.Identifiers;
import io.epochsync.protocol.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a client.
 *
 * @param baseUrls nodes of the cluster; the client learns of the others from them
 * @param tokenSupplier gives a current token; it is called before each request and may block. If it
 *     throws or takes over 10 s, the request uses the last token
 * @param maxOfflineDuration how long a team's patients stay visible without a sync
 * @param requestTimeout how long a request may make no progress before it is repeated elsewhere
 * @param teamRefreshInterval how often a following client looks for new teams and leaders
 * @param maxPageBytes the target size of a page, which is one transaction
 * @param user the user who must own the store, or null to take the user from the first token
 * @param conflictRules the application's conflict policies
 * @param indexes the indexes of {@link SyncClient#query}, which exist only in memory
 * @param referenceCollections the names of the reference data that the client keeps current
 * @param userClaim the server's {@code auth.userClaim}
 * @param deviceClaim the server's {@code auth.deviceClaim}
 */
public record ClientConfig(
    List<String> baseUrls,
    Supplier<String> tokenSupplier,
    Duration maxOfflineDuration,
    Duration requestTimeout,
    Duration teamRefreshInterval,
    int maxPageBytes,
    Backoff.Policy backoff,
    @Nullable String user,
    ConflictRules conflictRules,
    List<IndexDefinition> indexes,
    List<String> referenceCollections,
    String userClaim,
    String deviceClaim) {
  public ClientConfig {
    if (baseUrls.isEmpty()) {
      throw new IllegalArgumentException("baseUrls must contain at least one URL");
    }
    baseUrls = Collections.unmodifiableList(new ArrayList<>(baseUrls));
    referenceCollections = Collections.unmodifiableList(new ArrayList<>(referenceCollections));
    referenceCollections.forEach(name -> Edit.requireIdentifier("referenceCollections", name));
    indexes = IndexDefinition.copyAll(indexes);
    if (user != null && !Identifiers.isValidIdentity(user)) {
      throw new IllegalArgumentException(
          "user \"" + user + "\" does not match " + Identifiers.IDENTITY_PATTERN);
    }
    requirePositive("maxOfflineDuration", maxOfflineDuration);
    requirePositive("requestTimeout", requestTimeout);
    requirePositive("teamRefreshInterval", teamRefreshInterval);
    if (maxPageBytes < Limits.MIN_PAGE_BYTES || maxPageBytes > Limits.MAX_PAGE_BYTES) {
      throw new IllegalArgumentException(
          "maxPageBytes is "
              + maxPageBytes
              + ", expected "
              + Limits.MIN_PAGE_BYTES
              + " to "
              + Limits.MAX_PAGE_BYTES);
    }
  }

  /** Returns the default settings. */
  public static ClientConfig of(List<String> baseUrls, Supplier<String> tokenSupplier) {
    return new ClientConfig(
        baseUrls,
        tokenSupplier,
        Duration.ofDays(7),
        Duration.ofSeconds(20),
        Duration.ofSeconds(30),
        Limits.DEFAULT_PAGE_BYTES,
        Backoff.Policy.DEFAULT,
        null,
        ConflictRules.NONE,
        Collections.emptyList(),
        Collections.emptyList(),
        "sub",
        "device");
  }

  public ClientConfig withMaxOfflineDuration(Duration value) {
    return copyWith(builder -> builder.maxOfflineDuration = value);
  }

  public ClientConfig withTokenClaims(String newUserClaim, String newDeviceClaim) {
    return copyWith(
        builder -> {
          builder.userClaim = newUserClaim;
          builder.deviceClaim = newDeviceClaim;
        });
  }

  public ClientConfig withRequestTimeout(Duration value) {
    return copyWith(builder -> builder.requestTimeout = value);
  }

  public ClientConfig withTeamRefreshInterval(Duration value) {
    return copyWith(builder -> builder.teamRefreshInterval = value);
  }

  public ClientConfig withMaxPageBytes(int value) {
    return copyWith(builder -> builder.maxPageBytes = value);
  }

  public ClientConfig withBackoff(Backoff.Policy value) {
    return copyWith(builder -> builder.backoff = value);
  }

  public ClientConfig withUser(String value) {
    return copyWith(builder -> builder.user = value);
  }

  public ClientConfig withConflictRules(ConflictRules value) {
    return copyWith(builder -> builder.conflictRules = value);
  }

  /**
   * Adds an index of the records whose ID starts with {@code recordPrefix}, ordered by {@code
   * fields}.
   */
  public ClientConfig withIndex(String name, String recordPrefix, String... fields) {
    return copyWith(
        builder ->
            builder.indexes.add(new IndexDefinition(name, recordPrefix, Arrays.asList(fields))));
  }

  public ClientConfig withReferenceCollections(String... names) {
    return copyWith(builder -> builder.referenceCollections = Arrays.asList(names));
  }

  static void requirePositive(String name, Duration value) {
    if (value.toMillis() < 1) {
      throw new IllegalArgumentException(name + " is " + value + ", expected at least 1 ms");
    }
  }

  @Nullable Identity decodeIdentity(String token) {
    return ResponseDecoder.decodeIdentity(token, userClaim, deviceClaim);
  }

  private ClientConfig copyWith(Consumer<Builder> change) {
    Builder builder = new Builder();
    change.accept(builder);
    return new ClientConfig(
        baseUrls,
        tokenSupplier,
        builder.maxOfflineDuration,
        builder.requestTimeout,
        builder.teamRefreshInterval,
        builder.maxPageBytes,
        builder.backoff,
        builder.user,
        builder.conflictRules,
        builder.indexes,
        builder.referenceCollections,
        builder.userClaim,
        builder.deviceClaim);
  }

  /** A mutable copy of the optional settings. */
  private final class Builder {
    Duration maxOfflineDuration = ClientConfig.this.maxOfflineDuration;
    Duration requestTimeout = ClientConfig.this.requestTimeout;
    Duration teamRefreshInterval = ClientConfig.this.teamRefreshInterval;
    int maxPageBytes = ClientConfig.this.maxPageBytes;
    Backoff.Policy backoff = ClientConfig.this.backoff;
    @Nullable String user = ClientConfig.this.user;
    ConflictRules conflictRules = ClientConfig.this.conflictRules;
    final List<IndexDefinition> indexes = new ArrayList<>(ClientConfig.this.indexes);
    List<String> referenceCollections = ClientConfig.this.referenceCollections;
    String userClaim = ClientConfig.this.userClaim;
    String deviceClaim = ClientConfig.this.deviceClaim;
  }
}
