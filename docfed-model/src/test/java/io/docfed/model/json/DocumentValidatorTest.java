package io.docfed.model.json;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.catalog.Federation;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.schema.Fragment;
import io.docfed.model.value.Row;
import org.junit.jupiter.api.Test;

class DocumentValidatorTest {
  private final Federation federation =
      FederationLoader.parse(
          """
          document: orders
          identity: {id: BIGINT}
          fields: {mode: VARCHAR, risk: BIGINT}
          sources:
            low: {view: "SELECT id, mode, risk FROM orders WHERE risk < 50 AND mode IN ('SEA')"}
            high: {view: "SELECT id, mode, risk FROM orders WHERE risk >= 50 AND mode IN ('SEA')"}
          """);

  private Row createHeader(String mode) {
    Fragment header = federation.getSchema().getHeader();
    return new Row(
        header.fields().stream()
            .map(field -> field.name().equals("mode") ? mode : (Object) 87654L)
            .toArray());
  }

  @Test
  void refusalOfAChangeQuotesNoStoredValue() {
    assertThatThrownBy(
            () ->
                DocumentValidator.checkHeaderGroup(
                    federation.getRootGroup(), createHeader("SEA"), createHeader("RAIL")))
        .hasMessage("no source holds orders with mode = 'RAIL' AND its stored values");
  }
}
