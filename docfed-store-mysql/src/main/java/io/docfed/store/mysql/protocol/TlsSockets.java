package io.docfed.store.mysql.protocol;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Starts TLS as an endpoint's {@code sslmode} demands. */
final class TlsSockets {
  private TlsSockets() {}

  static Socket upgradeSocket(Socket plain, Endpoint endpoint, HostAndPort host)
      throws IOException {
    SSLContext context;
    try {
      context = SSLContext.getInstance("TLS");
      context.init(null, createTrustManagers(endpoint), null);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use sslrootcert: " + e.getMessage(), e);
    }
    SSLSocket socket =
        (SSLSocket)
            context.getSocketFactory().createSocket(plain, host.getHost(), host.getPort(), true);
    if (endpoint.tlsMode() == Endpoint.TlsMode.VERIFY_FULL) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
    }
    socket.startHandshake();
    return socket;
  }

  private static TrustManager[] createTrustManagers(Endpoint endpoint)
      throws GeneralSecurityException, IOException {
    if (endpoint.tlsMode() == Endpoint.TlsMode.REQUIRE) {
      return new TrustManager[] {new UnverifiedTrust()};
    }
    TrustManagerFactory factory =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(readTrustStore(endpoint.rootCertificateFile()));
    return factory.getTrustManagers();
  }

  private static @Nullable KeyStore readTrustStore(@Nullable Path file)
      throws GeneralSecurityException, IOException {
    if (file == null) {
      return null;
    }
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(file)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("root-" + store.size(), certificate);
      }
    }
    return store;
  }

  /** {@code sslmode=require} encrypts, and authenticates no server. */
  private static final class UnverifiedTrust implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) {}

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
