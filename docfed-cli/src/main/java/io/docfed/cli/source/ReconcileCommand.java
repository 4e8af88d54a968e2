package io.docfed.cli.source;

import com.google.common.collect.Lists;
import io.docfed.cli.cluster.DataDirectoryOption;
import io.docfed.cli.cluster.LocalCluster;
import io.docfed.cli.io.CommandException;
import io.docfed.cli.node.ClusterConfig;
import io.docfed.commitlog.CommitLog;
import io.docfed.commitlog.capture.CaptureState;
import io.docfed.commitlog.capture.CaptureStatus;
import io.docfed.commitlog.client.CommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.Suggestions;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.rpc.Transport;
import io.docfed.source.client.RemoteSources;
import io.docfed.source.wire.OwnerCall.Reconcile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code docfed source reconcile}. The source's nodes do the work. */
@Command(
    name = "reconcile",
    description = {
      "List the amendments about which a diverged live source's database and the commit log disagree, and decide about them.",
      "The exit code is 1 while any remain."
    })
public final class ReconcileCommand implements Callable<Integer> {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(10);

  @Mixin private DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Parameters(paramLabel = "SOURCE", description = "A live source of the running cluster.")
  private String sourceName = "";

  @Option(
      names = "--reapply",
      description = "Write the lost amendments again, over the values that the database has now.")
  private boolean reapplies;

  @Option(
      names = "--discard",
      description = "Continue without this source's part of the lost amendments.")
  private boolean discards;

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "VERSION",
      description = "Reapply or discard only the listed lines with these versions.")
  private List<Long> versions = new ArrayList<>();

  @Option(
      names = "--all",
      description = "Reapply or discard also the lost amendments that follow the listed ones.")
  private boolean includesUnlisted;

  @Option(
      names = "--keep-newer",
      description = "Accept the database's amendments that the log lacks, as its owner's changes.")
  private boolean keepsNewer;

  @Override
  public Integer call() throws IOException {
    if (reapplies && discards) {
      throw new CommandException("give either --reapply or --discard");
    }
    if (includesUnlisted && !versions.isEmpty()) {
      throw new CommandException("give either --only or --all");
    }
    if ((includesUnlisted || !versions.isEmpty()) && !reapplies && !discards) {
      throw new CommandException(
          (includesUnlisted ? "--all" : "--only") + " needs --reapply or --discard");
    }
    try (LocalCluster cluster = LocalCluster.open(dataDirectory.getPath())) {
      ClusterConfig config = cluster.getConfig();
      Source source = getLiveSource(config.federation(), sourceName, "the cluster");
      Transport transport = cluster.getConnection().getTransport();
      if (!isDiverged(config, transport)) {
        System.out.println(source + " is not diverged");
        return 0;
      }
      Reconcile.Action action =
          reapplies
              ? Reconcile.Action.REAPPLY
              : discards ? Reconcile.Action.DISCARD : Reconcile.Action.NONE;
      Deadline deadline = Deadline.after(CALL_TIMEOUT);
      try (RemoteSources sources =
          new RemoteSources(config.federation(), config.getTopology(), transport)) {
        return printReport(
            deadline.await(
                sources.callOwnerDatabase(
                    source,
                    new Reconcile(action, versions, includesUnlisted, keepsNewer),
                    deadline)));
      }
    }
  }

  /** The origin names where the federation is from, for an error message. */
  static Source getLiveSource(Federation federation, String name, Object origin) {
    Source source = federation.findSource(name);
    if (source == null || !source.isLive()) {
      throw new CommandException(
          "%s has no live source %s%s"
              .formatted(
                  origin,
                  name,
                  Suggestions.suggestName(
                      name, Lists.transform(federation.listLiveSources(), Source::name))));
    }
    return source;
  }

  private boolean isDiverged(ClusterConfig config, Transport transport) {
    try (CommitLog log =
        CommitLogs.connectAsFollower(config.federation(), config.getTopology(), transport)) {
      return log.getCaptureLog()
              .readStates(Deadline.after(CALL_TIMEOUT))
              .getOrDefault(sourceName, CaptureState.INITIAL)
              .status()
              .phase()
          == CaptureStatus.Phase.DIVERGED;
    }
  }

  private int printReport(Reconcile.Report report) {
    printLines(
        "its database lacks these acknowledged amendments, whose changes are in the documents' histories",
        report.lostLines(),
        "Pass --reapply to write them over the database's values, or --discard to keep those values.");
    if (report.isTruncated()) {
      System.out.println(
          "Newer amendments may follow, and are listed once these are decided. --all decides about them too, unseen.");
    }
    printLines(
        "its database has its part of amendments that the commit log and the other sources lack",
        report.newerLines(),
        "Pass --keep-newer to accept them, or restore an older state of the database.");
    if (!report.lostLines().isEmpty() || !report.newerLines().isEmpty()) {
      return 1;
    }
    System.out.println(sourceName + ": nothing is left to decide, and capture continues");
    return 0;
  }

  private void printLines(String title, List<String> lines, String advice) {
    if (!lines.isEmpty()) {
      System.out.println(sourceName + ": " + title + ":");
      // Ids, keys and user names are users' text.
      lines.forEach(line -> System.out.println("  " + line.replaceAll("\\p{Cc}", " ")));
      System.out.println(advice);
    }
  }
}
