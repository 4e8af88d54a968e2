package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import io.docfed.source.store.Hosts;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** The address of a database and the login to it. */
public record Endpoint(String url, @Nullable String user, @Nullable String password) {
  private static final int CONNECT_TIMEOUT_SECONDS = 4;

  /** Returns why the text is not an acceptable JDBC URL. The reason never quotes it. */
  public static Optional<String> findUrlProblem(String url) {
    if (url.matches("(?is).*([?&](ssl)?password=|//[^/?]*@).*")) {
      return Optional.of(
          "must hold no password or user@; pass the password in a file or a variable");
    }
    Properties parameters =
        url.startsWith("jdbc:postgresql://") ? Driver.parseURL(url, null) : null;
    if (parameters == null) {
      return Optional.of("expected jdbc:postgresql://HOST:PORT/DATABASE");
    }
    // By default the driver verifies no certificate, and falls back to plaintext.
    return parameters.containsKey("sslmode")
            || Splitter.on(',')
                .splitToStream(parameters.getProperty("PGHOST", ""))
                .allMatch(Hosts::isLoopback)
        ? Optional.empty()
        : Optional.of(
            "needs ?sslmode=verify-full off loopback, or another sslmode on a trusted network");
  }

  /** Returns the driver's settings. Parameters of the URL override them. */
  Properties getProperties() {
    Properties properties = new Properties();
    if (user != null) {
      properties.setProperty("user", user);
    }
    if (password != null) {
      properties.setProperty("password", password);
    }
    properties.setProperty("ApplicationName", "docfed");
    properties.setProperty("connectTimeout", String.valueOf(CONNECT_TIMEOUT_SECONDS));
    properties.setProperty("loginTimeout", String.valueOf(CONNECT_TIMEOUT_SECONDS));
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("prepareThreshold", "1");
    properties.setProperty("preparedStatementCacheQueries", "512");
    return properties;
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(url, getProperties());
  }

  @Override
  public String toString() {
    return url;
  }
}
