package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import io.docfed.systemtests.fixture.ApiClient;
import io.docfed.systemtests.fixture.ApiResponse;
import io.docfed.systemtests.fixture.CustomsConfig;
import io.docfed.systemtests.fixture.DossierBuilder;
import io.docfed.systemtests.fixture.LocalFederation;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Large values and statements are answered in bounded messages and memory, or refused. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LargeValuesTest {
  private static final int DOSSIER_COUNT = 5000;
  private static final String PADDING = "x".repeat(10_000);

  private LocalFederation federation;
  private ApiClient client;

  @BeforeAll
  void startFederation() throws Exception {
    federation =
        LocalFederation.start(
            new CustomsConfig(1).toTree(),
            IntStream.rangeClosed(1, DOSSIER_COUNT)
                .mapToObj(
                    id ->
                        new DossierBuilder(id, "P01")
                            .set("container_number", "%04d%s".formatted(id % 2500, PADDING))
                            .build())
                .toList(),
            1);
    client = federation.getClient(0);
  }

  @AfterAll
  void stopFederation() throws Exception {
    federation.close();
  }

  @Test
  void ordersByValuesThatExceedOneMessage() {
    assertThat(
            client
                .sendQuery("SELECT dossier_id FROM dossiers ORDER BY container_number LIMIT 4")
                .getColumn("dossier_id"))
        .containsExactly("5000", "2500", "2501", "1");
  }

  @Test
  void groupsByValuesThatExceedOneMessage() {
    ApiResponse response =
        client.sendQuery(
            "SELECT count(*) FROM dossiers GROUP BY container_number ORDER BY 1 OFFSET 2498");

    assertThat(response.getColumn("count")).containsExactly("2", "2");
  }

  @Test
  void pagesThroughAStatementOfAlmostOneMebibyte() {
    String values =
        IntStream.range(0, 28_000)
            .mapToObj(i -> "'" + Hashing.sha256().hashInt(i).toString().substring(0, 32) + "'")
            .collect(Collectors.joining(","));

    assertThat(
            readIds(
                "SELECT dossier_id FROM dossiers WHERE dossier_id < 6 AND mrn NOT IN ("
                    + values
                    + ")"))
        .containsExactly("5", "4", "3", "2", "1");
  }

  @Test
  void pagesThroughSortKeysThatExceedACursor() {
    String keys =
        IntStream.range(0, 300)
            .mapToObj(i -> "container_number || " + i)
            .collect(Collectors.joining(","));

    assertThat(
            readIds(
                "SELECT dossier_id FROM dossiers WHERE dossier_id < 7 ORDER BY "
                    + keys
                    + " OFFSET 1"))
        .containsExactly("2", "3", "4", "5", "6");
  }

  @Test
  void likeWithALongPatternFinishesWithinTheTimeout() {
    for (String pattern : List.of("%" + "a".repeat(10_000) + "b%", "%" + "a_".repeat(500) + "b%")) {
      ObjectNode query =
          ApiClient.createQuery(
              "SELECT count(*) FROM dossiers WHERE dossier_id <= 1000 AND mrn || $1 LIKE $2",
              "a".repeat(20_000),
              pattern);

      assertThat(client.sendQuery(query).getColumn("count")).containsExactly("0");
    }
  }

  /** Unmetered, each statement would compute for hours. The second is a constant. */
  @Test
  void longEvaluationsEndAtTheTimeout() {
    for (String text : List.of("mrn || $1", "$1")) {
      String filter =
          IntStream.range(0, 1000)
              .mapToObj(i -> text + " || " + i + " LIKE $2")
              .collect(Collectors.joining(" OR "));
      ObjectNode query =
          ApiClient.createQuery(
              "SELECT count(*) FROM dossiers WHERE " + filter,
              "a".repeat(600_000),
              "%" + "a_".repeat(150_000) + "b%");

      client.sendQuery(query.put("timeout_ms", 300)).requireError(504, "TIMEOUT");
      assertThat(client.isHealthy()).isTrue();
    }
  }

  @Test
  void refusesARowThatWouldExhaustTheHeap() {
    String columns = String.join(",", Collections.nCopies(1600, "carrier || $1"));

    assertThat(
            client
                .sendQuery("SELECT " + columns + " FROM dossiers ORDER BY mrn", "a".repeat(900_000))
                .requireError(413, "LIMIT_EXCEEDED"))
        .contains("one row");
  }

  private List<String> readIds(String sql) {
    return client.fetchAllPages(ApiClient.createQuery(sql).put("page_size", 2)).stream()
        .flatMap(page -> page.getColumn("dossier_id").stream())
        .toList();
  }
}
