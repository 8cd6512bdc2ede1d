package io.epochsync.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.core.testing.Conditions;
import io.epochsync.protocol.ApiException;
import io.epochsync.protocol.ErrorCode;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.config.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Verification against a JWKS. {@code AuthorizationTest} covers the claims and the shared secret.
 */
class AuthenticatorTest {
  private static final String ISSUER = "https://issuer.example";

  private final RSAKey rsaKey;
  private final ECKey ecKey;
  private final Path keyFile;

  AuthenticatorTest(@TempDir Path directory) throws Exception {
    rsaKey = new RSAKeyGenerator(2048).keyID("rsa").generate();
    ecKey = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
    keyFile = directory.resolve("jwks.json");
  }

  @Test
  void acceptsEachAlgorithmAndNoAlteredPayload() throws Exception {
    KeyPair edwards = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    byte[] encoded = edwards.getPublic().getEncoded();
    JWK edwardsKey =
        new OctetKeyPair.Builder(
                Curve.Ed25519,
                Base64URL.encode(Arrays.copyOfRange(encoded, encoded.length - 32, encoded.length)))
            .keyID("ed")
            .build();
    byte[] signingInput =
        new SignedJWT(createHeader(JWSAlgorithm.EdDSA, "ed").build(), createClaims(ISSUER))
            .getSigningInput();
    Signature signature = Signature.getInstance("Ed25519");
    signature.initSign(edwards.getPrivate());
    signature.update(signingInput);
    String edwardsToken =
        "Bearer "
            + new String(signingInput, StandardCharsets.US_ASCII)
            + "."
            + Base64URL.encode(signature.sign());
    Base64URL alteredPayload =
        new JWTClaimsSet.Builder(createClaims(ISSUER))
            .claim("scope", "admin")
            .build()
            .toPayload()
            .toBase64URL();
    try (Authenticator authenticator = createAuthenticator(300, rsaKey, ecKey, edwardsKey)) {
      for (String token : List.of(signWithRsa(), signWithEc(), edwardsToken)) {
        assertThat(authenticator.authenticate(token).permissions())
            .containsExactly(Permission.DEVICE);
        assertThat(
                findRefusal(
                    authenticator, token.replaceFirst("\\..*\\.", "." + alteredPayload + ".")))
            .isEqualTo(ErrorCode.UNAUTHENTICATED);
      }
    }
  }

  @Test
  void tokenWithADeviceHasNoAdministratorRights() throws Exception {
    SignedJWT token =
        new SignedJWT(
            createHeader(JWSAlgorithm.RS256, "rsa").build(),
            new JWTClaimsSet.Builder(createClaims(ISSUER))
                .claim("scope", "admin admin:write")
                .build());
    token.sign(new RSASSASigner(rsaKey));
    try (Authenticator authenticator = createAuthenticator(300, rsaKey)) {
      Principal principal = authenticator.authenticate("Bearer " + token.serialize());
      assertThat(principal.permissions()).containsExactly(Permission.DEVICE);
      assertThat(principal.caller().isAdministrator()).isFalse();
    }
  }

  @Test
  void tokenCannotChooseItsAlgorithmKeyOrIssuer() throws Exception {
    ECKey foreignKey = new ECKeyGenerator(Curve.P_256).generate();
    Map<String, String> tokens =
        Map.of(
            "no signature", "Bearer " + new PlainJWT(createClaims(ISSUER)).serialize(),
            "the public key as an HMAC secret",
                signToken(
                    createHeader(JWSAlgorithm.HS256, "rsa"),
                    new MACSigner(rsaKey.toPublicKey().getEncoded()),
                    ISSUER),
            "another algorithm of the same key",
                signToken(
                    createHeader(JWSAlgorithm.PS256, "rsa"), new RSASSASigner(rsaKey), ISSUER),
            "the ID of another key",
                signToken(createHeader(JWSAlgorithm.ES256, "rsa"), new ECDSASigner(ecKey), ISSUER),
            "an embedded key",
                signToken(
                    createHeader(JWSAlgorithm.ES256, "ec").jwk(foreignKey.toPublicJWK()),
                    new ECDSASigner(foreignKey),
                    ISSUER),
            "a signature of zeros",
                signWithEc().replaceFirst("[^.]*$", Base64URL.encode(new byte[64]).toString()),
            "a critical extension",
                signToken(
                    createHeader(JWSAlgorithm.ES256, "ec")
                        .customParam("x", 1)
                        .criticalParams(Set.of("x")),
                    new ECDSASigner(ecKey),
                    ISSUER),
            "another issuer",
                signToken(
                    createHeader(JWSAlgorithm.ES256, "ec"),
                    new ECDSASigner(ecKey),
                    "https://other.example"));
    try (Authenticator authenticator = createAuthenticator(300, rsaKey, ecKey)) {
      tokens.forEach(
          (description, token) ->
              assertThat(findRefusal(authenticator, token))
                  .as(description)
                  .isEqualTo(ErrorCode.UNAUTHENTICATED));
    }
  }

  @Test
  void fetchesANewKeyWhenATokenNamesIt() throws Exception {
    try (Authenticator authenticator = createAuthenticator(300, rsaKey)) {
      publishKeys(rsaKey, ecKey);
      String token = signWithEc();
      Conditions.waitUntil(
          "the key is fetched", () -> findRefusal(authenticator, token) != ErrorCode.UNAVAILABLE);
      assertThat(findRefusal(authenticator, token)).isNull();
    }
  }

