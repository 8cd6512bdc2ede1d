package io.epochsync.server.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.cluster.api.Caller;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.protocol.Identifiers;
import io.epochsync.server.config.NodeConfig;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Verifies bearer tokens and caches the results. It never blocks. Thread-safe. */
public final class Authenticator implements AutoCloseable {
  private static final String SCHEME = "Bearer ";

  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  /**
   * The cache is bounded by size, so that long tokens cannot make it larger than this per entry.
   */
  private static final int TYPICAL_TOKEN_LENGTH = 512;

  private final NodeConfig.Auth config;
  private final RoleMapping roles;
  private final VerificationKeys keys;
  private final Cache<String, Principal> principals;

  public Authenticator(NodeConfig.Auth config) {
    this.config = config;
    roles = new RoleMapping(config);
    keys =
        config.jwksUrl() != null
            ? new JwksKeys(config.jwksUrl(), Duration.ofSeconds(config.jwksRefreshSeconds()))
            : createSecretKeys(SharedSecret.read(Objects.requireNonNull(config.secretFile())));
    principals =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight((long) config.cachedTokenCount() * TYPICAL_TOKEN_LENGTH)
            .weigher(
                (String token, Principal principal) ->
                    Math.max(token.length(), TYPICAL_TOKEN_LENGTH))
            .build();
  }

  /**
   * Returns the principal of an {@code Authorization} header, or throws {@link ApiException}. The
   * caller checks its expiry.
   */
  public Principal authenticate(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw createRefusal("the Authorization header must be 'Bearer TOKEN'");
    }
    Principal principal = principals.getIfPresent(header);
    if (principal == null || principal.keySetVersion() != keys.getVersion()) {
      principal = verifyToken(header.substring(SCHEME.length()).strip());
      principals.put(header, principal);
    }
    return principal;
  }

  /** Loads the classes that verify and parse a token, with a key that no authenticator accepts. */
  public static void warmUp() throws ParseException, JOSEException {
    SharedSecret secret = SharedSecret.createRandom();
    SignedJWT token = SignedJWT.parse(secret.createDeviceToken("user", "device", Instant.EPOCH));
    token.verify(new MACVerifier(secret.getKey()));
    token.getJWTClaimsSet();
  }

  /** Returns why no token can be verified, or null. */
  public @Nullable String findMissingKeyReason() {
    return keys.findMissingKeyReason();
  }

  @Override
  public void close() {
    keys.close();
  }

  public static ApiException createExpiryRefusal() {
    return createRefusal("the token has expired");
  }

  static ApiException createRefusal(String detail) {
    return new ApiException(ErrorCode.UNAUTHENTICATED, detail);
  }

  private static VerificationKeys createSecretKeys(SharedSecret secret) {
    try {
      JWSVerifier verifier = new MACVerifier(secret.getKey());
      return token ->
          token.getHeader().getAlgorithm().equals(JWSAlgorithm.HS256) && token.verify(verifier);
    } catch (JOSEException error) {
      throw new IllegalStateException("the shared secret is not an HS256 key", error);
    }
  }

  private Principal verifyToken(String text) {
    // Read before verifying, so that a key withdrawn in between invalidates the cached result.
    long keySetVersion = keys.getVersion();
    try {
      SignedJWT token = SignedJWT.parse(text);
      if (token.getHeader().getCriticalParams() != null || !keys.verifySignature(token)) {
        throw createRefusal("the token's signature or algorithm is not valid");
      }
      return readClaims(token, keySetVersion);
    } catch (ApiException error) {
      throw error;
    } catch (ParseException | JOSEException | RuntimeException error) {
      // Nimbus reports some malformed headers with unchecked exceptions.
      throw createRefusal("the token is not a signed JWT with well-formed claims");
    }
  }

  private Principal readClaims(SignedJWT token, long keySetVersion) throws ParseException {
    JWTClaimsSet claims = token.getJWTClaimsSet();
    Map<String, Object> payload = token.getPayload().toJSONObject();

    if (config.issuer() != null && !config.issuer().equals(claims.getIssuer())) {
      throw createRefusal("the token's iss must be " + config.issuer());
    }
    if (claims.getExpirationTime() == null) {
      throw createRefusal("the token has no exp");
    }
    if (claims.getNotBeforeTime() != null
        && readTimeMillis(payload, "nbf") > Instant.now().plus(MAX_CLOCK_SKEW).toEpochMilli()) {
      throw createRefusal("the token's nbf is in the future");
    }
    String user = readIdentity(claims, config.userClaim());
    String device = readDevice(claims);
    Set<Permission> permissions =
        device.isEmpty() ? EnumSet.noneOf(Permission.class) : EnumSet.of(Permission.DEVICE);
    Set<String> reviewTeams = new TreeSet<>();
    // An identity provider can copy an administrator's scopes into the token of their tablet.
    for (String scope : device.isEmpty() ? roles.readScopes(claims) : List.<String>of()) {
      EnumSet.allOf(Permission.class).stream()
          .filter(permission -> permission.isGrantedByScope(scope))
          .forEach(permissions::add);
      if (Permission.REVIEW.isGrantedByScope(scope)) {
        reviewTeams.add(parseReviewTeam(scope));
      }
    }
    Caller caller =
        new Caller(
            user, device, permissions.contains(Permission.WRITE), readTimeMillis(payload, "exp"));
    return new Principal(
        caller,
        Collections.unmodifiableSet(permissions),
        List.copyOf(reviewTeams),
        device.isEmpty() ? DeviceRoles.NONE : readDeviceRoles(claims),
        keySetVersion);
  }

  private DeviceRoles readDeviceRoles(JWTClaimsSet claims) {
    String claim = config.deviceRoleClaim();
    return claim == null
        ? DeviceRoles.NONE
        : DeviceRoles.of(claim, RoleMapping.findRoles(claims, claim));
  }

  /** Saturates, unlike {@link JWTClaimsSet}, whose conversion to milliseconds overflows. */
  private static long readTimeMillis(Map<String, Object> payload, String name)
      throws ParseException {
    return Math.max(0, (long) (JSONObjectUtils.getDouble(payload, name) * 1000));
  }

  /** Returns the device, or the empty string for an administrator's token. */
  private String readDevice(JWTClaimsSet claims) throws ParseException {
    // A provider can add the device claim on an administrator's managed computer too.
    if (claims.getClaim(config.deviceClaim()) != null
        && !Collections.disjoint(claims.getAudience(), config.audience())) {
      return readIdentity(claims, config.deviceClaim());
    }
    if (Collections.disjoint(claims.getAudience(), config.adminAudience())) {
      throw createRefusal(
          "the token's aud must be one of "
              + config.adminAudience()
              + ", or with the claim "
              + config.deviceClaim()
              + " one of "
              + config.audience());
    }
    return "";
  }

  private static String readIdentity(JWTClaimsSet claims, String name) throws ParseException {
    String value = claims.getStringClaim(name);
    if (value == null || !Identifiers.isValidIdentity(value)) {
      throw createRefusal("the token's " + name + " must match " + Identifiers.IDENTITY_PATTERN);
    }
    return value;
  }

  private static String parseReviewTeam(String scope) {
    if (!Permission.isKnownScope(scope)) {
      throw createRefusal("the token's team in a review scope must match " + Identifiers.PATTERN);
    }
    return scope.substring(Permission.REVIEW_PREFIX.length());
  }
}
