package io.docfed.cli.cluster;

import com.google.common.collect.Lists;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.cli.node.NodeConfig;
import io.docfed.cli.node.NodeDirectory;
import io.docfed.cli.node.PlacementFile;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.commitlog.raft.MemberFile;
import io.docfed.definition.DefinitionLog;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.config.ConfigException;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a cluster's directory on one machine. docs/deployment.md lists its files.
 *
 * @param stateDirectory the parent of the systemd unit's node directories, or null if the unit does
 *     not read {@code path}
 * @param appliedFile the federation file that a command is applying, for which the operator may
 *     have edited the cluster file already, or null
 */
public record ClusterDirectory(
    Path path, @Nullable Path stateDirectory, @Nullable Path appliedFile) {
  /** The host of the administrator's directory, which runs no node. */
  public static final String CLIENT_HOST = "client.invalid";

  private static final String FORMAT_VERSION = "1";
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(5);
  private static final String FEDERATION_FILE = "federation.yaml";
  private static final String SECRET_FILE = "cluster.secret";
  private static final String LOG_DIRECTORY = "logs";
  private static final String LINK_DIRECTORY = "node-links";
  private static final Path SYSTEMD_CONFIG_DIRECTORY = Path.of("/etc/docfed");
  private static final Path SYSTEMD_STATE_DIRECTORY = Path.of("/var/lib/docfed");

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public ClusterDirectory(Path path) {
    this(
        path,
        path.toAbsolutePath().normalize().equals(SYSTEMD_CONFIG_DIRECTORY)
            ? SYSTEMD_STATE_DIRECTORY
            : null,
        null);
  }

  ClusterDirectory withAppliedFile(@Nullable Path file) {
    return new ClusterDirectory(path, stateDirectory, file);
  }

  /** Returns the directory of an existing cluster, after checking its format version. */
  public static ClusterDirectory open(Path path) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(path);
    if (!directory.holdsCluster()) {
      throw new CommandException(path + " holds no cluster; create one with `docfed cluster up`");
    }
    String version = Files.readString(path.resolve("format")).strip();
    if (!version.equals(FORMAT_VERSION)) {
      throw new CommandException(
          path
              + " has format version "
              + version
              + ", and this docfed reads version "
              + FORMAT_VERSION);
    }
    return directory;
  }

  /** Returns the first lines of a cluster file, which name the files of this layout. */
  public static String formatPreamble(String adminTokenHash) {
    return "federation: "
        + FEDERATION_FILE
        + "\nsecret_file: "
        + SECRET_FILE
        + "\nadmin_token_sha256: \""
        + adminTokenHash
        + "\"\n";
  }

  public boolean holdsCluster() {
    return Files.exists(path.resolve("format"));
  }

  /**
   * Writes the configuration. The format file comes last, because it marks a complete directory.
   */
  public void writeConfig(String clusterText, String federationText) throws IOException {
    DurableFiles.writeString(getFederationFile(), federationText);
    DurableFiles.writeString(getClusterFile(), clusterText);
    DurableFiles.writeString(path.resolve("format"), FORMAT_VERSION + "\n");
  }

  /** Throws if a new cluster of this federation would overwrite or adopt an existing file. */
  void checkUnused(String federationText) throws IOException {
    // A command that was killed after it had marked the directory may have left the other files.
    List<Path> files =
        new ArrayList<>(
            getStartMarker().exists() ? List.of(path.resolve("nodes")) : listExclusivePaths());
    if (Files.exists(getFederationFile())
        && !Files.readString(getFederationFile()).equals(federationText)) {
      files.add(getFederationFile());
    }
    files.removeIf(file -> !Files.exists(file));
    if (!files.isEmpty()) {
      throw new CommandException(
          "%s holds no cluster, and a new one would replace %s; remove them, or choose another --data-dir"
              .formatted(path, Lists.transform(files, path::relativize)));
    }
  }

  /** Returns the paths of this layout that do not exist yet, apart from the logs. */
  List<Path> listAbsentPaths() {
    return Stream.concat(
            listExclusivePaths().stream(), Stream.of(getFederationFile(), getRunDirectory()))
        .filter(Files::notExists)
        .toList();
  }

  private List<Path> listExclusivePaths() {
    return List.of(
        path.resolve("nodes"),
        getDataSetFile(),
        getHostFile(),
        path.resolve("format"),
        getClusterFile(),
        getSecretFile(),
        getAdminTokenFile(),
        MemberFile.locate(path).path(),
        getStartMarker().file());
  }

  /**
   * Returns the configuration that a command last wrote, or null if the directory holds no cluster.
   * The federation file may have been edited since, and need not fit the cluster file.
   */
  public @Nullable ClusterConfig findConfig() throws IOException {
    return holdsCluster() ? open(path).loadWrittenConfig() : null;
  }

  public ClusterConfig loadWrittenConfig() throws IOException {
    try {
      return ClusterConfig.load(
          getClusterFile(),
          Files.exists(getWrittenFederationFile()) ? getWrittenFederationFile() : null);
    } catch (ConfigException _) {
      // The operator has edited both files.
      return loadEditedConfig();
    }
  }

  private ClusterConfig loadEditedConfig() throws IOException {
    try {
      return ClusterConfig.load(getClusterFile());
    } catch (ConfigException _) {
      if (appliedFile == null) {
        return loadConfig();
      }
      return ClusterConfig.load(getClusterFile(), appliedFile);
    }
  }

  /** Returns the copy of the federation file for which the cluster file was written. */
  private Path getWrittenFederationFile() {
    return getRunDirectory().resolve(FEDERATION_FILE);
  }

  /** Returns whether the operator has edited the federation file since a command wrote it. */
  boolean isFederationEdited() throws IOException {
    return Files.exists(getWrittenFederationFile())
        && Files.mismatch(getWrittenFederationFile(), getFederationFile()) >= 0;
  }

  /**
   * Writes both files of a cluster, so that a repeated command can read them whenever this stops.
   */
  void installFiles(String clusterText, String federationText) throws IOException {
    if (holdsCluster()) {
      DurableFiles.writeString(getWrittenFederationFile(), loadWrittenConfig().federationText());
    }
    writeConfig(clusterText, federationText);
    DurableFiles.writeString(getWrittenFederationFile(), federationText);
  }

  /** The content of the files that {@link #installFiles} replaces. */
  record SavedFiles(
      ClusterDirectory directory, String clusterText, String writtenText, String federationText) {
    void restore() throws IOException {
      directory.installFiles(clusterText, writtenText);
      DurableFiles.writeString(directory.getFederationFile(), federationText);
    }
  }

  SavedFiles saveFiles() throws IOException {
    return new SavedFiles(
        this,
        Files.readString(getClusterFile()),
        loadWrittenConfig().federationText(),
        Files.readString(getFederationFile()));
  }

  /**
   * Returns this cluster file with the nodes of layout. It keeps the sections that an operator
   * added.
   */
  String formatClusterFile(ClusterConfig previous, Federation declared, LocalLayout layout)
      throws IOException {
    Federation federation = previous.keepAddedRanges(declared);
    return formatClusterFile(federation, layout.createNodes(federation, previous));
  }

  /** Replaces the commit-log nodes in the cluster file, whose configuration is {@code written}. */
  void writeLogNodes(ClusterConfig written, List<NodeConfig> logNodes) throws IOException {
    List<NodeConfig> nodes = new ArrayList<>(written.nodes());
    nodes.removeIf(node -> node.getRole() == Topology.Role.COMMIT_LOG);
    nodes.addAll(0, logNodes);
    DurableFiles.writeString(getClusterFile(), formatClusterFile(written.federation(), nodes));
  }

  private String formatClusterFile(Federation federation, List<NodeConfig> nodes)
      throws IOException {
    return Files.readString(getClusterFile())
            .replaceAll("(?m)^(shards|nodes):.*\\R?(^[ #].*\\R?)*+", "")
            .stripTrailing()
        + "\n"
        + ClusterConfig.formatPlacement(federation, nodes);
  }

  /** See {@link ClusterConfig#loadWithoutPendingNodes}. */
  public ClusterConfig loadConfig() throws IOException {
    return ClusterConfig.loadWithoutPendingNodes(getClusterFile());
  }

  /**
   * Reads the controller's changes from the commit log, if the cluster has agents and it answers.
   */
  public void tryRefreshPlacement() throws IOException {
    if (!Files.exists(getHostsFile()) || !Files.isWritable(path)) {
      return;
    }
    ClusterConfig config = ClusterConfig.loadWithoutFederation(getClusterFile());
    try (Transport transport = new Transport(config.readCredentials(), 1)) {
      if (!tryRefreshPlacement(config, transport)
          && PlacementFile.tryDiscoverLog(path, config, listAgents(config), transport)) {
        var _ =
            tryRefreshPlacement(ClusterConfig.loadWithoutFederation(getClusterFile()), transport);
      }
    }
  }

  /** Without the log, the last known placement is the best that remains. */
  private boolean tryRefreshPlacement(ClusterConfig config, Transport transport)
      throws IOException {
    try (CommitLog log = CommitLogs.connectWithoutFederation(config.getTopology(), transport)) {
      PlacementFile.refresh(
          path,
          new DefinitionLog(log),
          config.getTopology(),
          transport,
          Deadline.after(REFRESH_TIMEOUT));
      return true;
    } catch (DocfedException _) {
      return false;
    }
  }

  /**
   * Returns the nodes of the machine that the {@code host} file names, or all without that file.
   */
  public List<NodeConfig> listLocalNodes(ClusterConfig config) throws IOException {
    if (!Files.exists(getHostFile())) {
      return config.nodes();
    }
    String host = Files.readString(getHostFile()).strip();
    return config.listNodesOnHost(host);
  }

  /**
   * Returns this machine's members of the commit log that an edit has removed from the cluster
   * file. Until that change commits, the others cannot restart without them.
   */
  public List<NodeConfig> listOutgoingLogNodes(ClusterConfig config) throws IOException {
    List<String> names = Lists.transform(config.nodes(), NodeConfig::getName);
    return MemberFile.locate(path).readNodes().stream()
        .filter(node -> !names.contains(node.name()))
        .filter(node -> NodeDirectory.holdsData(getNodeDirectory(node.name())))
        .map(node -> NodeConfig.createLike(node, config.nodes()))
        .toList();
  }

  /** Returns this machine's agent, or null in a cluster without agents. */
  public @Nullable NodeConfig findAgent(ClusterConfig config) throws IOException {
    if (!Files.exists(getHostsFile()) || !Files.exists(getHostFile())) {
      return null;
    }
    String host = Files.readString(getHostFile()).strip();
    return host.equals(CLIENT_HOST) ? null : LocalLayout.keepNodes(config).createAgentNode(host);
  }

  /** Returns the agents of the machines that run a node, or none in a cluster without agents. */
  public List<NodeConfig> listAgents(ClusterConfig config) {
    return Files.exists(getHostsFile())
        ? config.nodes().stream()
            .map(node -> node.node().host())
            .distinct()
            .map(LocalLayout.keepNodes(config)::createAgentNode)
            .toList()
        : List.of();
  }

  /** See {@link ClusterConfig#withAuxiliaryNodes}. */
  public ClusterConfig addAuxiliaryNodes(ClusterConfig config) throws IOException {
    NodeConfig agent = findAgent(config);
    return agent == null ? config : config.withAuxiliaryNodes(agent);
  }

  /** Returns the plan's hosts file, from which the first agent creates the placement. */
  public Path getHostsFile() {
    return path.resolve("hosts.yaml");
  }

  /** Returns the key of the certificate authority, which only the administrator's directory has. */
  public Path getAuthorityKeyFile() {
    return path.resolve("authority.key");
  }

  /** Waits until no other command starts nodes here. Closing the channel releases the lock. */
  FileChannel lock() throws IOException {
    FileChannel channel = openLockFile("lock");
    channel.lock();
    return channel;
  }

  /** Throws while another command runs the first import. Closing the channel releases the lock. */
  FileChannel lockFirstImport() throws IOException {
    FileChannel channel = openLockFile("first-import.lock");
    if (channel.tryLock() == null) {
      channel.close();
      throw getStartMarker().createRefusal("a cluster that another command is loading");
    }
    return channel;
  }

  /** Throws while another command changes the definition here. Closing the channel releases it. */
  FileChannel lockChange() throws IOException {
    FileChannel channel = openLockFile("change.lock");
    if (channel.tryLock() == null) {
      channel.close();
      throw new CommandException(
          "another command is changing the cluster from " + path + "; wait for it, or stop it");
    }
    return channel;
  }

  private FileChannel openLockFile(String name) throws IOException {
    return FileChannel.open(
        Files.createDirectories(getRunDirectory()).resolve(name),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }

  /** Returns the file with the last version whose removed nodes the agent has recorded. */
  public Path getFollowedVersionFile() {
    return getRunDirectory().resolve("followed-version");
  }

  public StartMarker getStartMarker() {
    return new StartMarker(path.resolve("unfinished-start"));
  }

  public String readAdminToken() throws IOException {
    return Files.readString(getAdminTokenFile()).strip();
  }

  public Path getClusterFile() {
    return path.resolve(ClusterConfig.FILE_NAME);
  }

  public Path getFederationFile() {
    return path.resolve(FEDERATION_FILE);
  }

  public Path getSecretFile() {
    return path.resolve(SECRET_FILE);
  }

  public Path getAdminTokenFile() {
    return path.resolve("admin.token");
  }

  public Path getHostFile() {
    return path.resolve("host");
  }

  /**
   * Returns the file with the {@code seed} and {@code dossiers} of a generated data set, as
   * properties.
   */
  public Path getDataSetFile() {
    return path.resolve("data-set.properties");
  }

  /** Returns the directory in which the node last ran, or else the one in which it will run. */
  public Path getNodeDirectory(String nodeName) {
    if (Files.isSymbolicLink(getNodeLink(nodeName))) {
      try {
        return Files.readSymbolicLink(getNodeLink(nodeName));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    Path own = path.resolve("nodes").resolve(nodeName);
    if (stateDirectory == null || !Files.isDirectory(stateDirectory)) {
      return own;
    }
    // The shipped unit may not write to its configuration directory, and so leaves no link.
    Path state = stateDirectory.resolve(nodeName);
    // systemd creates an empty state directory at every start, so its existence proves nothing.
    if (NodeDirectory.holdsData(own) && !NodeDirectory.holdsData(state)) {
      return own;
    }
    return Files.exists(state) || Files.notExists(own) ? state : own;
  }

  /**
   * Throws if the systemd unit will run the nodes in directories that do not exist yet. systemd
   * creates them only at the first start, and their parent belongs to root.
   */
  public void checkRestoreTargets(List<String> nodeNames) {
    if (stateDirectory == null || Files.isWritable(stateDirectory)) {
      return;
    }
    boolean usesClusterStart = !Files.exists(stateDirectory) && Files.exists(getRunDirectory());
    List<String> missingPaths =
        nodeNames.stream()
            .filter(
                name ->
                    !Files.isSymbolicLink(getNodeLink(name))
                        && Files.notExists(getNodeDirectory(name)))
            .map(stateDirectory::resolve)
            .map(Path::toString)
            .toList();
    if (!usesClusterStart && !missingPaths.isEmpty()) {
      throw new CommandException(
          ("the directories of the systemd units do not exist; run `install -d -o docfed -m 700 %s` as root,"
                  + " and repeat the restore. For `docfed cluster start`, create them in %s instead")
              .formatted(String.join(" ", missingPaths), path.resolve("nodes")));
    }
  }

  /**
   * Records, if this directory is writable, that a node runs in nodeDirectory, so that {@code
   * restore} fills that one. Throws if the node would start empty while its data is elsewhere.
   */
  public void linkNodeDirectory(String nodeName, Path nodeDirectory) throws IOException {
    Path actual = nodeDirectory.toAbsolutePath().normalize();
    Path expected = getNodeDirectory(nodeName);
    if (actual.equals(expected)
        || (Files.exists(actual) && Files.exists(expected) && Files.isSameFile(actual, expected))) {
      return;
    }
    Path link = getNodeLink(nodeName);
    if (!NodeDirectory.holdsData(actual) && NodeDirectory.holdsData(expected)) {
      throw new CommandException(
          "%s has no data, but %s has: move that directory's contents there, or remove it to start empty"
              .formatted(actual, expected));
    }
    try {
      Files.createDirectories(path.resolve(LINK_DIRECTORY));
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, actual);
    } catch (FileSystemException _) {
      // The check above then catches a restore into the wrong directory.
    }
  }

  private Path getNodeLink(String nodeName) {
    return path.resolve(LINK_DIRECTORY).resolve(nodeName);
  }

  public Path getLogFile(String nodeName) {
    return path.resolve(LOG_DIRECTORY).resolve(nodeName + ".log");
  }

  /** Returns whether a command has ever started a node here. */
  public boolean hasNodeLogs() {
    return Files.exists(path.resolve(LOG_DIRECTORY));
  }

  /** Returns the directory of files that can be recreated: pids and native libraries. */
  public Path getRunDirectory() {
    return path.resolve("run");
  }
}
