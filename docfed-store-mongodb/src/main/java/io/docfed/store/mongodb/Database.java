package io.docfed.store.mongodb;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoConnectionPoolClearedException;
import com.mongodb.MongoException;
import com.mongodb.MongoInterruptedException;
import com.mongodb.MongoNodeIsRecoveringException;
import com.mongodb.MongoNotPrimaryException;
import com.mongodb.MongoSocketException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.MongoWriteConcernException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Collation;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.catalog.Source;
import io.docfed.source.mapping.StoreOptions;
import io.docfed.source.store.Hosts;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's connection pool. Reads see the primary's latest state, since its majority snapshot may
 * lag after an election, and a write is journaled on a majority before it returns.
 */
public final class Database implements AutoCloseable {
  /** Compares strings by their UTF-8 bytes, whatever a collection's default collation is. */
  static final Collation BINARY_COLLATION = Collation.builder().locale("simple").build();

  /** How an operator gets snapshot reads. */
  static final String SNAPSHOT_REMEDY =
      "run MongoDB 5.0 or later as a replica set, even of one member, and map no capped collection";

  private static final Logger LOG = LoggerFactory.getLogger(Database.class);
  private static final List<String> OPTION_KEYS =
      List.of(
          "url",
          "user",
          "password_file",
          "password_env",
          "max_connections",
          "collection",
          "time_zone",
          "mapping",
          "immutable",
          "types");
  private static final int CONNECT_TIMEOUT_SECONDS = 2;

  /** A server counts as lost after this interval and the connect timeout without a heartbeat. */
  private static final int HEARTBEAT_SECONDS = 2;

  /** For the writer, reads of the journal and cancellations, which need no permit of the gate. */
  private static final int RESERVED_CONNECTION_COUNT = 8;

  final ScanBatches scanBatches = new ScanBatches();

  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(30);

  /**
   * The codes of a shutdown (91, 11600), a started member without its signing keys (211), a lost
   * snapshot (239, 246), a changed primary (189, 10107, 11602, 13435, 13436), a cursor that a
   * restart or an index drop ended (43, 175, 237), and a shard that a router cannot reach (6, 7,
   * 89, 133, 202, 9001, 13388). The driver gives a failed query none of its specific exception
   * types.
   */
  private static final Set<Integer> TRANSIENT_CODES =
      Set.of(
          91, 11600, 211, 239, 246, 189, 10107, 11602, 13435, 13436, 43, 175, 237, 6, 7, 89, 133,
          202, 9001, 13388);

  private static final int SNAPSHOT_WIRE_VERSION = 13;

  private final Source source;

  /** The same for every process of this source, and for no other client. */
  private final String applicationName;

  private final OperationGate gate;
  private final MongoClient client;
  private final MongoDatabase database;

  public Database(Source source) {
    this(source, "");
  }

