package io.docfed.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.docfed.benchmark.customs.CustomsDataSet;
import io.docfed.cli.cluster.ClusterDirectory;
import io.docfed.cli.cluster.ClusterImport;
import io.docfed.cli.cluster.ClusterStartup;
import io.docfed.cli.cluster.ClusterViews;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.cluster.LocalLayout;
import io.docfed.cli.io.MediatorClient;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.source.DemoDatabases;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.rpc.Topology;
import io.docfed.storage.DurableFiles;
import io.docfed.store.postgresql.LocalPostgres;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code docfed demo}. */
@Command(
    name = "demo",
    description = "Run the customs federation on generated data until interrupted.")
final class DemoCommand implements Callable<Integer> {
  private static final String FAILED_AND_UNPAID =
      """
      EXISTS (SELECT 1 FROM d.inspections i WHERE i.result = 'FAILED')
        AND EXISTS (SELECT 1 FROM d.payments p
                    WHERE p.tax_type = 'DUTY' AND p.status = 'UNPAID' AND p.amount > %d)
      """;

  /** From the strictest to the weakest. A small data set has no match for the first ones. */
  private static final List<String> EXAMPLE_CONDITIONS =
      List.of(
          FAILED_AND_UNPAID.formatted(10_000),
          FAILED_AND_UNPAID.formatted(1000),
          FAILED_AND_UNPAID.formatted(0),
          "EXISTS (SELECT 1 FROM d.payments p WHERE p.status = 'UNPAID')\n");

  private static final int QUERY_TIMEOUT_MILLIS = 120_000;
  private static final int PRINTED_ITEM_COUNT = 3;
  private static final int PRINTED_DOSSIER_COUNT = 3;

  enum Stores {
    EMBEDDED,
    POSTGRESQL,
    MIXED,
    LIVE;

    /**
     * The mixed federation assigns the ports to the stores round-robin, and has one authority on
     * each store.
     */
    String chooseStore(Source source) {
      if (this != MIXED) {
        return name().toLowerCase(Locale.ROOT);
      }
      return switch (source.name()) {
        case "tariff" -> StoreConfig.EMBEDDED_TYPE;
        case "treasury" -> DemoDatabases.POSTGRESQL;
        case "lab" -> DemoDatabases.MONGODB;
        default ->
            List.of(StoreConfig.EMBEDDED_TYPE, DemoDatabases.POSTGRESQL, DemoDatabases.MONGODB)
                .get(Integer.parseInt(source.name().substring("port-".length())) % 3);
      };
    }
  }

