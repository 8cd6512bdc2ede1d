package io.epochsync.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.server.TestConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Tokens with the claims of Entra ID, under the settings that {@code docs/operations/identity.md}
 * shows.
 */
class EntraTokenTest {
  private static final Pattern SETTINGS =
      Pattern.compile("## Entra ID.*?```yaml(.*?)```", Pattern.DOTALL);

  private final Path directory;
  private final Map<String, Object> settings;

  EntraTokenTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    String yaml =
        SETTINGS
            .matcher(Files.readString(Path.of("../docs/operations/identity.md")))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);
    settings = new YAMLMapper().readerForMapOf(Object.class).at("/auth").readValue(yaml);
    settings.remove("jwksUrl");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      # aud               | user                   | deviceid | roles                     | permissions    | review teams
      api://sync-tablets  | _Ab3                   | d-1      | Sync.Admin                | [DEVICE]       | []
      api://sync-tablets  | o'brien+rn@example.org | d-1      | Other                     | [DEVICE]       | []
      api://sync-admin    | -Ab3                   | laptop   | Sync.Roster               | [ACCESS]       | []
      api://sync-admin    | _Ab3                   |          | Sync.Roster,Review.north  | [ACCESS, REVIEW] | [north]
      api://sync-admin    | _Ab3                   |          | admin,Sync.Administrators | []             | []
      """)
  void onlyMappedRolesOfTheAdminAudienceGrantScopes(
      String audience,
      String user,
      @Nullable String device,
      String roles,
      String permissions,
      String reviewTeams)
      throws Exception {
    Principal principal = authenticateToken(audience, user, device, roles);

    assertThat(principal.caller().user()).isEqualTo(user);
    assertThat(principal.permissions()).hasToString(permissions);
    assertThat(principal.reviewTeams()).hasToString(reviewTeams);
  }

  @Test
  void tabletAudienceNeedsADevice() {
    assertThatThrownBy(() -> authenticateToken("api://sync-tablets", "nurse", null, "Sync.Admin"))
        .hasMessageContaining("with the claim deviceid");
  }

  @ParameterizedTest
  @CsvSource({"Sync.Admin, administrator", "Sync.*, admin:*", "Review, review:*"})
  void refusesARoleWithAnUnknownScope(String role, String scope) {
    settings.put("roles", Map.of(role, List.of(scope)));

    assertThatThrownBy(() -> authenticateToken("api://sync-admin", "nurse", null, role))
        .hasMessageContaining("auth.roles." + role + " has '" + scope + "'");
  }

  private Principal authenticateToken(
      String audience, String user, @Nullable String device, String roles) throws Exception {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder()
                .claim("iss", settings.get("issuer"))
                .audience(audience)
                .subject("pairwise")
                .claim("oid", user)
                .claim("deviceid", device)
                .claim("roles", List.of(roles.split(",", -1)))
                .claim("scp", "admin Sync.Admin")
                .claim("scope", "admin")
                .claim("exp", Instant.now().getEpochSecond() + 600)
                .build());
    token.sign(new MACSigner(TestConfig.getSecret(directory).getKey()));
    try (Authenticator authenticator =
        new Authenticator(TestConfig.load(directory, Map.of("auth", settings)).auth())) {
      return authenticator.authenticate("Bearer " + token.serialize());
    }
  }
}
