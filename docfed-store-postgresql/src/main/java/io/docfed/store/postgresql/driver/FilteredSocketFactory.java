package io.docfed.store.postgresql.driver;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** The driver's {@code socketFactory}. It uses only unconnected sockets. */
public final class FilteredSocketFactory extends SocketFactory {
  @Override
  public Socket createSocket() {
    SettingFilter filter = new SettingFilter();
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return filter.filterInput(super.getInputStream());
      }

      @Override
      public OutputStream getOutputStream() throws IOException {
        return filter.filterOutput(super.getOutputStream());
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
