package io.docfed.benchmark.driver;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** TLS for clients of mediators that have a private certificate authority. */
public final class ClientTrust {
  private ClientTrust() {}

  /** Returns a context that trusts only the certificates in the PEM files {@code authorities}. */
  public static SSLContext createSslContext(List<Path> authorities) throws IOException {
    try {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Path authority : authorities) {
        for (Certificate certificate : readCertificates(authority)) {
          trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
        }
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context for " + authorities, e);
    }
  }

  private static List<Certificate> readCertificates(Path authority) throws IOException {
    try (InputStream input = Files.newInputStream(authority)) {
      return List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
    } catch (GeneralSecurityException e) {
      throw new IOException(authority + " holds no PEM certificate: " + e.getMessage(), e);
    }
  }
}
