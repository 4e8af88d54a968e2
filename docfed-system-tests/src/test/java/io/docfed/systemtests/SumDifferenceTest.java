package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.Json;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A threshold on a difference of sums skips most subtrahends, and loses no document by it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SumDifferenceTest {
  private static final int DOSSIER_COUNT = 12_000;

  /** From this id on, every dossier has a negative payment. */
  private static final int FIRST_REFUNDED_ID = 9_001;

  private static final String DUTY = "(SELECT sum(duty) FROM d.line_items)";
  private static final String PAID = "(SELECT sum(amount) FROM d.payments WHERE status = 'PAID')";
  private static final String GAP = DUTY + " - COALESCE(" + PAID + ", 0)";

  private LocalFederation federation;
  private ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {

    federation =
        LocalFederation.start(
            new CustomsConfig(3).removeViews().setCopies("treasury", 2, 1).toTree(),
            LongStream.rangeClosed(1, DOSSIER_COUNT)
                .mapToObj(SumDifferenceTest::createDossier)
                .toList(),
            1,
            Json.createObject());
    client = federation.getClient(0);
  }

  @AfterAll
  void stopFederation() throws Exception {
    federation.close();
  }

  /** Large duties, negative payments and missing items are each rare, and coincide at some ids. */
  private static ObjectNode createDossier(long id) {
    DossierBuilder dossier = new DossierBuilder(id);
    if (id % 7 != 0) {
      dossier.addLineItem("0101", id % 101 == 0 ? "100.00" : id % 103 == 0 ? "500.00" : "10.00");
    }
    if (id % 5 != 0) {
      dossier.addPayment(id % 3 == 0 ? "UNPAID" : "PAID", "10.00");
    }
    if (id % 499 == 0 || id >= FIRST_REFUNDED_ID) {
      dossier.addPayment("PAID", id % 499 == 0 ? "-400.00" : "-1.00");
    }
    return dossier.build();
  }

  /** A product is not linear, so the second filter has no prefilter. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        GAP + " > 100",
        GAP + " >= 100",
        GAP + " = 100",
        GAP + " > 99.999",
        "100 < " + GAP,
        "COALESCE(" + DUTY + ", 0) - " + PAID + " > 100",
        "COALESCE(" + DUTY + ", 200) - " + PAID + " > 100",
        DUTY + " - COALESCE(" + PAID + ", -200) > 100",
        "-" + PAID + " + " + DUTY + " - 20 >= 70",
        PAID + " + 90 <= " + DUTY,
        DUTY + " - (SELECT count(*) FROM d.payments) > 99"
      })
  void returnsSameDossiersAsWithoutPrefilter(String filter) {
    for (int maxId : List.of(FIRST_REFUNDED_ID - 1, DOSSIER_COUNT)) {
      assertThat(search(filter, maxId).get("rows"))
          .isNotEmpty()
          .isEqualTo(search(hideFromPrefilter(filter), maxId).get("rows"));
    }
  }

  @Test
  void movesFewerBytesThanWithoutPrefilter() {
    String filter = GAP + " > 100";

    assertThat(countSourceBytes(filter))
        .isLessThan(countSourceBytes(hideFromPrefilter(filter)) * 2 / 3);
  }

  private static String hideFromPrefilter(String filter) {
    return filter.replace(DUTY, "(1 * " + DUTY + ")");
  }

  private long countSourceBytes(String filter) {
    return search(filter, FIRST_REFUNDED_ID - 1).at("/stats/bytes_from_sources").asLong();
  }

  private JsonNode search(String filter, int maxId) {
    return client
        .sendQuery(
            "SELECT dossier_id FROM dossiers d WHERE dossier_id <= %d AND %s ORDER BY dossier_id LIMIT 1000"
                .formatted(maxId, filter))
        .requireSuccess();
  }
}
