package io.epochsync.cli.bench;

import io.epochsync.bench.load.TokenIssuer;
import io.epochsync.server.auth.SharedSecret;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Signs the tokens of a load with a cluster's shared secret. */
public record SecretTokenIssuer(SharedSecret secret, List<String> deviceRoles)
    implements TokenIssuer {
  private static final Duration TOKEN_VALIDITY = Duration.ofDays(1);

  public SecretTokenIssuer(SharedSecret secret) {
    this(secret, List.of());
  }

  @Override
  public String createDeviceToken(String user, String device) {
    return secret.createDeviceToken(user, device, deviceRoles, Instant.now().plus(TOKEN_VALIDITY));
  }

  @Override
  public String createAdminToken(String user) {
    return secret.createAdminToken(user, "admin", Instant.now().plus(TOKEN_VALIDITY));
  }
}
