package io.docfed.store.postgresql.driver;

import java.io.IOException;
import java.net.Socket;
import java.util.Properties;
import javax.net.ssl.SSLSocket;
import org.postgresql.PGProperty;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/** The driver's {@code sslfactory}. The factory that it would otherwise use does all of TLS. */
public final class FilteredTlsSocketFactory extends WrappedFactory {
  /** The property that holds the URL's own {@code sslfactory}. */
  public static final String DELEGATE_PROPERTY = "docfed.sslfactory";

  public FilteredTlsSocketFactory(Properties properties) throws PSQLException {
    Properties delegateProperties = new Properties(properties);
    PGProperty.SSL_FACTORY.set(
        delegateProperties,
        properties.getProperty(DELEGATE_PROPERTY, LibPQFactory.class.getName()));
    factory = SocketFactoryFactory.getSslSocketFactory(delegateProperties);
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return new FilteredTlsSocket((SSLSocket) super.createSocket(socket, host, port, autoClose)) {
      /** The driver reports an unreadable client key only for a factory of its own class. */
      @Override
      public void startHandshake() throws IOException {
        super.startHandshake();
        try {
          if (factory instanceof LibPQFactory libPqFactory) {
            libPqFactory.throwKeyManagerException();
          }
        } catch (PSQLException e) {
          throw new IOException(e.getMessage(), e);
        }
      }
    };
  }
}
