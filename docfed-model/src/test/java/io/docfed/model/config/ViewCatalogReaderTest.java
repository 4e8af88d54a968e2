package io.docfed.model.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.MaterializedView;
import io.docfed.model.catalog.ViewCatalog;
import io.docfed.model.catalog.ViewContent;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Field;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewCatalogReaderTest {
  private static final String ORDERS =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields:
        region: VARCHAR
        code: VARCHAR
        note: VARCHAR?
      collections:
        items: {number: INTEGER, kind: VARCHAR, price: "DECIMAL(18,2)?"}
        tags: {tag: VARCHAR}
      templates:
        region:
          view: SELECT order_id, region, code, tags FROM orders WHERE region = $1
          capabilities: {equality: [code]}
      sources:
        north: {template: region, parameters: [N]}
        south: {template: region, parameters: [S]}
        east: {template: region, parameters: [E]}
        west: {template: region, parameters: [W]}
        notes: {view: "SELECT order_id, note FROM orders"}
        shop: {view: "SELECT order_id, items FROM orders"}
      """;
  private static final String VIEWS =
      """
      materialized_views:
        all: {fields: [code, items.kind], indexes: [code, kind, margin], expressions: {margin:
          "sum(price) FILTER (WHERE kind = 'SALE') - coalesce(sum(price) FILTER (WHERE price >= -1 AND kind = 'COST'), 0) + count(items)"}}
        sales: {fields: [code], where: "items.kind = 'SALE'", placement: mediators}
      """;

  @Test
  void copiesPartitionsByDefault() {
    MaterializedView view = FederationLoader.parse(ORDERS).getMaterializedViews().getFirst();
    assertThat(view.source().views())
        .extracting(FragmentView::fields)
        .hasToString("[[_version, region, code], [tag]]");
    assertThat(view.source().capabilities().filters().keySet())
        .extracting(Field::name)
        .containsOnly("region", "code");
    assertThat(FederationLoader.parse(ORDERS + "materialized_views: {}").getMaterializedViews())
        .isEmpty();
  }

  @Test
  void storesKeysFilterFieldsAndPartitioningFields() {
    MaterializedView view = FederationLoader.parse(ORDERS + VIEWS).getMaterializedViews().getLast();
    assertThat(view.source().views())
        .extracting(FragmentView::fields)
        .hasToString("[[_version, region, code], [number, kind]]");
    assertThat(view.filter()).hasToString("items(kind = 'SALE')");
    assertThat(view.placement()).isEqualTo(MaterializedView.Placement.MEDIATORS);
  }

  @Test
  void maintainsExpressionThroughOverflowAndNull() {
    MaterializedView view =
        FederationLoader.parse(ORDERS + VIEWS).getMaterializedViews().getFirst();
    Field margin = view.expressions().getFirst().field();
    long price = 999_999_999_999_999_999L;
    List<Row> items =
        LongStream.range(0, 20).mapToObj(number -> Row.of(number, "SALE", price)).toList();
    Row header =
        view.createStoredDocument(
                new Document(
                    DocumentId.of(1), List.of(List.of(Row.of(0L, "N", "a")), items, List.of())))
            .getHeader();
    assertThat(header.get(margin)).isEqualTo(Long.MAX_VALUE);
    for (Row item : items.subList(1, items.size())) {
      header = applyChange(view, header, new RowChange(1, item, null));
    }
    assertThat(header.get(margin)).isEqualTo(price + 100);
    header = applyChange(view, header, new RowChange(1, null, Row.of(30L, "COST", 7L)));
    assertThat(header.get(margin)).isEqualTo(price + 200 - 7);
    header = applyChange(view, header, new RowChange(1, items.getFirst(), Row.of(0L, "SALE")));
    assertThat(header.get(margin)).isNull();
  }

  private static Row applyChange(MaterializedView view, Row header, RowChange change) {
    return view.createStoredHeader(
        header,
        Streams.zip(
                view.aggregates().stream(),
                view.readAggregates(header).stream(),
                (aggregate, value) -> aggregate.applyChange(value, change))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"read_only: true", "allow_copies: false"})
  void neverCopiesSourceThatForbidsIt(String setting) {
    ViewCatalog catalog =
        FederationLoader.parse(
                ORDERS
                        .replace("shop: {", "shop: {" + setting + ", ")
                        .replace("west: {", "west: {" + setting + ", ")
                    + VIEWS)
            .getViewCatalog();
    assertThat(catalog.views()).hasToString("[all]");
    MaterializedView view = catalog.views().getFirst();
    assertThat(view.source().views())
        .extracting(FragmentView::fields)
        .hasToString("[[_version, region, code]]");
    assertThat(view.excludedPartitions()).hasToString("[west]");
    assertThat(catalog.warnings())
        .hasSize(4)
        .contains("view sales is omitted: [shop] is read-only or has allow_copies: false");
  }

  @Test
  void contentFollowsFieldsThroughChangesOfTheSchema() {
    String first =
        ORDERS + VIEWS.replace("fields: [code, items.kind]", "fields: [\"*\", items.kind]");
    String widened =
        first
            .replace("  note: VARCHAR?", "  note: VARCHAR?\n  rank: INTEGER?")
            .replace("code, tags FROM", "code, rank, tags FROM");
    assertThat(parseContent(first).canServe(parseContent(widened))).as("an added field").isTrue();
    assertThat(parseContent(widened.replace("\"*\"", "code")).canServe(parseContent(widened)))
        .as("a field that was not stored")
        .isFalse();
    String moved =
        first.replace("kind: VARCHAR, price:", "kind: VARCHAR, cost: \"DECIMAL(18,2)?\", price:");
    assertThat(parseContent(first).canServe(parseContent(moved)))
        .as("another summed field with the same name")
        .isFalse();
  }

  private static ViewContent parseContent(String text) {
    return FederationLoader.parse(text).getMaterializedViews().getFirst().content();
  }

  @Test
  void describesEveryValueOfLongFilter() {
    String text =
        ORDERS
            + "materialized_views: {some: {fields: code, where: \"number IN (1,2,3,4,5,6,7,8,9,10,11)\"}}";
    assertThat(FederationLoader.parse(text).getMaterializedViews().getFirst().content())
        .isNotEqualTo(
            FederationLoader.parse(text.replace(",11", ",12"))
                .getMaterializedViews()
                .getFirst()
                .content());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {fields: [cod]} | did you mean
          {fields: [note]} | note is at [notes]
          {fields: [code], indexes: [kind]} | selects no field "kind"
          {fields: [code, kind], indexes: [[code, kind]]} | fields of one fragment
          {fields: [items], prefix_indexes: [price]} | has no prefix filter
          {fields: [code], where: "code = 'a' AND kind = 'b'"} | one item of one collection
          {fields: [code], where: "code = 'a' OR code = 'b'"} | only be joined by AND
          {fields: [code], expressions: {top: max(price)}} | expected sum, count or coalesce
          {fields: [code], expressions: {top: sum(kind)}} | numeric field of a collection
          {fields: [code], expressions: {top: sum(price) * 2}} | adds and subtracts
          {fields: [code], expressions: {code: sum(price)}} | not be a header field's
          {fields: [code], placement: disk} | expected auto or mediators
          """)
  void namesLineOfInvalidDefinition(String definition, String message) {
    assertThatThrownBy(
            () -> FederationLoader.parse(ORDERS + "materialized_views:\n  invalid: " + definition))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("federation.yaml:22: materialized_views.invalid")
        .hasMessageContaining(message);
  }
}
