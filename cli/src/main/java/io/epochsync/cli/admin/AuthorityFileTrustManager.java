package io.epochsync.cli.admin;

import io.epochsync.client.runtime.TrustStores;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts the current content of a PEM file, so that a command survives the replacement of the
 * cluster's authority. The JDK wraps it in the check of the host name. Thread-safe.
 */
final class AuthorityFileTrustManager implements X509TrustManager {
  private final Path file;
  private volatile X509TrustManager delegate;

  AuthorityFileTrustManager(Path file) throws IOException, GeneralSecurityException {
    this.file = file;
    delegate = readTrustManager(file);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    try {
      // A pipe, as from a shell's process substitution, can be read only once.
      if (Files.isRegularFile(file)) {
        delegate = readTrustManager(file);
      }
    } catch (IOException | GeneralSecurityException _) {
      // The file can be incomplete while it is being replaced, so the previous content stays.
    }
    delegate.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }

  private static X509TrustManager readTrustManager(Path file)
      throws IOException, GeneralSecurityException {
    try (InputStream pem = Files.newInputStream(file)) {
      return TrustStores.createTrustManager(TrustStores.readPem(pem));
    }
  }
}