  @Option(names = "--dossiers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private long dossierCount = 200_000;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keeps the data, and is reused if it holds a cluster. Default: data.")
  private Path path = Path.of("data");

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "As in cluster up. Default: the one that DIR last ran, or "
              + LocalLayout.DEFAULT_PORT
              + ".")
  private @Nullable Integer requestedPort;

  @Option(
      names = "--stores",
      paramLabel = "KIND",
      description = "embedded (the default), postgresql, mixed or live.")
  private Stores stores = Stores.EMBEDDED;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CustomsDataSet.createGenerator(CustomsDataSet.createParameters(seed, dossierCount));
    ClusterConfig previous =
        new ClusterDirectory(path).holdsCluster() ? ClusterDirectory.open(path).loadConfig() : null;
    boolean isNew = previous == null;
    int port = LocalLayout.choosePort(requestedPort, previous);
    try (DemoDatabases databases = new DemoDatabases(path, port + LocalLayout.DATABASE_OFFSET);
        LocalCluster cluster = openCluster(databases, isNew, port);
        ClusterStartup startup = new ClusterStartup(cluster)) {
      startup.startNodes(cluster, cluster.getLocalNodes(), true);
      NodeConfig mediator = cluster.getConfig().getNodes(Topology.Role.MEDIATOR).getFirst();
      try (MediatorClient client =
          cluster.getConfig().createClient(mediator, cluster.getDirectory().readAdminToken())) {
        if (databases.hasLiveSources()) {
          if (isNew) {
            DurableFiles.writeString(
                cluster.getDirectory().getDataSetFile(),
                ClusterImport.formatDataSet(seed, dossierCount));
          }
          startup.markLoaded();
        } else if (isNew || isEmpty(client)) {
          // An earlier demo may have been killed before its import committed.
          new ClusterImport(cluster).importGenerated(seed, dossierCount);
          startup.markLoaded();
        } else {
          System.err.println(
              "Using the data already in " + path + ". Delete that directory to generate it anew.");
        }
        cluster.getDirectory().getStartMarker().delete();
        new ClusterViews(cluster).awaitOrWarn();
        runExample(client);
      }
      System.out.printf(
          "%nConsole:  %s/%nToken:    cat %s%nShell:    %s sql --data-dir %s%npsql:     psql postgresql://admin@%s/docfed  (the token is the password)%nPress Ctrl-C to stop.%n",
          cluster.getConfig().getUrl(mediator),
          path.resolve("admin.token"),
          System.getProperty("docfed.launcher", "docfed"),
          path,
          mediator.postgres());
      if (databases.hasLiveSources()) {
        LocalPostgres server = databases.getPostgres();
        System.out.printf(
            "Owners:   PGPASSWORD=$(cat %s) psql -h 127.0.0.1 -p %d -U %s demo_tariff%n",
            server.getPasswordFile(), server.getPort(), LocalPostgres.USER);
      }
      Thread.currentThread().join();
    }
    return 0;
  }

  /** Rows that an external store already held have no commit, so snapshot 0 is not enough. */
  private LocalCluster openCluster(DemoDatabases databases, boolean isNew, int port)
      throws IOException, InterruptedException {
    if (!isNew) {
      databases.restart();
      return LocalCluster.openOnPort(path, port);
    }
    return LocalCluster.create(path, createDatabases(databases), LocalLayout.onPort(port));
  }

  /** Returns the federation file, which names the servers' ports and credentials. */
  private String createDatabases(DemoDatabases databases) throws IOException, InterruptedException {
    String federationText =
        Resources.toString(
            Resources.getResource("examples/customs/federation.yaml"), StandardCharsets.UTF_8);
    if (stores != Stores.LIVE) {
      return databases.create(federationText, stores::chooseStore);
    }
    System.err.println("Filling the owners' databases.");
    return databases.createLive(
        federationText, CustomsDataSet.NAME, CustomsDataSet.createParameters(seed, dossierCount));
  }

  private static boolean isEmpty(MediatorClient client) throws IOException, InterruptedException {
    JsonNode answer = runQuery(client, "SELECT dossier_id FROM dossiers LIMIT 1");
    return answer.path("snapshot").asLong() == 0 && answer.path("rows").isEmpty();
  }

  /** Returns a search for the strictest conditions that match, at the carrier with most matches. */
  private static String chooseExample(MediatorClient client)
      throws IOException, InterruptedException {
    for (String conditions : EXAMPLE_CONDITIONS) {
      JsonNode carrier =
          runQuery(
                  client,
                  "SELECT carrier, count(*) FROM dossiers d WHERE "
                      + conditions
                      + "GROUP BY carrier ORDER BY 2 DESC, 1 LIMIT 1")
              .at("/rows/0/carrier");
      if (carrier.isTextual()) {
        return "SELECT * FROM dossiers d\nWHERE d.carrier = '"
            + carrier.asText().replace("'", "''")
            + "'\n  AND "
            + conditions
            + "ORDER BY d.dossier_id DESC LIMIT 50";
      }
    }
    return "SELECT * FROM dossiers LIMIT 50";
  }

  private static void runExample(MediatorClient client) throws IOException, InterruptedException {
    String sql = chooseExample(client);
    System.out.println("\n" + sql + "\n");
    JsonNode answer = runQuery(client, sql);
    for (JsonNode dossier : Iterables.limit(answer.path("rows"), PRINTED_DOSSIER_COUNT)) {
      System.out.println(formatDossier(dossier));
    }
    JsonNode stats = answer.path("stats");
    System.out.printf(
        "Matches: %d (showing up to %d, with %d items of each collection). Sources: %d, subqueries: %d, snapshot: %d.%n",
        answer.path("rows").size(),
        PRINTED_DOSSIER_COUNT,
        PRINTED_ITEM_COUNT,
        stats.path("sources_contacted").size(),
        stats.path("subquery_count").asInt(),
        answer.path("snapshot").asLong());
  }

  private static JsonNode runQuery(MediatorClient client, String sql)
      throws IOException, InterruptedException {
    return client
        .post(
            "/v1/query",
            MediatorClient.createObject()
                .put("sql", sql)
                .put("max_collection_size", PRINTED_ITEM_COUNT)
                .put("timeout_ms", QUERY_TIMEOUT_MILLIS))
        .getBodyOrThrow();
  }

  /** Returns JSON with the header on one line, and each item on its own. */
  private static String formatDossier(JsonNode dossier) {
    StringJoiner header = new StringJoiner(",");
    StringBuilder collections = new StringBuilder();
    dossier.forEachEntry(
        (name, value) -> {
          if (value.isArray()) {
            collections.append(
                value
                    .valueStream()
                    .map(item -> "\n    " + item)
                    .collect(Collectors.joining(",", ",\n  \"" + name + "\":[", "]")));
          } else {
            header.add("\"" + name + "\":" + value);
          }
        });
    return "{" + header + collections + "}\n";
  }
}
