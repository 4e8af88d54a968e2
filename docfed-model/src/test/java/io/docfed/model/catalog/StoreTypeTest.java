package io.docfed.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.config.FederationLoader;
import io.docfed.model.config.ShardRangeReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreTypeTest {
  /** A third party's declaration, named in this module's test resources. */
  public static final class HeapStoreType implements StoreType {
    @Override
    public String getName() {
      return "heap";
    }

    @Override
    public StoreProperties getProperties() {
      return new StoreProperties(false, true, false);
    }
  }

  @Test
  void typeWithoutDeclarationIsExternal() {
    assertThat(parseFederation("ledger").findSource("orders").store().getProperties())
        .isEqualTo(StoreProperties.EXTERNAL);
  }

  @ParameterizedTest
  @CsvSource({"embedded, true", "heap, true", "ledger, false"})
  void declaredPropertiesDecideWhetherShardsMayBeRanges(String type, boolean expected) {
    Federation federation = parseFederation(type);
    assertThat(
            ShardRangeReader.supportsRanges(
                federation.getSchema(), federation.findSource("orders")))
        .isEqualTo(expected);
  }

  private static Federation parseFederation(String storeType) {
    return FederationLoader.parse(
        """
        document: orders
        identity: {id: BIGINT}
        fields: {region: VARCHAR}
        sources:
          orders: {view: "SELECT id, region FROM orders", store: {type: %s}}
        """
            .formatted(storeType));
  }
}
