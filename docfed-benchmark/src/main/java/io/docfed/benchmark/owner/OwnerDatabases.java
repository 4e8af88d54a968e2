package io.docfed.benchmark.owner;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.docfed.benchmark.customs.CodeLists;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;

/** The PostgreSQL databases of the live sources. Tables and columns have their fields' names. */
public record OwnerDatabases(Map<String, Connector> connectorsBySource) {
  public static final OwnerDatabases NONE = new OwnerDatabases(Map.of());

  public static final String URL_DESCRIPTION =
      "The JDBC URL of the live sources' databases, in which {source} stands for a name such as"
          + " port_01. The password is PGPASSWORD.";

  private static final String PLACEHOLDER = "{source}";

  /** Opens a connection in autocommit mode. */
  public interface Connector {
    Connection connect() throws SQLException;
  }

  /**
   * Returns the databases of the customs sources, with the first portCount ports. See {@link
   * #URL_DESCRIPTION}.
   */
  public static OwnerDatabases fromUrlTemplate(String template, int portCount) {
    checkArgument(
        template.startsWith("jdbc:postgresql://") && template.contains(PLACEHOLDER),
        "--owner-url must start with jdbc:postgresql:// and contain %s",
        PLACEHOLDER);
    Properties properties = new Properties();
    properties.setProperty("password", Objects.requireNonNullElse(System.getenv("PGPASSWORD"), ""));
    properties.setProperty("socketTimeout", "30");
    return new OwnerDatabases(
        Maps.toMap(
            Stream.concat(
                    Stream.of("tariff", "treasury", "lab"),
                    CodeLists.PORTS.stream().limit(portCount).map(OwnerDatabases::formatPortSource))
                .toList(),
            name ->
                () ->
                    DriverManager.getConnection(
                        template.replace(PLACEHOLDER, name.replace('-', '_')), properties)));
  }

  /** Returns the name of the source that holds the headers with a code such as P01. */
  public static String formatPortSource(String portCode) {
    return "port-" + portCode.substring(1);
  }

  public Set<String> getSourceNames() {
    return connectorsBySource.keySet();
  }

  public Connection connect(String sourceName) throws SQLException {
    return Objects.requireNonNull(connectorsBySource.get(sourceName), sourceName).connect();
  }
}
