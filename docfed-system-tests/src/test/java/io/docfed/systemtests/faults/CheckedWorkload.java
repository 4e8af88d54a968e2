package io.docfed.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.benchmark.history.HistoryChecker;
import io.docfed.benchmark.history.HistoryFile;
import io.docfed.benchmark.history.RequestGenerator;
import io.docfed.benchmark.history.Workload;
import io.docfed.systemtests.fixture.ApiClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs an operation on a cluster under recorded traffic, of which no request may fail. */
final class CheckedWorkload {
  static final int PORT_COUNT = 2;

  /** Refusals that the state of a dossier explains; the workload does not know that state. */
  private static final String CONFLICTS =
      "amendment ABORTED (ALREADY_EXISTS|INVALID_REQUEST|NOT_FOUND|VERSION_CONFLICT)";

  private CheckedWorkload() {}

  static void runDuring(ApiClient client, Path historyPath, Callable<?> operation)
      throws Exception {
    Workload.Target target =
        new Workload.Target(List.of(client.address()), List.of(), client.token());
    try (HistoryFile history = new HistoryFile(historyPath);
        Workload workload = new Workload(target, new RequestGenerator(1, PORT_COUNT), history);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      workload.createInitialDocuments();
      Future<?> result = executor.submit(operation);
      workload.runClients(1, 100, () -> !result.isDone());
      result.get();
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
