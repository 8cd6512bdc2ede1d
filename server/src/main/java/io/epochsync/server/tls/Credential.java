package io.epochsync.server.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/** A certificate chain and the private key of its first certificate. */
record Credential(List<X509Certificate> chain, PrivateKey key) {
  /** Reads both files and checks that they match, which they do not in the middle of a renewal. */
  static Credential read(Path certificateFile, Path keyFile)
      throws IOException, GeneralSecurityException {
    Credential credential =
        new Credential(
            PemFiles.readCertificates(certificateFile), PemFiles.readPrivateKey(keyFile));
    if (!credential.isKeyMatching()) {
      throw new InvalidKeyException(
          keyFile + " is not the key of the first certificate in " + certificateFile);
    }
    return credential;
  }

  Instant getExpiry() {
    return chain.getFirst().getNotAfter().toInstant();
  }

  private boolean isKeyMatching() throws GeneralSecurityException {
    if (!key.getAlgorithm().equals(chain.getFirst().getPublicKey().getAlgorithm())) {
      return false;
    }
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
    signature.initSign(key);
    byte[] signedBytes = signature.sign();
    signature.initVerify(chain.getFirst().getPublicKey());
    return signature.verify(signedBytes);
  }
}
