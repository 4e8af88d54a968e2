package io.docfed.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.mediator.query.QueryRequest;
import io.docfed.model.id.DocumentId;
import io.docfed.systemtests.fixture.InMemoryFederation;
import io.docfed.systemtests.fixture.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The source of the required field score has no row for the orders 4 to 6. */
class AbsentHeaderPartTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, score: INTEGER}
      sources:
        office: {view: "SELECT id, region FROM orders", %s}
        risk: {view: "SELECT id, score FROM orders", %s}
      """;
  private static final String EXTERNAL = "store: {type: postgresql}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"''|read_only: true", "read_only: true|''", "''|" + EXTERNAL, EXTERNAL + "|''"})
  void filtersAndPagesTreatTheFieldAsNull(String office, String risk, @TempDir Path directory)
      throws IOException {
    List<ObjectNode> orders =
        IntStream.rangeClosed(1, 6)
            .mapToObj(
                id -> Json.createObject().put("id", id).put("region", "N").put("score", 10 * id))
            .toList();
    try (InMemoryFederation federation =
        new InMemoryFederation(FEDERATION.formatted(office, risk), orders, List.of(), directory)) {
      federation.addState(
          orders,
          (source, id) -> source.name().equals("office") || id.compareTo(DocumentId.of(4)) < 0);
      federation.callHook = (_, _) -> 1;
      Map.of(
              "ORDER BY score, id", "123456",
              "ORDER BY score DESC, id", "456321",
              "ORDER BY score", "123654",
              "ORDER BY score NULLS FIRST", "654123",
              "ORDER BY score DESC NULLS LAST LIMIT 1", "3",
              "WHERE score IS NULL", "654",
              "WHERE score IS NOT NULL", "321",
              "WHERE score IS DISTINCT FROM 10", "65432")
          .forEach(
              (clause, expected) ->
                  assertThat(listIds(federation, clause, Principal.ADMINISTRATOR))
                      .as(clause)
                      .isEqualTo(expected));
      Principal restricted =
          new Principal("ann", Role.ANALYST, new AccessPolicy("score IS NOT NULL", Set.of()));
      assertThat(listIds(federation, "", restricted)).isEqualTo("321");
    }
  }

  private static String listIds(InMemoryFederation federation, String clause, Principal user) {
    QueryRequest request =
        InMemoryFederation.createRequest(
            "SELECT id FROM orders " + clause, List.of(), 2, false, false);
    return federation.readAllRows(request, user).stream()
        .map(row -> row.get("id").asText())
        .collect(Collectors.joining());
  }
}
