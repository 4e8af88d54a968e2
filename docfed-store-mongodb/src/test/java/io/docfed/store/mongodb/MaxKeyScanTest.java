package io.docfed.store.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A first load of several ranges, whose last document has the largest BSON value as its id. */
class MaxKeyScanTest {
  @Test
  void readsThatDocument() {
    String documents =
        IntStream.rangeClosed(1, 10_010)
            .mapToObj(
                "{_id: %1$d, id: %1$d, amount: 1, cart: {items: [{number: 1, quantity: 1}]}}, "
                    ::formatted)
            .collect(Collectors.joining("", "", "{_id: {$maxKey: 1}, id: 20000, amount: 7}"));
    try (LiveOrders source = LiveOrders.loadNested(MongoServer.getShared(), documents)) {
      assertThat(source.readMirror().getLast()).isEqualTo("20000|7");
    }
  }
}
