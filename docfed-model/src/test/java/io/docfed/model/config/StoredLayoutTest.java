package io.docfed.model.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredLayoutTest {
  private static final String ORIGINAL =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, clerk: VARCHAR, total: BIGINT}
      collections:
        notes: {number: INTEGER}
        items: {number: INTEGER, price: BIGINT, weight: BIGINT}
      sources:
        office: {view: "SELECT *, notes, items FROM orders"}
      """;

  @Test
  void appendedFieldNeedsNoLayout() {
    String edited = ORIGINAL.replace("total: BIGINT", "total: BIGINT, fee: 'BIGINT?'");
    assertThat(continueFrom(ORIGINAL, edited)).isEqualTo(edited);
  }

  @Test
  void insertedFieldTakesTheNextPosition() {
    Fragment header =
        parseAfter(ORIGINAL, ORIGINAL.replace("clerk:", "fee: 'BIGINT?', clerk:")).getHeader();
    assertThat(header.getField("clerk").index()).isEqualTo(2);
    assertThat(header.getField("fee").index()).isEqualTo(4);
  }

  @Test
  void droppedFieldAndCollectionKeepTheirPositionsWhenTheirNamesReturn() {
    String dropped =
        continueFrom(
            ORIGINAL,
            ORIGINAL
                .replace("clerk: VARCHAR, ", "")
                .replace("  notes: {number: INTEGER}\n", "")
                .replace("notes, ", ""));
    Schema schema = FederationLoader.parse(dropped).getSchema();
    assertThat(schema.getHeader().findField(2)).isNull();
    assertThat(schema.getHeader().getField(3).name()).isEqualTo("total");
    assertThat(schema.findFragment(1)).isNull();
    assertThat(schema.getFragment(2).name()).isEqualTo("items");

    Schema restored = parseAfter(dropped, ORIGINAL);
    assertThat(restored.getHeader().getField("clerk").index()).isEqualTo(4);
    assertThat(restored.getCollection("notes").index()).isEqualTo(3);
  }

  @Test
  void renameKeepsThePositionAndCanStayInTheFile() {
    String edited =
        ORIGINAL
                .replace("items", "lines")
                .replace("price:", "cost:")
                .replace("clerk: VARCHAR", "agent: VARCHAR, clerk: 'DATE?'")
            + "renamed: {items: lines, lines.price: cost, clerk: agent}\n";
    for (String previous : List.of(ORIGINAL, continueFrom(ORIGINAL, edited))) {
      Schema schema = parseAfter(previous, edited);
      assertThat(schema.getFragment(2).getField(1).name()).isEqualTo("cost");
      assertThat(schema.getHeader().getField("agent").index()).isEqualTo(2);
      assertThat(schema.getHeader().getField("clerk").index()).isEqualTo(4);
    }
  }

  @Test
  void refusesAnotherKeyAndARenameToAnUndeclaredName() {
    assertThatThrownBy(
            () -> continueFrom(ORIGINAL, ORIGINAL.replace("number: INTEGER, price", "price")))
        .hasMessageContaining("edited.yaml:6: collections.items.price: the first field");
    assertThatThrownBy(() -> continueFrom(ORIGINAL, ORIGINAL + "renamed: {clerk: agent}\n"))
        .hasMessageContaining("edited.yaml:9: renamed.clerk: the file declares no \"agent\"");
  }

  private static String continueFrom(String previous, String edited) {
    return FederationLoader.continueLayout(
        "edited.yaml", edited, StoredLayout.of(FederationLoader.parse(previous)));
  }

  private static Schema parseAfter(String previous, String edited) {
    return FederationLoader.parse(continueFrom(previous, edited)).getSchema();
  }
}
