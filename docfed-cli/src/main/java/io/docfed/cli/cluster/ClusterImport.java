package io.docfed.cli.cluster;

import io.docfed.benchmark.customs.CustomsDataSet;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.io.Progress;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.mediator.load.CsvOptions;
import io.docfed.mediator.load.Importer;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.Shard;
import io.docfed.rpc.Topology;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.client.SourceNodeStatus;
import io.docfed.source.client.ViewRegistry;
import io.docfed.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Runs imports from this process, directly to the source nodes and the commit log. */
public record ClusterImport(LocalCluster cluster) {
  private interface Action {
    Importer.Result run(Importer importer) throws IOException;
  }

  /**
   * Imports one JSON Lines file, {@code -} for standard input, or the CSV files of one data set.
   */
  public void importFiles(List<Path> files, CsvOptions options)
      throws IOException, InterruptedException {
    Path first = files.getFirst();
    if (files.stream().allMatch(file -> file.toString().matches("(?i).*\\.(csv|tsv)(\\.gz)?"))) {
      runImport(importer -> importer.importCsv(files, options));
    } else if (files.size() > 1) {
      throw new CommandException(
          "expected one JSON Lines file, or files that all end in .csv or .tsv, but got " + files);
    } else if (first.toString().equals("-")) {
      runImport(importer -> importer.importJsonLines("standard input", System.in));
    } else {
      runImport(
          importer -> importer.importJsonLines(first.toString(), Files.newInputStream(first)));
    }
  }

  /**
   * Has the source nodes generate the customs data set, and records its parameters for {@code
   * docfed bench}.
   */
  public void importGenerated(long seed, long dossierCount)
      throws IOException, InterruptedException {
    runImport(
        importer -> {
          Importer.Result result =
              importer.importGenerated(
                  CustomsDataSet.NAME, CustomsDataSet.createParameters(seed, dossierCount));
          DurableFiles.writeString(
              cluster.getDirectory().getDataSetFile(),
              "seed=" + seed + "\ndossiers=" + dossierCount + "\n");
          return result;
        });
  }

  private void runImport(Action action) throws IOException, InterruptedException {
    ClusterConfig config = cluster.getConfig();
    Transport transport = cluster.getConnection().getTransport();
    Progress progress = new Progress("Importing");
    try (RemoteSources sources =
            new RemoteSources(config.federation(), config.getTopology(), transport);
        CommitLog log = CommitLogs.connect(config.federation(), config.getTopology(), transport)) {
      ViewRegistry.installCheck(log, config.federation());
      // Refuses an outdated client directory before anything is staged.
      log.readHead(Deadline.createUnlimited());
      Importer.Result result =
          action.run(
              new Importer(
                  config.federation(),
                  sources,
                  sources,
                  log,
                  cluster.getDirectory().getRunDirectory(),
                  Deadline.createUnlimited(),
                  progress::update));
      AppliedCommitWait wait =
          new AppliedCommitWait(
              name ->
                  SourceNodeStatus.fetch(
                      cluster.getConnection().getPeer(config.getNode(name)),
                      Deadline.after(Duration.ofSeconds(10))),
              progress::update,
              warning -> System.err.println("docfed: " + warning));
      for (Shard shard : result.shards()) {
        wait.waitUntilApplied(
            config.getTopology().getReplicas(shard.source().name(), shard.number()).stream()
                .map(Topology.Node::name)
                .toList(),
            result.snapshot());
      }
      progress.finish(
          String.format(
              Locale.ROOT,
              "%,d documents committed at snapshot %d",
              result.documentCount(),
              result.snapshot()));
    }
  }
}
