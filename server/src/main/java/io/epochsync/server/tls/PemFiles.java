package io.epochsync.server.tls;

import io.epochsync.server.config.SecretFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;

/** Reads and writes certificates and private keys as PEM files. */
final class PemFiles {
  private PemFiles() {}

  static List<X509Certificate> readCertificates(Path file)
      throws IOException, CertificateException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object content : readObjects(file)) {
      if (content instanceof X509CertificateHolder certificate) {
        certificates.add(new JcaX509CertificateConverter().getCertificate(certificate));
      }
    }
    if (certificates.isEmpty()) {
      throw new IOException(file + " has no PEM certificate");
    }
    return certificates;
  }

  /** Reads an unencrypted key in the PKCS #8, PKCS #1 or SEC 1 format. */
  static PrivateKey readPrivateKey(Path file) throws IOException {
    for (Object content : readObjects(file)) {
      if ((content instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : content)
          instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter()
            .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
            .getPrivateKey(key);
      }
    }
    throw new IOException(file + " has no unencrypted PEM private key");
  }

  static void write(Path file, Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    SecretFiles.write(file, text.toString());
  }

  private static List<Object> readObjects(Path file) throws IOException {
    List<Object> objects = new ArrayList<>();
    try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
      for (Object content = parser.readObject(); content != null; content = parser.readObject()) {
        objects.add(content);
      }
    } catch (IOException | RuntimeException error) {
      throw new IOException(file + " is not a readable PEM file: " + error, error);
    }
    return objects;
  }
}
