package io.epochsync.server.auth;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * One public key of a JWKS. Its type decides its algorithm, so a token's header cannot choose one.
 */
record SignatureKey(JWK source, JWSAlgorithm algorithm, VerificationKeys verifier) {
  private static final int MIN_RSA_BITS = 2048;

  /** The X.509 encoding of an Ed25519 public key, up to the key's 32 bytes (RFC 8410). */
  private static final String ED25519_KEY_PREFIX = "302a300506032b6570032100";

  /** Verifies ES256 and EdDSA about ten times as fast as the JDK. Null selects the JDK. */
  private static final @Nullable Provider PROVIDER = findNativeProvider();

  /** Returns the key, or null if {@code source} is not for RS256, ES256 or EdDSA signatures. */
  static @Nullable SignatureKey create(JWK source) throws JOSEException, GeneralSecurityException {
    SignatureKey key =
        switch (source) {
          case RSAKey rsa when rsa.size() >= MIN_RSA_BITS ->
              create(
                  source, JWSAlgorithm.RS256, new RSASSAVerifier(convertKey(rsa.toRSAPublicKey())));
          case ECKey ec when ec.getCurve().equals(Curve.P_256) ->
              create(source, JWSAlgorithm.ES256, new ECDSAVerifier(ec.toECPublicKey(PROVIDER)));
          case OctetKeyPair pair when pair.getCurve().equals(Curve.Ed25519) -> createEd25519(pair);
          default -> null;
        };
    boolean isForSignatures =
        source.getKeyUse() == null || source.getKeyUse().equals(KeyUse.SIGNATURE);
    return key != null
            && isForSignatures
            && (source.getAlgorithm() == null || source.getAlgorithm().equals(key.algorithm))
        ? key
        : null;
  }

  private static SignatureKey create(JWK source, JWSAlgorithm algorithm, JWSVerifier verifier) {
    verifier.getJCAContext().setProvider(PROVIDER);
    return new SignatureKey(source, algorithm, token -> token.verify(verifier));
  }

  private static RSAPublicKey convertKey(RSAPublicKey key) throws GeneralSecurityException {
    return PROVIDER == null
        ? key
        : (RSAPublicKey) KeyFactory.getInstance("RSA", PROVIDER).translateKey(key);
  }

  private static SignatureKey createEd25519(OctetKeyPair source) throws GeneralSecurityException {
    byte[] encoded =
        HexFormat.of()
            .parseHex(ED25519_KEY_PREFIX + HexFormat.of().formatHex(source.getDecodedX()));
    PublicKey key =
        KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded));
    return new SignatureKey(source, JWSAlgorithm.EdDSA, token -> verifyEd25519(key, token));
  }

  private static boolean verifyEd25519(PublicKey key, SignedJWT token) throws JOSEException {
    try {
      Signature signature =
          PROVIDER == null
              ? Signature.getInstance("Ed25519")
              : Signature.getInstance("Ed25519", PROVIDER);
      signature.initVerify(key);
      signature.update(token.getSigningInput());
      return signature.verify(token.getSignature().decode());
    } catch (GeneralSecurityException error) {
      throw new JOSEException("EdDSA verification failed", error);
    }
  }

  private static @Nullable Provider findNativeProvider() {
    Throwable error = AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError();
    if (error != null) {
      LoggerFactory.getLogger(SignatureKey.class)
          .warn(
              "native crypto provider is unavailable, so token verification is slower: {}",
              error.toString());
      return null;
    }
    return AmazonCorrettoCryptoProvider.INSTANCE;
  }
}
