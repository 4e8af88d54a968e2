package io.docfed.cli.source;

import com.google.common.collect.Maps;
import io.docfed.benchmark.customs.CustomsStores;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.load.DocumentGenerator;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Schema;
import io.docfed.storage.DurableFiles;
import io.docfed.store.postgresql.LocalPostgres;
import io.docfed.store.postgresql.PostgresStoreProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The PostgreSQL and MongoDB servers of a federation on one machine, with one database for each
 * shard. They end with this process.
 */
public final class DemoDatabases implements AutoCloseable {
  public static final String POSTGRESQL = PostgresStoreProvider.TYPE;
  public static final String MONGODB = "mongodb";

  private static final String DATABASE_PREFIX = "demo_";

  /** The file whose presence starts PostgreSQL with the settings of live sources. */
  private static final String LIVE_MARKER = "live";

  private static final List<String> POSTGRES_SETTINGS =
      List.of(
          "max_connections=500",
          "shared_buffers=512MB",
          "max_wal_size=4GB",
          "random_page_cost=1.1");
  private static final List<String> LIVE_SETTINGS =
      List.of(
          "wal_level=logical",
          "max_slot_wal_keep_size=4GB",
          "max_replication_slots=100",
          "max_wal_senders=100",
          "max_prepared_transactions=200");

  private final Path directory;
  private final int firstPort;
  private @Nullable LocalPostgres postgres;
  private @Nullable LocalMongo mongo;

  /** The servers keep their files under parent, and listen on firstPort and the port after it. */
  public DemoDatabases(Path parent, int firstPort) {
    directory = parent.resolve("demo-databases");
    this.firstPort = firstPort;
  }

  /**
   * Starts new, empty servers, and returns the federation file with each source on the chosen type
   * of store. A source needs one replica there, and on MongoDB also one shard.
   */
  public String create(String federationText, Function<Source, String> chooseStore)
      throws IOException, InterruptedException {
    Federation federation = FederationLoader.parse(federationText);
    Map<String, String> types =
        federation.getSources().stream().collect(Collectors.toMap(Source::name, chooseStore));
    if (Files.exists(directory)) {
      DurableFiles.deleteDirectory(directory);
    }
    startServers(types.values());
    for (Shard shard : federation.getShards()) {
      if (POSTGRESQL.equals(types.get(shard.source().name()))) {
        createDatabase(nameDatabase(shard.source()) + "_" + shard.number());
      }
    }
    return postgres == null && mongo == null
        ? federationText
        : CustomsStores.assignStores(
            federationText,
            name ->
                assignStore(
                    Objects.requireNonNull(federation.findSource(name)),
                    Objects.requireNonNull(types.get(name))));
  }

  /**
   * Starts a new server, puts the generated documents into one database for each source, and
   * returns the federation file with all sources live. A source needs one shard.
   */
  public String createLive(
      String federationText, String generatorName, Map<String, String> parameters)
      throws IOException, InterruptedException {
    Federation federation = FederationLoader.parse(federationText);
    Schema schema = federation.getSchema();
    DocumentGenerator generator = DocumentGenerator.getByName(generatorName);
    if (Files.exists(directory)) {
      DurableFiles.deleteDirectory(directory);
    }
    Files.createFile(Files.createDirectories(directory).resolve(LIVE_MARKER));
    startServers(List.of(POSTGRESQL));
    for (Shard shard : federation.getShards()) {
      String name = nameDatabase(shard.source());
      createDatabase(name);
      try (Connection connection = getPostgres().connect(name)) {
        OwnerTables.create(
            schema,
            shard.source(),
            connection,
            sink ->
                generator.generateShard(
                    schema, shard, parameters, 1, generator.countDocuments(parameters), sink));
      } catch (SQLException e) {
        throw new IOException("cannot fill the database " + name + ": " + e.getMessage(), e);
      }
    }
    return CustomsStores.assignStores(
        federationText,
        name ->
            new CustomsStores.Assignment(
                POSTGRESQL,
                getPostgres()
                    .getStoreOptions(
                        nameDatabase(Objects.requireNonNull(federation.findSource(name)))),
                true));
  }

  /** Starts the servers that {@link #create} left, on the same ports. */
  public void restart() throws IOException, InterruptedException {
    startServers(
        Stream.of(POSTGRESQL, MONGODB)
            .filter(type -> Files.exists(directory.resolve(type)))
            .toList());
  }

  private void startServers(Collection<String> types) throws IOException, InterruptedException {
    // Both are looked for before either starts.
    postgres =
        types.contains(POSTGRESQL)
            ? new LocalPostgres(
                directory.resolve(POSTGRESQL),
                firstPort,
                Stream.concat(
                        POSTGRES_SETTINGS.stream(),
                        LIVE_SETTINGS.stream().filter(_ -> hasLiveSources()))
                    .toArray(String[]::new))
            : null;
    mongo =
        types.contains(MONGODB) ? new LocalMongo(directory.resolve(MONGODB), firstPort + 1) : null;
    if (postgres != null) {
      postgres.start();
    }
    if (mongo != null) {
      mongo.start();
    }
  }

  public boolean hasLiveSources() {
    return Files.exists(directory.resolve(LIVE_MARKER));
  }

  private void createDatabase(String name) throws IOException {
    try {
      getPostgres().execute("postgres", "CREATE DATABASE " + name);
    } catch (SQLException e) {
      throw new IOException("cannot create the database " + name + ": " + e.getMessage(), e);
    }
  }

  private CustomsStores.@Nullable Assignment assignStore(Source source, String type) {
    if (type.equals(POSTGRESQL)) {
      Map<String, Object> options =
          getPostgres().getStoreOptions(nameDatabase(source) + "_{shard}");
      options.put("create_tables", true);
      return new CustomsStores.Assignment(type, options);
    }
    if (!type.equals(MONGODB)) {
      return null;
    }
    // A BSON date has no microseconds.
    Map<String, Object> types = new TreeMap<>();
    for (FragmentView view : source.views()) {
      List<String> timestamps =
          view.fields().stream()
              .filter(field -> field.type().equals(DataType.TIMESTAMP))
              .map(Field::name)
              .toList();
      types.put(view.fragment().name(), Maps.toMap(timestamps, _ -> "long"));
    }
    Map<String, Object> options = getMongo().getStoreOptions(nameDatabase(source));
    options.put("types", types);
    return new CustomsStores.Assignment(type, options);
  }

  private static String nameDatabase(Source source) {
    return DATABASE_PREFIX + source.name().replace('-', '_');
  }

  public LocalPostgres getPostgres() {
    return Objects.requireNonNull(postgres, "no source is on PostgreSQL");
  }

  public LocalMongo getMongo() {
    return Objects.requireNonNull(mongo, "no source is on MongoDB");
  }

  @Override
  public void close() throws IOException {
    try (LocalPostgres _ = postgres) {
      if (mongo != null) {
        mongo.close();
      }
    }
  }
}
