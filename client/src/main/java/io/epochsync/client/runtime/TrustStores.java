package io.epochsync.client.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Collection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Builds the TLS configuration for a cluster whose certificates come from a private authority. */
public final class TrustStores {
  private TrustStores() {}

  /** Returns a trust store with the certificates of a PEM file. */
  public static KeyStore readPem(InputStream pem) throws IOException, GeneralSecurityException {
    Collection<? extends Certificate> certificates =
        CertificateFactory.getInstance("X.509").generateCertificates(pem);
    if (certificates.isEmpty()) {
      throw new CertificateException("the PEM input contains no certificate");
    }
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    for (Certificate certificate : certificates) {
      trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
    }
    return trustStore;
  }

  public static X509TrustManager createTrustManager(KeyStore trustStore)
      throws GeneralSecurityException {
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trustStore);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  public static SSLContext createSslContext(X509TrustManager trustManager)
      throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {trustManager}, null);
    return context;
  }
}
