package io.epochsync.server.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.epochsync.server.config.ConfigException;
import io.epochsync.server.config.NodeConfig;
import io.epochsync.server.config.SecretFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** The HS256 key of a development or test cluster, which signs its tokens. Thread-safe. */
public final class SharedSecret {
  private static final int KEY_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKey key;

  private SharedSecret(byte[] bytes) {
    key = new SecretKeySpec(bytes, "HmacSHA256");
  }

  /** Reads the hexadecimal key in {@code file}. */
  public static SharedSecret read(Path file) {
    byte[] bytes;
    try {
      bytes = HexFormat.of().parseHex(Files.readString(file).strip());
    } catch (IOException error) {
      throw new ConfigException(
          "cannot read the secret file " + file + ": " + error.getClass().getSimpleName(), error);
    } catch (IllegalArgumentException error) {
      throw new ConfigException("secret file " + file + " is not hexadecimal text", error);
    }
    if (bytes.length < KEY_BYTES) {
      throw new ConfigException(
          "secret file "
              + file
              + " holds "
              + bytes.length
              + " bytes, expected at least "
              + KEY_BYTES);
    }
    return new SharedSecret(bytes);
  }

  /** Reads {@code file}, after writing a random key to it if it does not exist. */
  public static SharedSecret readOrCreate(Path file) throws IOException {
    if (!Files.exists(file)) {
      SecretFiles.write(file, HexFormat.of().formatHex(createRandom().key.getEncoded()) + "\n");
    }
    return read(file);
  }

  static SharedSecret createRandom() {
    byte[] bytes = new byte[KEY_BYTES];
    RANDOM.nextBytes(bytes);
    return new SharedSecret(bytes);
  }

  public SecretKey getKey() {
    return key;
  }

  public String createDeviceToken(String user, String device, Instant expiresAt) {
    return createDeviceToken(user, device, List.of(), expiresAt);
  }

  public String createDeviceToken(
      String user, String device, List<String> roles, Instant expiresAt) {
    return signToken(
        user,
        new JWTClaimsSet.Builder()
            .claim("device", device)
            .claim(NodeConfig.Auth.DEFAULT_DEVICE_ROLE_CLAIM, roles.isEmpty() ? null : roles),
        expiresAt);
  }

  /** Returns a token whose {@code scope} is a list of scopes separated by spaces. */
  public String createAdminToken(String user, String scope, Instant expiresAt) {
    return signToken(user, new JWTClaimsSet.Builder().claim("scope", scope), expiresAt);
  }

  private String signToken(String user, JWTClaimsSet.Builder builder, Instant expiresAt) {
    JWTClaimsSet claims =
        builder
            .audience("epochsync")
            .subject(user)
            .claim("exp", expiresAt.getEpochSecond())
            .build();
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    try {
      token.sign(new MACSigner(key));
    } catch (JOSEException error) {
      throw new IllegalStateException("HS256 signing failed", error);
    }
    return token.serialize();
  }
}
