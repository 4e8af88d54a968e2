package io.docfed.cli.source;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.docfed.source.server.ServerProcess;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.jspecify.annotations.Nullable;

/** A MongoDB replica set of one member on loopback, with a generated password. */
public final class LocalMongo implements AutoCloseable {
  private static final String USER = "docfed";

  private final Path program;
  private final Path directory;
  private final int port;
  private @Nullable ServerProcess process;

  /** Describes a server without starting it. Throws if MongoDB is not installed. */
  LocalMongo(Path directory, int port) throws IOException {
    program =
        ServerProcess.findProgram("mongod", List.of())
            .orElseThrow(
                () ->
                    new IOException(
                        "MongoDB's mongod is not on PATH; install it with `micromamba install -c conda-forge mongodb`"));
    this.directory = directory.toAbsolutePath();
    this.port = port;
  }

  /** Starts the server, and returns once it accepts writes. */
  public synchronized void start() throws IOException, InterruptedException {
    DurableFiles.createPrivateDirectory(getDataDirectory());
    Path keyFile = directory.resolve("key");
    // The key logs in before any user exists, so the server never accepts an anonymous client.
    MongoClientSettings settings =
        MongoClientSettings.builder()
            .applyConnectionString(
                new ConnectionString(getUrl("admin") + "&serverSelectionTimeoutMS=500"))
            .credential(
                MongoCredential.createScramSha256Credential(
                    "__system", "local", readOrCreateSecret(keyFile).toCharArray()))
            .build();
    String password = readOrCreateSecret(getPasswordFile());
    List<String> command =
        List.of(
            program.toString(),
            "--replSet",
            "docfed",
            "--bind_ip",
            "127.0.0.1",
            "--port",
            String.valueOf(port),
            "--nounixsocket",
            "--keyFile",
            keyFile.toString(),
            "--setParameter",
            "enableLocalhostAuthBypass=false",
            "--dbpath",
            getDataDirectory().toString(),
            "--wiredTigerCacheSizeGB",
            "1");
    try (MongoClient client = MongoClients.create(settings)) {
      process =
          ServerProcess.start(
              command, directory, () -> tryBecomePrimary(client.getDatabase("admin")));
      saveUser(client.getDatabase("admin"), password);
    }
  }

  /** A key file allows only the characters of Base64. */
  private static String readOrCreateSecret(Path file) throws IOException {
    if (!Files.exists(file)) {
      DurableFiles.writeString(file, UUID.randomUUID().toString().replace("-", ""));
    }
    return Files.readString(file).strip();
  }

  private static void saveUser(MongoDatabase admin, String password) {
    boolean isNew = runCommand(admin, "{usersInfo: '" + USER + "'}").getArray("users").isEmpty();
    admin.runCommand(
        BsonDocument.parse(
                "{%s: '%s', roles: ['readWriteAnyDatabase', 'dbAdminAnyDatabase']}"
                    .formatted(isNew ? "createUser" : "updateUser", USER))
            .append("pwd", new BsonString(password)));
  }

  /** Transactions need a replica set. Another server that holds the port is left alone. */
  private boolean tryBecomePrimary(MongoDatabase admin) {
    try {
      BsonDocument options = runCommand(admin, "{getCmdLineOpts: 1}").getDocument("parsed");
      if (!new BsonString(getDataDirectory().toString())
          .equals(options.getDocument("storage", new BsonDocument()).get("dbPath"))) {
        return false;
      }
      BsonDocument status = runCommand(admin, "{hello: 1}");
      if (!status.containsKey("setName")) {
        runCommand(
            admin,
            "{replSetInitiate: {_id: 'docfed', members: [{_id: 0, host: '127.0.0.1:"
                + port
                + "'}]}}");
      }
      return status.getBoolean("isWritablePrimary").getValue();
    } catch (MongoException e) {
      return false;
    }
  }

  @CanIgnoreReturnValue
  private static BsonDocument runCommand(MongoDatabase database, String command) {
    return database.runCommand(BsonDocument.parse(command), BsonDocument.class);
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  private Path getPasswordFile() {
    return directory.resolve("password");
  }

  /** Returns the store options that reach the database. */
  Map<String, Object> getStoreOptions(String database) {
    return new TreeMap<>(
        Map.of(
            "url",
            getUrl(database) + "&authSource=admin",
            "user",
            USER,
            "password_file",
            getPasswordFile().toString()));
  }

  private String getUrl(String database) {
    return "mongodb://127.0.0.1:" + port + "/" + database + "?directConnection=true";
  }

  /** Kills the server, so that it loses writes that were not journaled. */
  public void crash() throws IOException {
    stop("KILL");
  }

  @Override
  public void close() throws IOException {
    stop("TERM");
  }

  private synchronized void stop(String signal) throws IOException {
    if (process != null) {
      process.stop(signal);
      process = null;
    }
  }
}
