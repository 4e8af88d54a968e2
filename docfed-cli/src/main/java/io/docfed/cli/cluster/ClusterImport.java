package io.docfed.cli.cluster;

import io.docfed.benchmark.customs.CustomsDataSet;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.mediator.load.CsvOptions;
import io.docfed.mediator.load.Importer;
import io.docfed.mediator.load.RereadableInput;
import io.docfed.model.Deadline;
import io.docfed.model.DefinitionRetries;
import io.docfed.model.catalog.Shard;
import io.docfed.model.change.Snapshot;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.storage.DurableFiles;
import io.docfed.view.node.ViewImportClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs imports from this process, directly to the source nodes and the commit log.
 *
 * @param marker records a new cluster's first import, so that it commits once. Null for any other
 */
public record ClusterImport(LocalCluster cluster, @Nullable StartMarker marker) {
  public ClusterImport(LocalCluster cluster) {
    this(cluster, null);
  }

  private interface Action {
    Importer.Result run(Importer importer) throws IOException;
  }

  /**
   * Imports one JSON Lines file, {@code -} for standard input, or the CSV files of one data set.
   */
  public void importFiles(List<Path> files, CsvOptions options)
      throws IOException, InterruptedException {
    Path first = files.getFirst();
    String description = describeFiles(files);
    if (files.stream().allMatch(file -> file.toString().matches("(?i).*\\.(csv|tsv)(\\.gz)?"))) {
      runImport(
          description,
          null,
          () -> files.stream().allMatch(Files::isRegularFile),
          importer -> importer.importCsv(files, options));
    } else if (files.size() > 1) {
      throw new CommandException(
          "expected one JSON Lines file, or files that all end in .csv or .tsv, but got " + files);
    } else if (options.timeZone() != null) {
      throw new CommandException(
          "--time-zone applies only to CSV files; write the offsets in the JSON Lines file "
              + first);
    } else if (first.toString().equals("-")) {
      importPipe(description, "standard input", System.in);
    } else if (Files.isRegularFile(first)) {
      runImport(
          description,
          null,
          () -> true,
          importer -> importer.importJsonLines(first.toString(), Files.newInputStream(first)));
    } else {
      importPipe(description, first.toString(), Files.newInputStream(first));
    }
  }

  private void importPipe(String description, String fileName, InputStream pipe)
      throws IOException, InterruptedException {
    try (RereadableInput input =
        new RereadableInput(pipe, cluster.getDirectory().getRunDirectory())) {
      runImport(
          description,
          null,
          input::canReread,
          importer -> importer.importJsonLines(fileName, input.openStream()));
    }
  }

  /**
   * Has the source nodes generate the customs data set, and records its parameters for {@code
   * docfed bench}.
   */
  public void importGenerated(long seed, long dossierCount)
      throws IOException, InterruptedException {
    String dataSetText = formatDataSet(seed, dossierCount);
    runImport(
        dataSetText,
        dataSetText,
        () -> true,
        importer ->
            importer.importGenerated(
                CustomsDataSet.NAME, CustomsDataSet.createParameters(seed, dossierCount)));
  }

  /** Returns a text that is equal only for unchanged files, and so never for a pipe. */
  private static String describeFiles(List<Path> files) throws IOException {
    StringBuilder description = new StringBuilder();
    for (Path file : files) {
      description
          .append(
              Files.isRegularFile(file)
                  ? file.toAbsolutePath().normalize()
                      + " "
                      + Files.size(file)
                      + " "
                      + Files.getLastModifiedTime(file)
                  : UUID.randomUUID().toString())
          .append('\n');
    }
    return description.toString();
  }

  /** Returns the content of {@link ClusterDirectory#getDataSetFile}. */
  public static String formatDataSet(long seed, long dossierCount) {
    return "seed=" + seed + "\ndossiers=" + dossierCount + "\n";
  }

  private void runImport(
      String inputDescription,
      @Nullable String dataSetText,
      BooleanSupplier canRereadInput,
      Action action)
      throws IOException, InterruptedException {
    var _ =
        DefinitionRetries.runAttempts(
            canRereadInput,
            () -> {
              try (LocalCluster active = cluster.connectToActiveDefinition()) {
                new ClusterImport(active, marker)
                    .runBoundImport(inputDescription, dataSetText, action);
                return true;
              }
            });
  }

  private void runBoundImport(String inputDescription, @Nullable String dataSetText, Action action)
      throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    Transport transport = cluster.getConnection().getTransport();
    Progress progress = new Progress("Importing");
    try (RemoteSources sources = cluster.getConnection().connectToSources();
        CommitLog log = CommitLogs.connect(config.federation(), config.getTopology(), transport)) {
      long earlierNumber = marker == null ? 0 : marker.resolveImport(log, inputDescription);
      if (earlierNumber > 0) {
        Snapshot snapshot = log.readSnapshot(Deadline.createUnlimited());
        List<Shard> shards =
            config.federation().getShards().stream()
                .filter(shard -> snapshot.getLastCommit(shard) >= earlierNumber)
                .toList();
        completeImport(earlierNumber, shards, dataSetText, progress);
        progress.finish("already committed at snapshot " + earlierNumber);
        return;
      }
      Importer importer =
          new Importer(
              config.federation(),
              sources,
              sources,
              log,
              cluster.getDirectory().getRunDirectory(),
              Deadline.createUnlimited(),
              progress::update);
      importer.setViews(
          new ViewImportClient(config.federation(), config.getTopology(), transport, log));
      if (marker != null) {
        importer.setImportIdListener(importId -> marker.recordImport(importId, inputDescription));
      }
      Importer.Result result = action.run(importer);
      completeImport(result.snapshot(), result.shards(), dataSetText, progress);
      progress.finish(
          String.format(
              Locale.ROOT,
              "%,d documents committed at snapshot %d",
              result.documentCount(),
              result.snapshot()));
    }
  }

  /** Records the data set of a committed import, and waits until its shards have applied it. */
  private void completeImport(
      long commitNumber, List<Shard> shards, @Nullable String dataSetText, Progress progress)
      throws IOException, InterruptedException {
    if (dataSetText != null) {
      DurableFiles.writeString(cluster.getDirectory().getDataSetFile(), dataSetText);
    }
    ClusterConfig config = cluster.getConfig();
    AppliedCommitWait wait =
        new AppliedCommitWait(
            name ->
                SourceNodeStatus.fetch(
                    cluster.getConnection().getPeer(config.getNode(name)),
                    Deadline.after(Duration.ofSeconds(10))),
            progress::update,
            warning -> System.err.println("docfed: " + warning));
    for (Shard shard : shards) {
      wait.waitUntilApplied(
          config.getTopology().getReplicas(shard.source().name(), shard.number()).stream()
              .map(Topology.Node::name)
              .toList(),
          commitNumber);
    }
  }
}
