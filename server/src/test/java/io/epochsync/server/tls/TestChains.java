package io.epochsync.server.tls;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Duration;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Writes certificate chains into the directory of a {@link TestAuthority}. */
public final class TestChains {
  private TestChains() {}

  /** Replaces the node's certificate by one that an intermediate of the authority has signed. */
  public static void writeChain(
      Path directory, int nodeHours, int intermediateHours, boolean hasClientAuth)
      throws Exception {
    writeChain(directory, nodeHours, intermediateHours, hasClientAuth, KeyUsage.digitalSignature);
  }

  static void writeChain(
      Path directory, int nodeHours, int intermediateHours, boolean hasClientAuth, int keyUsage)
      throws Exception {
    X509Certificate authority =
        PemFiles.readCertificates(directory.resolve(TestAuthority.CERTIFICATE_FILE)).getFirst();
    X500Name intermediateName = new X500Name("CN=intermediate");
    KeyPair intermediateKeys = TestAuthority.generateKeys();
    KeyPair nodeKeys = TestAuthority.generateKeys();
    KeyPurposeId[] purposes = {
      KeyPurposeId.id_kp_serverAuth,
      hasClientAuth ? KeyPurposeId.id_kp_clientAuth : KeyPurposeId.id_kp_codeSigning
    };
    var intermediate =
        TestAuthority.createBuilder(
                X500Name.getInstance(authority.getSubjectX500Principal().getEncoded()),
                intermediateName,
                intermediateKeys.getPublic(),
                Duration.ofHours(intermediateHours))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
    var node =
        TestAuthority.createBuilder(
                intermediateName,
                new X500Name("CN=node"),
                nodeKeys.getPublic(),
                Duration.ofHours(nodeHours))
            .addExtension(Extension.keyUsage, true, new KeyUsage(keyUsage))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
    try (JcaPEMWriter writer =
        new JcaPEMWriter(Files.newBufferedWriter(directory.resolve("node.pem")))) {
      writer.writeObject(TestAuthority.signCertificate(node, intermediateKeys.getPrivate()));
      writer.writeObject(
          TestAuthority.signCertificate(
              intermediate, PemFiles.readPrivateKey(directory.resolve("authority-key.pem"))));
    }
    PemFiles.write(
        directory.resolve("node-key.pem"), new JcaPKCS8Generator(nodeKeys.getPrivate(), null));
  }
}
