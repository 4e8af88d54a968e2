package io.docfed.view.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.Fragment;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.RowGrouping;
import io.docfed.model.value.Row;
import io.docfed.rpc.Transport;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupCollectorTest {
  private static final int THREAD_COUNT = 128;
  private static final Fragment HEADER =
      FederationLoader.parse(
              """
              document: orders
              identity: {id: BIGINT}
              fields: {remark: VARCHAR}
              sources:
                shop: {view: "SELECT id, remark FROM orders"}
              """)
          .getSchema()
          .getHeader();

  /** Every thread has read its slice before the first one reports. */
  @ParameterizedTest
  @ValueSource(strings = {"x", "語"})
  void responseFitsOneMessageAndLeavesTheOtherSlicesPending(String character) {
    String remark = character.repeat(500_000);
    GroupCollector collector =
        new GroupCollector(
            new RowGrouping(Atom.of(HEADER), List.of(HEADER.fields().getLast()), List.of()));
    for (int index = 0; index < THREAD_COUNT; index++) {
      collector.addSlice(createRange(index), List.of(Row.of(remark + index)), null);
    }

    ViewOperation.Groups groups = collector.getGroups();
    int groupCount = groups.rows().size();
    assertThat(groupCount * remark.getBytes(StandardCharsets.UTF_8).length)
        .isBetween(1, Transport.MAX_PAYLOAD_BYTES);
    assertThat(groups.pendingRanges())
        .hasSize(THREAD_COUNT - groupCount)
        .startsWith(createRange(groupCount));
  }

  private static IdRange createRange(int index) {
    return IdRange.closed(DocumentId.of(index), DocumentId.of(index));
  }
}
