package io.docfed.peers;

import io.docfed.benchmark.customs.CodeLists;
import io.docfed.benchmark.customs.CustomsGenerator;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Creates, fills and indexes all databases on an empty server. */
final class PeerLoader {
  private static final int COPY_BYTES = 4 << 20;
  private static final int ITEM_PARTITION_COUNT = 16;

  /**
   * Joins each party to its header inside one database. OFFSET 0 keeps the parties as the outer
   * side.
   */
  private static final String PARTY_VIEW =
      """
      CREATE VIEW party_dossiers AS
      SELECT p.trader_id, p.dossier_id, mrn, d.port, carrier, transport_mode, origin_country, status, p.lodged_at, declared_value, container_number
      FROM (SELECT DISTINCT trader_id, lodged_at, dossier_id FROM parties) p,
        LATERAL (SELECT * FROM dossiers x WHERE x.dossier_id = p.dossier_id OFFSET 0) d
      """;

  interface Task {
    void run() throws SQLException, IOException;
  }

  private final Databases databases;
  private final CustomsGenerator data;

  PeerLoader(Databases databases, CustomsGenerator data) {
    this.databases = databases;
    this.data = data;
  }

  void loadAll() throws InterruptedException, ExecutionException {
    runStep(
        "create",
        Stream.concat(Databases.SOURCE_NAMES.stream(), Stream.of(Databases.COORDINATOR))
            .map(database -> () -> createDatabase(database)));
    runStep("copy", listCopyTasks().stream());
    runStep("index", listIndexTasks().stream());
    if (!databases.hasSeparateServers()) {
      completeWarehouse();
    }
    runStep(
        "replica identities",
        Databases.SOURCE_NAMES.stream()
            .map(
                database ->
                    createTask(
                        database,
                        databases.listTables(database).stream()
                            .map(
                                "ALTER TABLE %1$s ALTER dossier_id SET NOT NULL, REPLICA IDENTITY USING INDEX %1$s_key"
                                    ::formatted)
                            .toList())));
    // Alone in each database: a concurrent transaction would keep VACUUM from marking pages
    // all-visible.
    runStep(
        "vacuum",
        Databases.SOURCE_NAMES.stream()
            .map(database -> createTask(database, List.of("VACUUM (FREEZE, ANALYZE)"))));
    runStep(
        "foreign tables", Stream.of(createTask(Databases.COORDINATOR, listForeignStatements())));
    runStep(
        "foreign statistics",
        Arrays.stream(Table.values())
            .map(
                table ->
                    createTask(
                        Databases.COORDINATOR,
                        List.of("SET default_statistics_target = 200", "ANALYZE " + table))));
  }

  private void completeWarehouse() throws InterruptedException, ExecutionException {
    runStep(
        "materialize",
        Stream.of(
            createTask(
                Databases.CENTRAL,
                Stream.of(
                        List.of("ANALYZE"),
                        MaterializedColumns.TABLE_STATEMENTS,
                        List.of(PARTY_VIEW))
                    .flatMap(List::stream)
                    .toList())));
    runStep(
        "index the central headers",
        Stream.concat(
                Table.DOSSIERS.listIndexStatements().stream(),
                MaterializedColumns.INDEX_STATEMENTS.stream())
            .map(sql -> createTask(Databases.CENTRAL, List.of(sql))));
  }

  private void createDatabase(String database) throws SQLException {
    databases.createDatabase(database);
    List<String> statements = new ArrayList<>();
    for (Table table : databases.listTables(database)) {
      statements.add("CREATE TABLE " + table + " (" + table.getColumnDefinitions() + ")");
      if (table == Table.PARTIES) {
        statements.add(PARTY_VIEW);
      }
    }
    databases.executeStatements(database, statements);
  }

  /** Each task writes ascending ids, so that a dossier's rows and neighbouring ids share pages. */
  private List<Task> listCopyTasks() {
    List<Task> tasks = new ArrayList<>();
    for (String database : Databases.SOURCE_NAMES) {
      int portIndex = Databases.PORT_NAMES.indexOf(database);
      for (Table table : databases.listTables(database)) {
        int partitionCount = table == Table.LINE_ITEMS ? ITEM_PARTITION_COUNT : 1;
        for (int partition = 0; partition < partitionCount; partition++) {
          long firstId = data.getDossierCount() * partition / partitionCount + 1;
          long lastId = data.getDossierCount() * (partition + 1) / partitionCount;
          tasks.add(
              () ->
                  copyRows(
                      database,
                      table,
                      firstId,
                      lastId,
                      id -> portIndex < 0 || data.generatePortIndex(id) == portIndex));
        }
      }
    }
    return tasks;
  }