  private Database(Source source, String applicationSuffix) {
    this.source = source;
    StoreOptions options = StoreOptions.of(source);
    Optional<String> password = options.findSecret("password");
    options.checkKeys(OPTION_KEYS);
    ConnectionString url = parseUrl(options, password);
    String name = Objects.requireNonNull(url.getDatabase());
    applicationName =
        "docfed-" + UUID.nameUUIDFromBytes((name + "/" + source).getBytes(StandardCharsets.UTF_8));
    int maxConnections = options.getInt("max_connections", 16, 2, 1000);
    gate = new OperationGate(source.name(), maxConnections);
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder()
            .applyConnectionString(url)
            .applicationName(applicationName + applicationSuffix)
            .readPreference(ReadPreference.primary())
            .readConcern(source.readOnly() ? ReadConcern.DEFAULT : ReadConcern.LOCAL)
            .writeConcern(WriteConcern.MAJORITY.withJournal(true))
            .timeout(OPERATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .applyToConnectionPoolSettings(
                pool -> pool.maxSize(maxConnections + RESERVED_CONNECTION_COUNT))
            .applyToServerSettings(
                server -> server.heartbeatFrequency(HEARTBEAT_SECONDS, TimeUnit.SECONDS))
            .applyToSocketSettings(
                socket -> socket.connectTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .applyToClusterSettings(cluster -> DiscoveredMembers.configureSeeds(url, cluster))
            .applyToClusterSettings(
                cluster ->
                    cluster
                        .serverSelectionTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .addClusterListener(gate));
    // A managed source's stored checksums cover the text as the driver's own codec reads it.
    if (source.readOnly()) {
      settings.codecRegistry(MalformedString.CODECS);
    }
    client = MongoClients.create(settings.build());
    database = client.getDatabase(name);
  }

  /** Returns a client that {@link #hasClientOfSource} does not count. */
  static Database openObserver(Source source) {
    return new Database(source, "-observer");
  }

  /** An open managed store keeps a connection to the primary, on which it polls for changes. */
  boolean hasClientOfSource() {
    List<Bson> pipeline =
        List.of(
            BsonDocument.parse("{$currentOp: {idleConnections: true, idleSessions: false}}"),
            Aggregates.match(Filters.eq("appName", applicationName)));
    return client.getDatabase("admin").aggregate(pipeline).first() != null;
  }

  public Source getSource() {
    return source;
  }

  OperationGate getGate() {
    return gate;
  }

  public MongoClient getClient() {
    return client;
  }

  public MongoDatabase getDatabase() {
    return database;
  }

  public MongoCollection<BsonDocument> getCollection(String name) {
    return database.getCollection(name, BsonDocument.class);
  }

  /** Returns the collection for operations whose time grows with its size. */
  public MongoCollection<BsonDocument> getCollectionWithoutTimeout(String name) {
    return getCollection(name).withTimeout(0, TimeUnit.MILLISECONDS);
  }

  /** Returns the collection's entry in listCollections, or null if it does not exist. */
  public @Nullable BsonDocument findCollectionInfo(String name) {
    return database.listCollections(BsonDocument.class).filter(Filters.eq("name", name)).first();
  }

  boolean isView(String name) {
    return isView(findCollectionInfo(name));
  }

  static boolean isView(@Nullable BsonDocument info) {
    return info != null && new BsonString("view").equals(info.get("type"));
  }

  boolean isViewWithCollation(String name) {
    BsonDocument info = findCollectionInfo(name);
    return info != null && isView(info) && info.getDocument("options").containsKey("collation");
  }

  /**
   * Returns once an update of the collection has succeeded or was refused. It matches no document,
   * but its write concern waits until all earlier writes are journaled on a majority.
   */
  void probeWrites(String collectionName) {
    while (true) {
      try {
        gate.callInterruptibly(
            () ->
                getCollection(collectionName)
                    .updateOne(Filters.eq("write-probe"), Updates.unset(SideCollections.VALUE)));
        return;
      } catch (MongoException | IllegalStateException e) {
        LOG.debug("A write probe failed at source {}", source, e);
        if (!(e instanceof MongoTimeoutException)) {
          return;
        }
      }
    }
  }

  /** Kills this user's running operations that have the comment. */
  void killOperations(String comment) {
    MongoDatabase admin = client.getDatabase("admin");
    try {
      for (BsonDocument operation :
          admin.aggregate(
              List.of(
                  new BsonDocument("$currentOp", new BsonDocument()),
                  Aggregates.match(Filters.eq("command.comment", new BsonString(comment)))),
              BsonDocument.class)) {
        admin.runCommand(
            new BsonDocument("killOp", new BsonInt32(1)).append("op", operation.get("opid")));
      }
    } catch (MongoException | IllegalStateException e) {
      LOG.debug("Cannot kill the operations of a cancelled subquery at source {}", source, e);
    }
  }

  /**
   * Aborts the transaction that a killed node of this source left open, whose locks would otherwise
   * last for a minute.
   */
  void abortEarlierTransactions() {
    MongoDatabase admin = client.getDatabase("admin");
    List<Bson> pipeline =
        List.of(
            BsonDocument.parse("{$currentOp: {idleSessions: true}}"),
            Aggregates.match(
                Filters.and(
                    Filters.eq("appName", applicationName), Filters.exists("transaction"))));
    for (BsonDocument session : admin.aggregate(pipeline, BsonDocument.class)) {
      admin.runCommand(
          new BsonDocument(
              "killSessions",
              new BsonArray(
                  List.of(new BsonDocument("id", session.getDocument("lsid").get("id"))))));
    }
  }

  /**
   * Runs the action as {@link OperationGate#callInterruptibly} does, and translates its failures.
   */
  @CanIgnoreReturnValue
  public <T> T call(Supplier<T> action) {
    try {
      return gate.callInterruptibly(action);
    } catch (MongoException e) {
      throw translateFailure(e);
    }
  }

  public void run(Runnable action) {
    call(
        () -> {
          action.run();
          return true;
        });
  }

  /**
   * Returns whether the server can read the fragments at one snapshot: a replica set or a sharded
   * cluster from version 5.0 on can, except from a capped collection.
   */
  boolean supportsSnapshots(List<MappedFragment> fragments) {
    return supportsSnapshots(describeServer(), fragments);
  }

  /** The server's role decides, because a server that has just started omits $clusterTime. */
  boolean supportsSnapshots(BsonDocument server, List<MappedFragment> fragments) {
    return (server.containsKey("setName") || new BsonString("isdbgrid").equals(server.get("msg")))
        && server.getNumber("maxWireVersion").intValue() >= SNAPSHOT_WIRE_VERSION
        && fragments.stream()
            .map(fragment -> findCollectionInfo(fragment.collectionName()))
            .noneMatch(info -> info != null && info.getDocument("options").containsKey("capped"));
  }

  /** A server with authentication omits the times from its replies just after its start. */
  public BsonTimestamp requireClusterTime(@Nullable BsonTimestamp time) {
    if (time == null) {
      throw createUnreachableException("its MongoDB server reports no cluster time yet");
    }
    return time;
  }

  /** Returns the time of the primary's latest oplog entry. */
  BsonTimestamp readOperationTime() {
    return requireClusterTime(
        describeServer().get("operationTime") instanceof BsonTimestamp time ? time : null);
  }

  public BsonDocument describeServer() {
    return database.runCommand(new BsonDocument("hello", new BsonInt32(1)), BsonDocument.class);
  }

  public RuntimeException translateFailure(RuntimeException failure) {
    if (!(failure instanceof MongoException cause)) {
      return failure;
    }

    // The driver's text names hosts, and may quote stored values.
    LOG.warn("MongoDB failed at source {}: {}", source, cause.toString());
    return isTransient(cause)
        ? createUnreachableException(
            hasTlsFailure()
                ? "the TLS connection to its MongoDB server fails; check that the JVM trusts its certificate"
                : "its MongoDB server does not answer")
        : createError(
            "MongoDB refused an operation with "
                + cause.getClass().getSimpleName()
                + ", code "
                + cause.getCode()
                + "; the node's log has the details");
  }

  /** The driver reports a failed handshake only as a timeout of the server selection. */
  private boolean hasTlsFailure() {
    return client.getClusterDescription().getServerDescriptions().stream()
        .flatMap(server -> Stream.ofNullable(server.getException()))
        .flatMap(failure -> Throwables.getCausalChain(failure).stream())
        .anyMatch(SSLException.class::isInstance);
  }

  static boolean isTransient(MongoException cause) {
    return cause instanceof MongoSocketException
        || cause instanceof MongoTimeoutException
        || cause instanceof MongoInterruptedException
        || cause instanceof MongoNotPrimaryException
        || cause instanceof MongoNodeIsRecoveringException
        || cause instanceof MongoConnectionPoolClearedException
        || cause instanceof MongoWriteConcernException
        || cause.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL)
        || TRANSIENT_CODES.contains(cause.getCode());
  }

  public DocfedException createUnreachableException(String reason) {
    return DocfedException.createSourceUnreachable(List.of(source.name()), reason);
  }

  public DocfedException createError(String problem) {
    return new DocfedException(ErrorCode.SOURCE_ERROR, "source " + source + ": " + problem);
  }

  /** Ends the running operations of {@link #call} with SOURCE_UNREACHABLE. */
  public void interruptOperations() {
    gate.interruptAll();
  }

  @Override
  public void close() {
    client.close();
  }

  private static ConnectionString parseUrl(StoreOptions options, Optional<String> password) {
    String text = options.getString("url");
    if (text.matches("[^/]*//[^/]*@.*")) {
      throw options.createError(
          "url", "must not hold credentials; use user and password_file or password_env");
    }
    try { // Without the password, so that no message quotes it. A mechanism needs a user.
      ConnectionString url = new ConnectionString(text.replaceFirst("//", "//user:password@"));
      if (url.getDatabase() == null) {
        throw options.createError("url", "must name a database, as in mongodb://host/database");
      }
      if (url.getSslEnabled() == null
          && !url.getHosts().stream()
              .allMatch(host -> Hosts.isLoopback(HostAndPort.fromString(host).getHost()))) {
        throw options.createError(
            "url", "needs tls=true off loopback, or tls=false on a trusted network");
      }
    } catch (IllegalArgumentException e) {
      throw options.createError("url", String.valueOf(e.getMessage()));
    }
    if (password.isEmpty() && options.findString("user").isEmpty()) {
      return new ConnectionString(text);
    }
    // The driver then applies authSource and authMechanism, also from an SRV host's TXT record.
    String credentials =
        encode(options.getString("user"))
            + ":"
            + encode(
                password.orElseThrow(
                    () -> options.createError("user", "needs password_file or password_env")));
    return new ConnectionString(text.replaceFirst("//", "//" + credentials + "@"));
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }
}
