package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A document's counts and sums are computed by its sources, in whichever clause they appear. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AggregatePushdownTest {
  private static final int ITEM_COUNT = 5000;

  private LocalFederation federation;

  @BeforeAll
  void startFederation() throws Exception {
    DossierBuilder large = new DossierBuilder(1, "P01");
    for (int i = 0; i < ITEM_COUNT; i++) {
      large.addLineItem("0101", "1.00");
    }
    federation =
        LocalFederation.start(
            new CustomsConfig(1).toTree(),
            List.of(
                large.build(), new DossierBuilder(2, "P01").addLineItem("0101", "1.00").build()),
            1);
  }

  @AfterAll
  void stopFederation() throws Exception {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT sum(duty) FROM d.line_items) AS n FROM dossiers d WHERE dossier_id = 1",
        "SELECT 5000 AS n FROM dossiers d ORDER BY (SELECT count(*) FROM d.line_items) DESC LIMIT 1",
        "SELECT dossier_id, sum(duty) AS n FROM line_items WHERE hs_code = '0101' GROUP BY 1 ORDER BY 2 DESC",
        "SELECT count(*) AS n FROM dossiers d JOIN d.line_items ON true GROUP BY d.dossier_id HAVING sum(duty) > 1",
        "SELECT count(duty) AS n FROM dossiers d LEFT JOIN d.line_items ON true GROUP BY d.dossier_id ORDER BY 1 DESC",
        "SELECT max((SELECT sum(duty) FROM d.line_items)) AS n FROM dossiers d GROUP BY port",
        "SELECT n FROM dossiers JOIN (SELECT dossier_id, count(*) AS n FROM line_items GROUP BY 1) t USING (dossier_id) WHERE n > 1"
      })
  void movesNoItems(String sql) {
    JsonNode answer = federation.getClient(0).sendQuery(sql).requireSuccess();

    assertThat(answer.at("/rows/0/n").asInt()).isEqualTo(ITEM_COUNT);
    assertThat(answer.at("/stats/bytes_from_sources").asInt()).isLessThan(ITEM_COUNT / 10);
  }

  @Test
  void groupsAJoinWhoseConditionReadsADocumentAggregate() {
    JsonNode answer =
        federation
            .getClient(0)
            .sendQuery(
                "SELECT count(*) AS n FROM dossiers d JOIN d.line_items i ON true"
                    + " WHERE (SELECT sum(duty) FROM d.line_items) > 1 OR i.hs_code = '0202'"
                    + " GROUP BY d.port")
            .requireSuccess();

    assertThat(answer.at("/rows/0/n").asInt()).isEqualTo(ITEM_COUNT);
  }
}
