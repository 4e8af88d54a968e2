package io.docfed.model.config;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FederationChangeTest {
  private static final String STORED =
      """
      document: orders
      identity: {id: BIGINT}
      fields: {region: VARCHAR, total: "DECIMAL(10,2)"}
      sources: {north: {view: "SELECT * FROM orders WHERE region IN ('N', 'NE')", shards: 2}}
      """;

  private static void checkEdit(String original, String replacement) {
    FederationChange.checkCompatible(
        FederationLoader.parse(STORED),
        FederationLoader.parse(STORED.replace(original, replacement.replace("  ", "\n"))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      2)"}      | 2)", note: "VARCHAR?"}
      2}}       | 2}, south: {view: "SELECT * FROM orders WHERE region = 'S'"}}
      'NE'      | 'NE', 'NW'
      shards: 2 | shards: 2, replicas: 2, store: {composite_indexes: [[region, total]]}
      """)
  void acceptsEditThatKeepsDataValid(String original, String replacement) {
    assertThatCode(() -> checkEdit(original, replacement)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      2)"}      | 2)", note: VARCHAR} | the added field note of orders is not nullable
      10,2      | 10,3                | field total of orders
      total     | amount              | field total of orders
      , 'NE'    | ``                  | the view of north no longer selects
      north     | polar               | source north was removed
      shards: 2 | shards: 3           | changed from 2 to 3
      """)
  void rejectsEditThatHidesData(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> checkEdit(original, replacement))
        .hasMessageContaining(expectedMessage);
  }
}
