package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.Principal;
import io.docfed.model.Deadline;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.value.Row;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view's header lets the prepare start early, but only the source's header may commit. */
class PredictedHeaderTest extends AmendmentFixture {
  private static final String UPDATE = "'set': {'note': 'b'}, 'expected_version': 1";

  private final CompletableFuture<Void> headerResponse = new CompletableFuture<>();

  PredictedHeaderTest() {
    super(
        FederationLoader.parse(
            """
            document: orders
            identity: {order_id: BIGINT}
            fields: {region: VARCHAR, total: INTEGER, note: VARCHAR}
            sources:
              north: {view: "SELECT order_id, region, total, note FROM orders WHERE region = 'N'"}
              south: {view: "SELECT order_id, region, total, note FROM orders WHERE region = 'S'"}
            """));
  }

  @BeforeEach
  void createOrderAndDelayItsHeaderUntilAPrepare() {
    commit("'create': {'region': 'N', 'total': 10, 'note': 'a'}");
    log.readHead(Deadline.createUnlimited());
    commitCallCount.set(0);
    sources.responseGates.put("north", headerResponse);
    stepListener = _ -> headerResponse.complete(null);
  }

  @Test
  void prepareDoesNotWaitForTheSourcesHeader() {
    headerResponse.orTimeout(10, TimeUnit.SECONDS);

    assertThat(sendUpdate(Row.of(1L, "N", 10L, "a"))).isEqualTo(new AmendmentOutcome.Committed(2));
    assertThat(listRows("north")).containsExactly("[2, N, 10, b]");
  }

  @ParameterizedTest
  @CsvSource({"1, N, 99", "1, S, 10", "7, N, 10"})
  void wrongHeaderIsNeitherCommittedNorACauseOfRefusal(long version, String region, long total) {
    headerResponse.completeOnTimeout(null, 200, TimeUnit.MILLISECONDS);

    assertThat(sendUpdate(Row.of(version, region, total, "a")))
        .isEqualTo(new AmendmentOutcome.Committed(2));
    assertThat(commitCallCount).hasValue(1);
    assertThat(listRows("north")).containsExactly("[2, N, 10, b]");
    assertThat(listRows("south")).isEmpty();
  }

  @Test
  void unreachableSourceThatWasWronglyPredictedRefusesNothing() {
    sources.unreachable.add("south");

    assertThat(sendUpdate(Row.of(1L, "S", 10L, "a"))).isEqualTo(new AmendmentOutcome.Committed(2));
  }

  private AmendmentOutcome sendUpdate(Row predictedHeader) {
    hintedLocation = predictedHeader;
    return send(
        createCoordinator(AmendmentCoordinator.Peers.NONE),
        createBody("id", UPDATE),
        Principal.ADMINISTRATOR);
  }
}
