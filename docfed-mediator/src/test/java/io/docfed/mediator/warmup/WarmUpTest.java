package io.docfed.mediator.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.mediator.query.QueryResult;
import io.docfed.mediator.query.QueryService;
import io.docfed.mediator.read.QueryContext;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Source;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.StatisticsResult;
import io.docfed.planner.cost.FederationStatistics;
import io.docfed.planner.cost.SourceStatistics;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int REPLAYED_COUNT = 50;
  private static final Federation FEDERATION =
      FederationLoader.parse(
          """
          document: orders
          identity: {id: BIGINT}
          fields: {amount: BIGINT}
          sources:
            shop: {view: "SELECT id, amount FROM orders"}
          """);
  private static final QueryRequest REQUEST =
      QueryRequest.of(
              "SELECT * FROM orders WHERE amount > ? AND code = ?", new BigDecimal("1.50"), "c")
          .withPageSize(7);

  @TempDir Path directory;
  private final List<QueryRequest> executed = new CopyOnWriteArrayList<>();

  private volatile @Nullable DocfedException failure;

  private final QueryService queries =
      Reflection.newProxy(
          QueryService.class,
          (_, _, _) -> Reflection.newProxy(QueryResult.class, (_, _, _) -> false));

  private final StatementSender sender =
      (request, _) -> {
        executed.add(request);
        DocfedException thrown = failure;
        if (thrown != null) {
          throw thrown;
        }
      };

  private static FederationStatistics createStatistics() {
    Source shop = FEDERATION.sources().getFirst();
    StatisticsResult sizes = new StatisticsResult(10, IdRange.ALL, List.of());
    return new FederationStatistics(FEDERATION, Map.of(shop, SourceStatistics.of(shop, sizes)));
  }

  private Path getFile() {
    return directory.resolve("profile");
  }

  private void serveStatements() throws IOException {
    try (WarmUp warmUp = new WarmUp(FEDERATION, queries, WarmUpTest::createStatistics)) {
      warmUp.openProfile(getFile());
      Principal user = Principal.ADMINISTRATOR;
      QueryContext context = QueryContext.ungoverned(Deadline.unlimited());
      for (int i = 0; i < REPLAYED_COUNT * WarmUp.SERVED_PER_REPLAYED; i++) {
        warmUp.getRecordingService().execute(REQUEST, user, context).close();
      }
      warmUp.getRecordingService().execute(REQUEST.withSnapshot(3), user, context).close();
      warmUp
          .getRecordingService()
          .execute(QueryRequest.of("SELECT ?", "x".repeat(5000)), user, context)
          .close();
    }
  }

  private void restart() throws IOException {
    executed.clear();

    try (WarmUp warmUp = new WarmUp(FEDERATION, queries, WarmUpTest::createStatistics)) {
      warmUp.openProfile(getFile());
      if (warmUp.hasProfile()) {
        var _ = warmUp.run(TIMEOUT, sender);
      }
    }
  }

  @Test
  void everyRestartReplaysSmallStatements() throws IOException {
    serveStatements();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(getFile())))
        .isEqualTo("rw-------");
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      restart();
      assertThat(executed.removeFirst()).isEqualTo(SampleStatements.createProbe(FEDERATION));
      assertThat(executed).hasSizeBetween(REPLAYED_COUNT, REPLAYED_COUNT + 5).containsOnly(REQUEST);
    }
  }

  @Test
  void unreachableSourceEndsTheWarmUp() throws IOException {
    serveStatements();
    failure = DocfedException.sourceUnreachable(List.of("shop"), "down");
    assertThatThrownBy(this::restart).hasMessageContaining("no warm-up");
    assertThat(executed).hasSize(1);
  }

  @Test
  void corruptProfileIsIgnored() throws IOException {
    serveStatements();
    byte[] bytes = Files.readAllBytes(getFile());
    bytes[bytes.length / 2] ^= 1;
    Files.write(getFile(), bytes);
    restart();
    assertThat(executed).isEmpty();
  }
}
