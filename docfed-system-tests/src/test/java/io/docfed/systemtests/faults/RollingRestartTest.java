package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.benchmark.history.HistoryChecker;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.benchmark.history.RequestGenerator;
import io.docfed.benchmark.history.Workload;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.Commands;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.ProcessCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
  private static final int PORT_COUNT = 2;

  /** Refusals that the state of a dossier explains; the workload does not know that state. */
  private static final String CONFLICTS =
      "amendment ABORTED (ALREADY_EXISTS|INVALID_REQUEST|NOT_FOUND|VERSION_CONFLICT)";

  @Test
  void restartOfEveryOtherNodeFailsNoRequestToAMediator() throws Exception {
    try (ProcessCluster cluster = new ProcessCluster(new CustomsConfig(PORT_COUNT).toTree())) {
      cluster.runUp("--mediators", "2", "--replicas", "2").requireSuccess();
      Stream<String> otherNodes =
          cluster.fetchStatus().keySet().stream()
              .filter(name -> !name.equals("mediator-1"))
              .sorted();
      String[] restartCommand =
          Stream.concat(Stream.of("cluster", "restart"), otherNodes).toArray(String[]::new);
      ApiClient client = cluster.createClient(0);
      Workload.Target target =
          new Workload.Target(List.of(client.address()), List.of(), client.token());
      Path historyPath = cluster.resolvePath("history.jsonl.gz");
      try (HistoryFile history = new HistoryFile(historyPath);
          Workload workload = new Workload(target, new RequestGenerator(1, PORT_COUNT), history);
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        workload.createInitialDocuments();
        Future<Commands.Result> restart = executor.submit(() -> cluster.runCommand(restartCommand));
        workload.runClients(1, 100, () -> !restart.isDone());
        restart.get().requireSuccess();
        workload.recordFinalState();
      }
      HistoryChecker.Report report =
          HistoryChecker.checkHistory(() -> HistoryFile.readEvents(historyPath));
      assertThat(report.violations()).isEmpty();
      assertThat(report.counts().keySet())
          .as("%s", report)
          .filteredOn(label -> label.startsWith("read") || label.startsWith("amendment"))
          .filteredOn(label -> !label.matches(CONFLICTS) && !label.equals("amendment PENDING"))
          .map(label -> label.equals(HistoryChecker.VIEW_READ_LABEL) ? "read complete" : label)
          .containsOnly("read complete", "amendment COMMITTED");
    }
  }
}