  @Test
  void withdrawnKeyInvalidatesItsCachedTokens() throws Exception {
    try (Authenticator authenticator = createAuthenticator(1, rsaKey, ecKey)) {
      String token = signWithRsa();
      assertThat(findRefusal(authenticator, token)).isNull();
      publishKeys(ecKey);
      Conditions.waitUntil(
          "the token is refused",
          () -> findRefusal(authenticator, token) == ErrorCode.UNAUTHENTICATED);
      assertThat(findRefusal(authenticator, signWithEc())).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'kty':'EC','crv':'BP-256','use':'enc','x':'AQAB','y':'AQAB'}",
        "{'kty':'OKP','crv':'Ed25519','x':'AQAB'}",
        "{'kty':'RSA'}",
        "null",
        "7"
      })
  void unusableKeyIsIgnoredAndKeepsNoWithdrawnKeyValid(String unusableKey) throws Exception {
    try (Authenticator authenticator = createAuthenticator(300, rsaKey)) {
      Files.writeString(
          keyFile,
          "{'keys':[%s,%s]}".formatted(unusableKey, ecKey.toPublicJWK()).replace('\'', '"'));
      String token = signWithEc();
      Conditions.waitUntil(
          "the keys are fetched", () -> findRefusal(authenticator, token) != ErrorCode.UNAVAILABLE);
      assertThat(findRefusal(authenticator, token)).isNull();
      assertThat(findRefusal(authenticator, signWithRsa())).isNotNull();
    }
  }

  @Test
  void timeClaimsDoNotOverflow() throws Exception {
    try (Authenticator authenticator = createAuthenticator(300, rsaKey)) {
      assertThat(findRefusal(authenticator, signWithClaim("nbf", Long.MAX_VALUE)))
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
      assertThat(authenticator.authenticate(signWithClaim("exp", Long.MIN_VALUE / 999)).isExpired())
          .isTrue();
      assertThat(authenticator.authenticate(signWithClaim("exp", Long.MAX_VALUE)).isExpired())
          .isFalse();
    }
  }

  @Test
  void keepsItsKeysAfterAFailedFetch() throws Exception {
    try (Authenticator authenticator = createAuthenticator(300, rsaKey)) {
      Files.delete(keyFile);
      String token = signWithEc();
      Conditions.waitUntil(
          "the fetch has failed",
          () ->
              catchThrowable(() -> authenticator.authenticate(token))
                  .getMessage()
                  .contains("has failed"));
      assertThat(findRefusal(authenticator, token)).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(findRefusal(authenticator, signWithRsa())).isNull();

      publishKeys(rsaKey);
      Conditions.waitUntil(
          "a fetch has refuted the kid",
          () -> findRefusal(authenticator, token) == ErrorCode.UNAUTHENTICATED);
    }
  }

  private String signWithClaim(String name, long value) throws Exception {
    Map<String, Object> claims = createClaims(ISSUER).toJSONObject();
    claims.put(name, value);
    JWSObject token =
        new JWSObject(createHeader(JWSAlgorithm.RS256, "rsa").build(), new Payload(claims));
    token.sign(new RSASSASigner(rsaKey));
    return "Bearer " + token.serialize();
  }

  private Authenticator createAuthenticator(int refreshSeconds, JWK... keys) throws IOException {
    publishKeys(keys);
    return new Authenticator(
        new NodeConfig.Auth(
            null,
            keyFile.toUri(),
            ISSUER,
            List.of("epochsync"),
            List.of(),
            "sub",
            "device",
            "scope",
            null,
            Map.of(),
            refreshSeconds,
            100));
  }

  private void publishKeys(JWK... keys) throws IOException {
    SecretFiles.write(keyFile, new JWKSet(List.of(keys)).toString(true));
  }

  private String signWithRsa() throws Exception {
    return signToken(createHeader(JWSAlgorithm.RS256, "rsa"), new RSASSASigner(rsaKey), ISSUER);
  }

  private String signWithEc() throws Exception {
    return signToken(createHeader(JWSAlgorithm.ES256, "ec"), new ECDSASigner(ecKey), ISSUER);
  }

  private static JWSHeader.Builder createHeader(JWSAlgorithm algorithm, String keyId) {
    return new JWSHeader.Builder(algorithm).keyID(keyId);
  }

  private static String signToken(JWSHeader.Builder header, JWSSigner signer, String issuer)
      throws Exception {
    SignedJWT token = new SignedJWT(header.build(), createClaims(issuer));
    token.sign(signer);
    return "Bearer " + token.serialize();
  }

  private static JWTClaimsSet createClaims(String issuer) {
    return new JWTClaimsSet.Builder()
        .issuer(issuer)
        .audience("epochsync")
        .subject("nurse")
        .claim("device", "tablet")
        .claim("exp", Instant.now().getEpochSecond() + 600)
        .build();
  }

  private static @Nullable ErrorCode findRefusal(Authenticator authenticator, String header) {
    try {
      authenticator.authenticate(header);
      return null;
    } catch (ApiException error) {
      return error.getCode();
    }
  }
}
