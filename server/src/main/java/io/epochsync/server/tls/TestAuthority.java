package io.epochsync.server.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A certificate authority for test clusters, stored as PEM files in one directory. */
public final class TestAuthority {
  /** The name of the file with the authority's certificate, which clients and peers trust. */
  public static final String CERTIFICATE_FILE = "authority.pem";

  private static final String KEY_FILE = "authority-key.pem";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration NODE_VALIDITY = Duration.ofDays(365);
  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path directory;
  private final X509Certificate certificate;
  private final PrivateKey key;

  private TestAuthority(Path directory) throws IOException, GeneralSecurityException {
    this.directory = directory;
    certificate = PemFiles.readCertificates(directory.resolve(CERTIFICATE_FILE)).getFirst();
    key = PemFiles.readPrivateKey(directory.resolve(KEY_FILE));
  }

  /** Reads the authority in {@code directory}, after creating it if there is none. */
  public static TestAuthority readOrCreate(Path directory)
      throws IOException, GeneralSecurityException {
    if (!Files.exists(directory.resolve(CERTIFICATE_FILE))) {
      Files.createDirectories(directory);
      KeyPair keys = generateKeys();
      X500Name name = createName("epochsync test authority " + UUID.randomUUID());
      X509v3CertificateBuilder builder =
          createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      PemFiles.write(directory.resolve(KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
      PemFiles.write(
          directory.resolve(CERTIFICATE_FILE), signCertificate(builder, keys.getPrivate()));
    }
    return new TestAuthority(directory);
  }

  /**
   * Writes {@code NAME.pem} and {@code NAME-key.pem}, valid for {@code hosts} as server and peer.
   */
  public void issueCertificate(String name, List<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    GeneralName[] alternativeNames =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    X509v3CertificateBuilder builder =
        createBuilder(
                X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded()),
                createName(name),
                keys.getPublic(),
                NODE_VALIDITY)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(
                Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }));
    PemFiles.write(
        directory.resolve(name + "-key.pem"), new JcaPKCS8Generator(keys.getPrivate(), null));
    PemFiles.write(directory.resolve(name + ".pem"), signCertificate(builder, key));
  }

  /** Returns a client context that trusts only this authority. */
  public SSLContext createClientContext() throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("authority", certificate);
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }

  static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(now.minus(MAX_CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException error) {
      throw new GeneralSecurityException("cannot sign with the authority's key", error);
    }
  }
}
