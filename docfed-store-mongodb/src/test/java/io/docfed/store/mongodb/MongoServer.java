package io.docfed.store.mongodb;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.mongodb.MongoConnectionPoolClearedException;
import com.mongodb.MongoSocketException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.schema.Schema;
import io.docfed.source.store.Store;
import io.docfed.source.store.conformance.TestCatalog;
import io.docfed.testing.TestPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Assumptions;

/**
 * One temporary single-member replica set or standalone server on loopback, shared by the tests of
 * a JVM.
 */
final class MongoServer {
  private static MongoServer shared;
  private static MongoServer standalone;

  private final Path directory = Files.createTempDirectory("docfed-mongodb");
  private final int port = TestPorts.allocatePort();
  private MongoClient client;
  private final AtomicInteger databaseCount = new AtomicInteger();
  private List<String> topologyArguments;
  private Process process;
  private Process router;
  private int storePort = port;

  private MongoServer(String... topologyArguments) throws IOException {
    this.topologyArguments = List.of(topologyArguments);
    Runtime.getRuntime().addShutdownHook(new Thread(this::delete));
    start();
  }

  private void start() throws IOException {
    client = MongoClients.create(getUrl(port, "admin") + "&serverSelectionTimeoutMS=120000");
    launch();
    if (!topologyArguments.isEmpty()) {
      client
          .getDatabase("admin")
          .runCommand(
              BsonDocument.parse(
                  "{replSetInitiate: {_id: 'docfed', members: [{_id: 0, host: '127.0.0.1:"
                      + port
                      + "'}]}}"));
    }
    awaitPrimary();
  }

