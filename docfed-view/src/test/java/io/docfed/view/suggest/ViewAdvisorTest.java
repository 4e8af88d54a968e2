package io.docfed.view.suggest;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.catalog.ViewCatalog;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.json.JsonInput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ViewAdvisorTest {
  private static final String FEDERATION =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, customer: VARCHAR, day: DATE}
      collections:
        lines: {number: INTEGER, product: VARCHAR, price: "DECIMAL(10,2)", shipped: DATE}
        checks: {number: INTEGER, result: VARCHAR}
      sources:
        north: {view: "SELECT id, * FROM orders WHERE region = 'N'"}
        south: {view: "SELECT id, * FROM orders WHERE region = 'S'"}
        shop: {view: "SELECT id, lines FROM orders", capabilities: {required_binding: [id]}}
        lab: {view: "SELECT id, checks FROM orders"}
      """;
  private static final String PRODUCT = "EXISTS (SELECT 1 FROM d.lines l WHERE l.product = $1)";

  private static List<ViewAdvisor.Proposal> proposeViews(String federationText) throws IOException {
    ViewAdvisor advisor = new ViewAdvisor(FederationLoader.parse(federationText));
    for (int index = 0; index < 100; index++) {
      List<@Nullable Object> value = List.of("v" + index);
      advisor.addStatement(
          "SELECT * FROM orders d WHERE region = 'N' AND EXISTS (SELECT 1 FROM d.checks c WHERE c.result = 'it''s') AND "
              + PRODUCT
              + " ORDER BY day",
          value);
      advisor.addStatement("SELECT * FROM orders d WHERE " + PRODUCT, value);
      advisor.addStatement(
          "SELECT * FROM orders d WHERE (SELECT count(*) FROM d.checks) + $1"
              + " < coalesce((SELECT sum(price) FROM d.lines WHERE shipped > '2026-01-01' AND price >= -1.5), 0)",
          List.of(String.valueOf(index)));
    }
    assertThat(advisor.addStatement("SELECT nothing FROM orders", List.of())).isFalse();
    List<ViewAdvisor.Proposal> proposals = advisor.proposeViews(0.05);
    Map<String, Object> section = new LinkedHashMap<>();
    proposals.forEach(proposal -> section.put(proposal.name(), proposal.definition()));
    ViewCatalog catalog =
        FederationLoader.parse(
                federationText
                    + "materialized_views: "
                    + JsonInput.MAPPER.writeValueAsString(section))
            .getViewCatalog();
    assertThat(catalog.views()).hasSameSizeAs(proposals);
    assertThat(catalog.warnings()).isEmpty();
    return proposals;
  }

  @Test
  void proposesFilteredViewForFrequentConstant() throws IOException {
    assertThat(proposeViews(FEDERATION))
        .extracting(ViewAdvisor.Proposal::definition)
        .containsExactly(
            Map.of(
                "fields",
                List.of("region", "customer", "day"),
                "expressions",
                Map.of(
                    "expression_1",
                    "count(checks) - coalesce(sum(lines.price) FILTER"
                        + " (WHERE lines.shipped >= '2026-01-02' AND lines.price >= -1.50), 0)")),
            Map.of(
                "where",
                "checks.result = 'it''s'",
                "fields",
                List.of("region", "day", "lines.product", "checks.result")));
  }

  @Test
  void proposesNothingOfSourceThatForbidsCopies() throws IOException {
    assertThat(proposeViews(FEDERATION.replace("lab: {", "lab: {allow_copies: false, ")))
        .extracting(ViewAdvisor.Proposal::definition)
        .containsExactly(Map.of("fields", List.of("region", "customer", "day")));
  }
}
