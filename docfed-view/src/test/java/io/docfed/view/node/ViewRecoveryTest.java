package io.docfed.view.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.Deadline;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.client.InitialRows;
import io.docfed.view.build.BuildSettings;
import io.docfed.view.build.Replicas;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewRecoveryTest extends ViewFixture {
  @BeforeEach
  void importOrders() {
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 300));
  }

  @Test
  void restartCatchesUpWithoutReadingTheSources() throws IOException {
    buildAndStop();
    sources.amendDocument(DocumentId.of(1), null);
    sources.isRefused = _ -> true;

    waitUntilComplete(startHost());
  }

  @Test
  void buildStartsWithTheNewestIdsAndResumesAfterARestart() throws IOException {
    sources.isRefused =
        subquery ->
            subquery instanceof Subquery.Fetch fetch
                && fetch.ids().getFirst().compareTo(DocumentId.of(100)) < 0;
    ViewHost.Assignment assignment =
        new ViewHost.Assignment(
            sources.federation.getMaterializedViews().subList(0, 1), 0, 1, Replicas.NONE);
    BuildSettings oneThread =
        new BuildSettings(50, 50, 1, Duration.ofMinutes(1), 1000, Long.MAX_VALUE);
    ViewHost host = startHost("views", assignment, oneThread);
    waitUntil(() -> host.getStatus().views().getFirst().problem() != null);
    assertThat(checkRead(host, "all", 1).uncoveredRanges())
        .singleElement()
        .matches(range -> range.start() == null && !range.contains(DocumentId.of(200)));
    assertThat(host.getStatus().views().getFirst().coverage()).isBetween(0.3, 0.7);
    host.close();

    sources.isRefused =
        subquery ->
            subquery instanceof Subquery.Fetch fetch
                && fetch.ids().getLast().compareTo(DocumentId.of(200)) > 0;
    ViewHost restarted = startHost("views", assignment, oneThread);
    waitUntil(() -> checkRead(restarted, "all", 1).isComplete());
  }

  @Test
  void slicesFromSlowSourcesEndBeforeTheirSnapshotsExpire() throws IOException {
    ViewHost host =
        startHost(
            "views",
            new ViewHost.Assignment(sources.federation.getMaterializedViews(), 0, 1, Replicas.NONE),
            new BuildSettings(20, 1000, 4, Duration.ZERO, 1000, Long.MAX_VALUE));

    waitUntilComplete(host);

    assertThat(host.getStatus().findView("all").orElseThrow().sliceCount()).isGreaterThan(10);
  }

  @Test
  void buildStopsAtTheByteLimitAndReportsIt() throws IOException {
    ViewHost host =
        startHost(
            "views",
            new ViewHost.Assignment(
                sources.federation.getMaterializedViews().subList(0, 1), 0, 1, Replicas.NONE),
            new BuildSettings(50, 50, 1, Duration.ofMinutes(1), 1000, 1));

    waitUntil(() -> host.getStatus().views().getFirst().state() == ViewStatus.State.BLOCKED);

    assertThat(host.getStatus().views().getFirst().problem()).contains("add view nodes");
    assertThat(checkRead(host, "all", 1).documentCount()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {".segment", "slice", "CURRENT"})
  void onlyTheDamagedSliceIsRebuilt(String suffix) throws IOException {
    buildAndStop();
    List<Path> descriptors = listFiles("views/all", "slice");
    Path file = listFiles("views/all", suffix).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    waitUntilComplete(startHost());

    assertThat(descriptors).filteredOn(Files::notExists).hasSize(1);
  }

  @Test
  void logThatLacksASlicesPositionEmptiesIt() throws IOException {
    sources.amendDocument(DocumentId.of(1), null);
    buildAndStop();
    startSources(Orders.CONFIG);
    importOrders(LongStream.range(0, 200));
    sources.amendDocument(DocumentId.of(2), null);

    waitUntilComplete(startHost());
  }

  @Test
  void changedDefinitionIsBuiltAgainAndARemovedViewIsDeleted() throws IOException {
    buildAndStop();
    Federation edited =
        FederationLoader.parse(
            Orders.CONFIG
                .replace("kind = 'SALE'", "kind = 'REFUND'")
                .replaceAll("  refunds:.*", ""));
    sources.federation = edited;

    waitUntilComplete(startHost());

    assertThat(directory.resolve("views/refunds")).doesNotExist();
  }

  @Test
  void newAdoptionOfAnExternalDatabaseChangesTheFingerprintAndEmptiesOnlyItsViews()
      throws IOException {
    sources.federation =
        FederationLoader.parse(
            Orders.CONFIG.replace("shards: 2", "shards: 2\n    store: {type: postgresql}"));
    ViewHost host = startHost();
    waitUntilComplete(host);
    long oldFingerprint = host.getFingerprint("all");
    sources.isRefused = _ -> true;

    Shard billing =
        sources
            .federation
            .getShards(requireNonNull(sources.federation.findSource("billing")))
            .getFirst();
    sources.log.putMetadata(
        InitialRows.formatKey(billing, 1), new byte[1], Deadline.createUnlimited());

    assertThat(checkRead(host, "all", 1).uncoveredRanges()).containsExactly(IdRange.ALL);
    assertThat(host.getFingerprint("all")).isNotEqualTo(oldFingerprint);
    assertThat(checkRead(host, "refunds", 1).isComplete()).isTrue();
    sources.isRefused = _ -> false;
    waitUntilComplete(host);
  }

  private void buildAndStop() throws IOException {
    try (ViewHost host = startHost()) {
      waitUntilComplete(host);
    }
  }
}