  private void copyRows(
      String database, Table table, long firstId, long lastId, LongPredicate isHeld)
      throws SQLException, IOException {
    try (Connection connection = databases.connect(database)) {
      CopyRows rows = new CopyRows(table);
      for (long id = firstId; id <= lastId; id++) {
        if (isHeld.test(id)) {
          rows.addDossier(data, id);
        }
        if (rows.getLength() > COPY_BYTES || id == lastId) {
          rows.copyInto(connection);
        }
      }
    }
  }

  private List<Task> listIndexTasks() {
    List<Task> tasks = new ArrayList<>();
    for (String database : Databases.SOURCE_NAMES) {
      for (Table table : databases.listTables(database)) {
        if (table == Table.DOSSIERS && database.equals(Databases.CENTRAL)) {
          continue; // It is indexed after MaterializedColumns has replaced it.
        }
        // The line items take longest, so they start first.
        table
            .listIndexStatements()
            .forEach(
                sql ->
                    tasks.add(
                        table == Table.LINE_ITEMS ? 0 : tasks.size(),
                        createTask(database, List.of(sql))));
      }
    }
    return tasks;
  }

  private List<String> listForeignStatements() {
    String header = Table.DOSSIERS.getColumnDefinitions();
    List<String> statements = new ArrayList<>(List.of("CREATE EXTENSION postgres_fdw"));
    for (String source : Databases.SOURCE_NAMES) {
      statements.add(
          "CREATE SERVER "
              + source
              + " FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '"
              + databases.getPort(source)
              + "', dbname '"
              + source
              + "', sslmode 'disable', fetch_size '10000', async_capable 'true', parallel_commit 'true', parallel_abort 'true', fdw_tuple_cost '0.2')");
      statements.add(
          "CREATE USER MAPPING FOR postgres SERVER " + source + " OPTIONS (user 'postgres')");
    }
    Databases.COLLECTION_SOURCES.forEach(
        (table, source) ->
            statements.add(
                "IMPORT FOREIGN SCHEMA public LIMIT TO ("
                    + table
                    + ") FROM SERVER "
                    + source
                    + " INTO public"));
    for (Table table : List.of(Table.DOSSIERS, Table.PARTIES)) {
      statements.add(
          "CREATE TABLE "
              + table
              + " ("
              + table.getColumnDefinitions()
              + ") PARTITION BY LIST (port)");
      for (String port : CodeLists.PORTS) {
        statements.add(
            "CREATE FOREIGN TABLE %s_%s PARTITION OF %s FOR VALUES IN ('%s') SERVER %s OPTIONS (table_name '%s')"
                .formatted(table, port, table, port, Databases.getPortDatabase(port), table));
      }
    }
    for (String port : CodeLists.PORTS) {
      String server = Databases.getPortDatabase(port);
      statements.add(
          "CREATE FOREIGN TABLE top_dossiers_%s (%s) SERVER %s OPTIONS (table_name 'dossiers')"
              .formatted(port, header, server));
      statements.add(
          "CREATE FOREIGN TABLE top_party_dossiers_%s (trader_id varchar, %s) SERVER %s OPTIONS (table_name 'party_dossiers')"
              .formatted(port, header, server));
    }
    // postgres_fdw pushes ORDER BY ... LIMIT down in a generic plan only if it expects very many
    // rows.
    statements.add(
        "UPDATE pg_class SET reltuples = 1e13, relpages = 1000000 WHERE relkind = 'f' AND relname LIKE 'top%'");
    return statements;
  }

  private Task createTask(String database, List<String> statements) {
    return () -> databases.executeStatements(database, statements);
  }

  /** Runs the tasks on all cores, and prints their total time. */
  static void runStep(String name, Stream<Task> tasks)
      throws InterruptedException, ExecutionException {
    long start = System.nanoTime();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (Future<Boolean> result :
          executor.invokeAll(
              tasks
                  .<Callable<Boolean>>map(
                      task ->
                          () -> {
                            task.run();
                            return true;
                          })
                  .toList())) {
        result.get();
      }
    }
    System.out.printf(Locale.ROOT, "%s: %.1f s%n", name, (System.nanoTime() - start) / 1e9);
  }
}
