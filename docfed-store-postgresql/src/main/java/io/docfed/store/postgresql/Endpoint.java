package io.docfed.store.postgresql;

import com.google.common.base.Splitter;
import io.docfed.source.store.Hosts;
import io.docfed.store.postgresql.driver.FilteredSocketFactory;
import io.docfed.store.postgresql.driver.FilteredTlsSocketFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * The address of a database and the login to it.
 *
 * @param password is called for each new connection
 */
public record Endpoint(String url, @Nullable String user, @Nullable Supplier<String> password) {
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
    if (parameters.containsKey("socketFactory")
        || parameters.getProperty("gssEncMode", "").matches("(?i)prefer|require")) {
      return Optional.of(
          "must set neither socketFactory nor gssEncMode, with which sessions would get the time zone of the JVM");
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
      properties.setProperty("password", password.get());
    }
    properties.setProperty("ApplicationName", "docfed");
    properties.setProperty("connectTimeout", String.valueOf(CONNECT_TIMEOUT_SECONDS));
    // The driver tries the hosts in turn, and a dead one must not use up the time of the next.
    properties.setProperty(
        "loginTimeout", String.valueOf(CONNECT_TIMEOUT_SECONDS * listHosts().size()));
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("prepareThreshold", "1");
    properties.setProperty("preparedStatementCacheQueries", "512");
    properties.setProperty("socketFactory", FilteredSocketFactory.class.getName());
    properties.setProperty("sslfactory", FilteredTlsSocketFactory.class.getName());
    if (needsPrimary()) {
      properties.setProperty("targetServerType", "primary");
    }
    return properties;
  }

  /** Returns the URL to use with {@link #getProperties}. */
  String getDriverUrl() {
    return url.replaceAll("(?<=[?&])sslfactory=", FilteredTlsSocketFactory.DELEGATE_PROPERTY + "=");
  }

  /** Returns whether the URL accepts the outdated answers of a standby. */
  boolean allowsStandby() {
    return !getTargetServerType().matches("primary|master");
  }

  /** Returns whether the URL means the primary among several hosts, while there is one. */
  boolean selectsPrimary() {
    return listHosts().size() > 1 && getTargetServerType().matches("primary|master|preferPrimary");
  }

  private String getTargetServerType() {
    return parseUrl().getProperty("targetServerType", "primary");
  }

  /** Of several hosts the driver would take any, and stay on a standby after an outage. */
  private boolean needsPrimary() {
    return !parseUrl().containsKey("targetServerType") && listHosts().size() > 1;
  }

  /** Returns each host as the URL spells it, with its port. */
  List<String> listHosts() {
    return Splitter.on(',').splitToList(url.replaceFirst("(?s)^[^/]*//([^/?]*).*", "$1"));
  }

  /** Returns the endpoint of one of {@link #listHosts}, whatever the role of its server. */
  Endpoint withHost(String host) {
    String hostUrl = url.replaceFirst("//[^/?]*", Matcher.quoteReplacement("//" + host));
    return new Endpoint(
        hostUrl.replaceAll("(?<=[?&]targetServerType=)[^&]*", "any"), user, password);
  }

  /**
   * Returns the endpoint for a caller that writes nothing. Its role may have read-only transactions
   * by default, for which the driver would take the primary for a standby.
   */
  Endpoint withReadOnlyRole() {
    if (!selectsPrimary() || parseUrl().containsKey("options")) {
      return this;
    }
    String parameter = "options=--default_transaction_read_only%3Doff";
    return new Endpoint(url + (url.contains("?") ? "&" : "?") + parameter, user, password);
  }

  private Properties parseUrl() {
    return Objects.requireNonNullElseGet(Driver.parseURL(url, null), Properties::new);
  }

  Connection connect() throws SQLException {
    return DriverManager.getConnection(getDriverUrl(), getProperties());
  }

  /** Returns a data source that reads the password for each connection. */
  DataSource createDataSource() {
    return new PGSimpleDataSource() {
      private static final long serialVersionUID = 1;

      @Override
      public Connection getConnection() throws SQLException {
        return connect();
      }
    };
  }

  @Override
  public String toString() {
    return url;
  }
}
