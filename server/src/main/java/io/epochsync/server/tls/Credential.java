package io.epochsync.server.tls;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.bouncycastle.asn1.x509.KeyPurposeId;

/** A certificate chain and the private key of its first certificate. */
record Credential(List<X509Certificate> chain, PrivateKey key) {
  private static final Map<String, KeyPurposeId> PURPOSES =
      Map.of(
          "serverAuth", KeyPurposeId.id_kp_serverAuth, "clientAuth", KeyPurposeId.id_kp_clientAuth);

  /**
   * Reads both files. They must match, which they do not in the middle of a renewal, and the chain
   * must be valid now for each of {@code usages}.
   */
  static Credential read(Path certificateFile, Path keyFile, String... usages)
      throws IOException, GeneralSecurityException {
    Credential credential =
        new Credential(
            PemFiles.readCertificates(certificateFile), PemFiles.readPrivateKey(keyFile));
    if (!credential.isKeyMatching()) {
      throw new InvalidKeyException(
          keyFile + " is not the key of the first certificate in " + certificateFile);
    }
    for (X509Certificate certificate : credential.chain) {
      requireCurrent(certificateFile, certificate);
    }
    List<String> purposes = credential.chain.getFirst().getExtendedKeyUsage();
    for (String usage : usages) {
      if (purposes != null && !purposes.contains(requireNonNull(PURPOSES.get(usage)).getId())) {
        throw new CertificateException(certificateFile + " lacks the extended key usage " + usage);
      }
    }
    return credential;
  }

  private static void requireCurrent(Path file, X509Certificate certificate)
      throws CertificateException {
    try {
      certificate.checkValidity();
    } catch (CertificateException error) {
      throw new CertificateException(
          certificate.getSubjectX500Principal()
              + " in "
              + file
              + " is valid only from "
              + certificate.getNotBefore().toInstant()
              + " to "
              + certificate.getNotAfter().toInstant(),
          error);
    }
  }

  /**
   * Returns the last expiry of those authorities in {@code authorityFile} that accept the chain.
   */
  Instant verifyAuthority(Path authorityFile) throws IOException, GeneralSecurityException {
    List<Instant> expiries = new ArrayList<>();
    for (X509Certificate authority : PemFiles.readCertificates(authorityFile)) {
      if (chain.stream()
          .anyMatch(
              certificate -> certificate.equals(authority) || isSignedBy(certificate, authority))) {
        expiries.add(authority.getNotAfter().toInstant());
      }
    }
    if (expiries.isEmpty()) {
      throw new CertificateException(
          "no authority in "
              + authorityFile
              + " has signed the chain of "
              + chain.getFirst().getSubjectX500Principal());
    }
    return Collections.max(expiries);
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException error) {
      return false;
    }
  }

  Instant getExpiry() {
    return Collections.min(
        chain.stream().map(certificate -> certificate.getNotAfter().toInstant()).toList());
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
