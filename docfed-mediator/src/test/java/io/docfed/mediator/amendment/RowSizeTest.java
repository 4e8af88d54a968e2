package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.config.FederationLoader;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A row that is accepted fits a later commit twice. */
class RowSizeTest extends AmendmentFixture {
  private static final String TEXT_FIELDS = formatFields(9, "text_%d: 'VARCHAR?'");

  RowSizeTest() {
    super(
        FederationLoader.parse(
            """
            document: orders
            identity: {order_id: BIGINT}
            fields: {%s}
            collections: {items: {number: INTEGER, %s}}
            sources: {shop: {view: "SELECT *, items FROM orders"}}
            """
                .formatted(TEXT_FIELDS, TEXT_FIELDS)));
  }

  @Test
  void refusesARowThatCouldNotBeAmended() {
    String value = "'" + "x".repeat(1_048_000) + "'";
    String tooLarge = formatFields(9, "'text_%d': " + value);
    assertThat(describeRefusal(amend("'create': {" + tooLarge + "}")))
        .startsWith("LIMIT_EXCEEDED: a row of orders");
    assertThat(describeRefusal(amend("'create': {'items': [{'number': 1, " + tooLarge + "}]}")))
        .startsWith("LIMIT_EXCEEDED: a row of items");

    commit("'create': {" + formatFields(7, "'text_%d': " + value) + "}");

    assertThat(describeRefusal(amend("'set': {'text_8': " + value + "}")))
        .startsWith("LIMIT_EXCEEDED: a row of orders");
    commit("'set': {'text_8': 'small'}");
  }

  static String formatFields(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }
}
