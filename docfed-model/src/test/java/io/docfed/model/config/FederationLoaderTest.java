package io.docfed.model.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.Federation;
import io.docfed.model.catalog.SourceMode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FederationLoaderTest {
  private static final String ORDERS =
      """
      document: orders
      identity: {order_id: BIGINT}
      fields:
        region: VARCHAR
        total: DECIMAL(10,2)
        note: VARCHAR?
      collections:
        items: {number: INTEGER, shipped: DATE}
        tags: {tag: VARCHAR}
      sources:
        north: {view: "SELECT order_id, region, total, tags FROM orders WHERE region IN ('N', 'NE')"}
        south: {view: "SELECT order_id, region, total, tags FROM orders WHERE region = 'S'", shards: 2}
        notes: {view: "SELECT order_id, note FROM orders", read_only: true, capabilities: {equality: note}}
        old: {view: "SELECT order_id, items FROM orders WHERE items.shipped < '2020-01-01'"}
        new: {view: "SELECT order_id, items FROM orders WHERE shipped >= DATE '2020-01-01'"}
      """;

  @Test
  void loadsCustomsExample() throws IOException {
    Federation federation = FederationLoader.load(Path.of("../examples/customs/federation.yaml"));
    assertThat(federation.getSources()).hasSize(33);
    assertThat(federation.getRootGroup().sources()).hasSize(30);
    assertThat(federation.getRootGroup().fields())
        .isEqualTo(federation.getSchema().getHeader().fields());
    assertThat(federation.findSource("port-07").getHeaderSelection()).hasToString("[port = 'P07']");
    Capabilities tariff = federation.findSource("tariff").capabilities();
    assertThat(tariff.scan()).isFalse();
    assertThat(tariff.bindingFields()).hasToString("[hs_code]");
    assertThat(federation.findSource("lab").capabilities().maxBoundIds()).isEqualTo(1000);
  }

  @Test
  void groupsSplitHeaderAndPartitionedCollection() {
    Federation federation = FederationLoader.parse(ORDERS);
    assertThat(federation.getGroups())
        .extracting(group -> group.fields() + " at " + group.sources())
        .containsExactly(
            "[_version, region, total] at [north, south]",
            "[note] at [notes]",
            "[number, shipped] at [old, new]",
            "[tag] at [north, south]");
    assertThat(federation.getShards()).hasSize(6);
    assertThat(federation.findSource("notes").readOnly()).isTrue();
  }

  @Test
  void readsModeInsteadOfReadOnlyFlag() {
    Federation federation =
        FederationLoader.parse(ORDERS.replace("read_only: true", "mode: read_only"));
    assertThat(federation.findSource("notes").mode()).isEqualTo(SourceMode.READ_ONLY);
    assertThat(federation.findSource("north").mode()).isEqualTo(SourceMode.MANAGED);
    assertThatThrownBy(
            () -> FederationLoader.parse(ORDERS.replace("read_only:", "mode: managed, read_only:")))
        .hasMessageContaining("sources.notes.read_only: cannot be combined with mode");
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() {
    assertThat(FederationLoader.parse((char) 0xFEFF + ORDERS.replace("\n", "\r\n")).getSources())
        .hasSize(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      region = 'S'       | region IN ('S', 'NE') | :12: sources.south: overlap: north (line 11) also holds region, total where region = 'NE'
      total, tags FROM orders WHERE region = | total FROM orders WHERE region = | gap: no source holds tags where region = 'S'
      DATE '2020-01-01'  | '2020-01-02'          | gap: no source holds items where shipped = '2020-01-01'
      shipped <          | shipped <=            | :15: sources.new: overlap: old (line 14)
      note: VARCHAR?     | `note: VARCHAR?\\n  due: DATE` | gap: no source holds due
      read_only          | readonly              | :13: sources.notes.readonly: unknown key; did you mean "read_only"?
      equality: note     | equality: notes       | :13: sources.notes.capabilities.equality: the view selects no field "notes"; did you mean "note"?
      equality: note     | range: note           | note is VARCHAR, which has no range filter
      equality: note     | top_k: note           | note must be a required header field
      order_id, note     | order_id, nite        | has no field or collection "nite"; did you mean "note"?
      region = 'S'       | region = 'S' OR 1     | unexpected "OR"
      region = 'S'       | region = $1           | "parameters" has 0 values
      DECIMAL(10,2)      | DECIMAL(30,2)         | :5: fields.total: a DECIMAL needs a precision in 1..18
      number: INTEGER    | number: "INTEGER?"    | cannot be nullable
      shards: 2          | shards: 0             | 0 is not in 1..4096
      new:               | old:                  | :15: sources.old: is already defined on line 14
      tag: VARCHAR}      | tag: VARCHAR          | :10: invalid YAML
      """)
  void namesErrorAndLine(String original, String replacement, String expectedMessage) {
    String yaml = ORDERS.replace(original, replacement.replace("\\n", "\n"));
    assertThatThrownBy(() -> FederationLoader.parse(yaml))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