  /** Skips the calling test if mongod is not on PATH. */
  static synchronized MongoServer getShared() {
    assumeInstalled("mongod");
    try {
      shared = shared == null ? new MongoServer("--replSet=docfed") : shared;
      return shared;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #getShared}, for a server without snapshot reads. */
  static synchronized MongoServer getStandalone() {
    assumeInstalled("mongod");
    try {
      standalone = standalone == null ? new MongoServer() : standalone;
      return standalone;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static MongoServer startStandalone() throws IOException {
    assumeInstalled("mongod");
    return new MongoServer();
  }

  /** Starts a replica set of one member, with further arguments of mongod. */
  static MongoServer startSingleMember(String... arguments) throws IOException {
    assumeInstalled("mongod");
    return new MongoServer(ObjectArrays.concat("--replSet=docfed", arguments));
  }

  /** Starts a replica set whose members never call an election. The first is the primary. */
  static List<MongoServer> startReplicaSet(int memberCount) throws IOException {
    assumeInstalled("mongod");
    List<MongoServer> members = new ArrayList<>(List.of(new MongoServer("--replSet=docfed")));
    MongoDatabase admin = members.getFirst().client.getDatabase("admin");
    while (members.size() < memberCount) {
      MongoServer member = new MongoServer();
      member.process.destroy();
      member.process.onExit().join();
      member.topologyArguments = List.of("--replSet=docfed");
      member.launch();
      BsonDocument config =
          admin
              .runCommand(BsonDocument.parse("{replSetGetConfig: 1}"), BsonDocument.class)
              .getDocument("config");
      config
          .getArray("members")
          .add(
              BsonDocument.parse(
                  "{_id: %d, host: '127.0.0.1:%d'}".formatted(members.size(), member.port)));
      config
          .getDocument("settings")
          .putAll(
              BsonDocument.parse("{electionTimeoutMillis: 600000, heartbeatIntervalMillis: 200}"));
      config.append("version", new BsonInt32(config.getNumber("version").intValue() + 1));
      // A forced change makes the member a voter at once.
      admin.runCommand(
          new BsonDocument("replSetReconfig", config).append("force", BsonBoolean.TRUE));
      members.add(member);
    }
    return members;
  }

  /** Restarts a standalone server as a single-member replica set. */
  void convertToReplicaSet() throws IOException {
    client.close();
    process.destroy();
    process.onExit().join();
    topologyArguments = List.of("--replSet=docfed");
    start();
  }

  /** Starts a server that is its cluster's only shard. Stores connect to it through a router. */
  static MongoServer startShardedCluster() throws IOException {
    assumeInstalled("mongos");
    MongoServer server = new MongoServer("--replSet=docfed", "--configsvr");
    server.launchRouter();
    return server;
  }

  private static void assumeInstalled(String program) {
    Assumptions.assumeTrue(
        Arrays.stream(System.getenv("PATH").split(":"))
            .anyMatch(path -> Files.isExecutable(Path.of(path, program))),
        program + " is not on PATH");
  }

  private void launchRouter() throws IOException {
    storePort = TestPorts.allocatePort();
    router =
        new ProcessBuilder(
                "mongos",
                "--configdb=docfed/127.0.0.1:" + port,
                "--bind_ip=127.0.0.1",
                "--port=" + storePort,
                "--nounixsocket")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("router.log").toFile())
            .start();
    try (MongoClient routerClient =
        MongoClients.create(getStoreUrl("admin") + "&serverSelectionTimeoutMS=120000")) {
      routerClient
          .getDatabase("admin")
          .runCommand(BsonDocument.parse("{transitionFromDedicatedConfigServer: 1}"));
    }
  }

  MongoClient getClient() {
    return client;
  }

  MongoDatabase createDatabase() {
    return client.getDatabase("test" + databaseCount.incrementAndGet());
  }

  Shard createShard(Source source, MongoDatabase database, Map<String, Object> options) {
    Map<String, Object> all = new HashMap<>(options);
    all.put("url", getStoreUrl(database.getName()));
    return TestCatalog.createShard(source, "mongodb", all);
  }

  Store openStore(
      Schema schema, Source source, MongoDatabase database, Map<String, Object> options) {
    return new MongoStoreProvider()
        .open(schema, createShard(source, database, options), directory, true);
  }

  /** Sends STOP or CONT. */
  void sendSignal(String signal) throws IOException {
    new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.pid())
        .start()
        .onExit()
        .join();
  }

  void kill() {
    if (router != null) {
      router.destroyForcibly().onExit().join();
    }
    process.destroyForcibly().onExit().join();
  }

  void restart() throws IOException {
    launch();
    awaitPrimary();
  }

  /** Kills the server after a checkpoint, and runs a shell command in its data directory. */
  void stopAndRun(String command) throws IOException {
    client.getDatabase("admin").runCommand(BsonDocument.parse("{fsync: 1}"));
    kill();
    Process shell = new ProcessBuilder("sh", "-ec", command).directory(directory.toFile()).start();
    if (shell.onExit().join().exitValue() != 0) {
      throw new IOException(command + " has failed");
    }
  }

  String getStoreUrl(String databaseName) {
    return getUrl(storePort, databaseName);
  }

  private static String getUrl(int port, String databaseName) {
    return "mongodb://127.0.0.1:" + port + "/" + databaseName + "?directConnection=true";
  }

  private void launch() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                "mongod",
                "--bind_ip",
                "127.0.0.1",
                "--port",
                Integer.toString(port),
                "--nounixsocket",
                "--dbpath",
                directory.toString(),
                // A smaller cache can refuse a write of a 16 MB document with its pre-image.
                "--wiredTigerCacheSizeGB",
                "1",
                "--setParameter",
                "enableTestCommands=1")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("server.log").toFile());
    builder.command().addAll(topologyArguments);
    process = builder.start();
  }

  void awaitPrimary() {
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    while (!isPrimary()) {
      deadline.check();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  private boolean isPrimary() {
    try {
      return client
          .getDatabase("admin")
          .runCommand(BsonDocument.parse("{hello: 1}"))
          .getBoolean("isWritablePrimary");
    } catch (MongoSocketException | MongoConnectionPoolClearedException e) {
      return false;
    }
  }

  private void delete() {
    kill();
    try {
      MoreFiles.deleteRecursively(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
