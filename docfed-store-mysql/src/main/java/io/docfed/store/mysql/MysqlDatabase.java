package io.docfed.store.mysql;

import com.google.common.net.HostAndPort;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.capture.LiveSources;
import io.docfed.source.mapping.FragmentMapping;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.store.mysql.catalog.TableName;
import io.docfed.store.mysql.protocol.Endpoint;
import io.docfed.store.mysql.protocol.MysqlConnection;
import io.docfed.store.mysql.protocol.OversizedPacketException;
import io.docfed.store.mysql.protocol.ServerException;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;

/** A live source's {@code store.options}, and the errors that name the source. */
public record MysqlDatabase(
    Schema schema,
    Source source,
    Endpoint endpoint,
    boolean readsZeroDatesAsNull,
    List<FragmentMapping> mappings,
    Set<HostAndPort> silentHosts) {
  public static final String TYPE = "mysql";

  /**
   * Too many connections, of the server or the account, a shutdown, a killed query or session, an
   * offline server, and a session that has been idle for too long.
   */
  private static final Set<Integer> TRANSIENT_ERRORS =
      Set.of(1040, 1203, 1226, 1053, 1317, 1927, 3032, 3169, 4031);

  public static MysqlDatabase read(Schema schema, Source liveSource) {
    Source source = LiveSources.toDatabaseSource(liveSource);
    StoreOptions options = StoreOptions.of(source);
    Supplier<String> password = options.findSecretSupplier("password").orElse(() -> "");
    options.checkKeys(
        List.of(
            "url",
            "user",
            "password_file",
            "password_env",
            "time_zone",
            "zero_dates_as_null",
            "mapping"));
    return new MysqlDatabase(
        schema,
        source,
        readEndpoint(source, password),
        options.getBoolean("zero_dates_as_null", false),
        readMappings(schema, source, liveSource.hasPreparedWrites()),
        ConcurrentHashMap.newKeySet());
  }

  /** Returns the tables that a live source maps, in lower case. It reads none of its secrets. */
  public static List<TableName> listTableNames(Schema schema, Source liveSource) {
    Source source = LiveSources.toDatabaseSource(liveSource);
    String databaseName = readEndpoint(source, () -> "").databaseName();
    return FragmentMapping.readAll(schema, source, true).stream()
        .map(mapping -> TableName.parse(mapping.name(), databaseName).toLowerCase())
        .toList();
  }

  private static Endpoint readEndpoint(Source source, Supplier<String> password) {
    StoreOptions options = StoreOptions.of(source);
    try {
      return Endpoint.parse(
          options.getString("url").replace("{source}", source.name()),
          options.getString("user"),
          password);
    } catch (IllegalArgumentException e) {
      throw options.createError("url", String.valueOf(e.getMessage()));
    }
  }

  private static List<FragmentMapping> readMappings(
      Schema schema, Source source, boolean allowsAmendments) {
    List<FragmentMapping> mappings = FragmentMapping.readAll(schema, source, true);
    if (allowsAmendments && mappings.stream().anyMatch(mapping -> !mapping.join().isEmpty())) {
      throw StoreOptions.of(source)
          .createError(
              "mapping", "has a join, with which a MySQL source cannot have amendments: true");
    }
    return mappings;
  }

  /**
   * Returns the branch qualifier of the source's XA transactions, and the start of its ledger's
   * name.
   */
  public String getObjectName() {
    return LiveSources.formatObjectName(source.name());
  }

  /** Connects to the primary. See {@link Sessions#openPrimary}. */
  public MysqlConnection connect(String settings, Deadline lifetime) {
    try {
      return Sessions.openPrimary(endpoint, silentHosts, settings, lifetime);
    } catch (IOException e) {
      throw translateError(e);
    }
  }

  public DocfedException createError(String problem) {
    return new DocfedException(ErrorCode.SOURCE_ERROR, "source %s: %s".formatted(source, problem));
  }

  public DocfedException createUnreachable(String reason) {
    return DocfedException.createSourceUnreachable(
        List.of(source.name()), "its database: " + reason);
  }

  public DocfedException translateError(IOException error) {
    boolean isPermanent =
        error instanceof ServerException server
            ? !TRANSIENT_ERRORS.contains(server.getNumber()) && !server.getState().startsWith("08")
            : error instanceof OversizedPacketException || error instanceof SSLHandshakeException;
    String reason =
        error.getMessage() == null ? "the server has closed the connection" : error.getMessage();
    return isPermanent ? createError("its database: " + reason) : createUnreachable(reason);
  }
}
