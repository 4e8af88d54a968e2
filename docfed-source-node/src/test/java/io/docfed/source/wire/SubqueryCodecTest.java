package io.docfed.source.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.io.ByteReader;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.subquery.Subquery;
import io.docfed.source.testing.Orders;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SubqueryCodecTest {
  private final Random random = new Random(1);
  private final Orders orders = new Orders(random);

  private static byte[] encode(Subquery<?> subquery) {
    ByteWriter output = new ByteWriter();
    SubqueryCodec.write(output, subquery);
    return output.toByteArray();
  }

  @Test
  void subqueriesRoundTripThroughTheCodec() {
    for (int i = 0; i < 2000; i++) {
      Subquery<?> subquery = orders.drawSubquery();
      assertThat(SubqueryCodec.read(Orders.SCHEMA, new ByteReader(encode(subquery))))
          .isEqualTo(subquery);
    }
  }

  @Test
  void mutatedSubqueriesAreValidOrRejected() {
    int rejectedCount = 0;
    for (int i = 0; i < 200_000; i++) {
      byte[] bytes = encode(orders.drawSubquery());
      for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(1 << random.nextInt(9));
      }
      Subquery<?> decoded;
      try {
        decoded = SubqueryCodec.read(Orders.SCHEMA, new ByteReader(bytes));
      } catch (IllegalArgumentException rejected) {
        rejectedCount++;
        continue;
      }
      assertThat(SubqueryCodec.read(Orders.SCHEMA, new ByteReader(encode(decoded))))
          .isEqualTo(decoded);
    }
    assertThat(rejectedCount).isBetween(1000, 199_000);
  }
}
