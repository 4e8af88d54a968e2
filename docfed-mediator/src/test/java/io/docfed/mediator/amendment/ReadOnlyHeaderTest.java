package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.Deadline;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.config.FederationLoader;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Row;
import io.docfed.source.client.SourceClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyHeaderTest extends AmendmentFixture {
  private static final DocumentId ID = DocumentId.of(1);
  private static final String ADD_ITEM = "'insert': {'items': [{'number': %d}]}";

  ReadOnlyHeaderTest() {
    super(
        FederationLoader.parse(
            """
            document: orders
            identity: {order_id: BIGINT}
            fields: {region: VARCHAR, note: VARCHAR}
            collections:
              items: {number: INTEGER}
            sources:
              owner: {view: "SELECT order_id, region FROM orders", read_only: true}
              notes: {view: "SELECT order_id, note FROM orders"}
              shop: {view: "SELECT order_id, items FROM orders"}
            """));
  }

  @BeforeEach
  void publishHeader() {
    sources.publishRow(
        federation.getShards().getFirst(), ID, federation.getSchema().getHeader(), Row.of(0L, "N"));
  }

  @Test
  void amendsTheFragmentsOfWritableSources() {
    commit(ADD_ITEM.formatted(1));
    assertThat(listRows("notes")).isEmpty();
    commit("'set': {'note': 'first'}");
    commit("'set': {'note': 'second'}");

    assertThat(listRows("shop")).containsExactly("[1]");
    assertThat(listRows("notes")).containsExactly("[null, null, second]");
    assertThat(listRows("owner")).containsExactly("[0, N]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'set': {'region': 'S'}", "'drop': true"})
  void refusesToChangeTheOwnersRow(String fields) {
    assertThat(describeRefusal(amend(fields))).contains("owner is read-only");
  }

  @Test
  void versionIsTheDocumentsLastCommitAtTheSnapshot() {
    commit(ADD_ITEM.formatted(1) + ", 'expected_version': 0");
    assertThat(describeRefusal(amend(ADD_ITEM.formatted(2) + ", 'expected_version': 0")))
        .startsWith("VERSION_CONFLICT");
    commit(ADD_ITEM.formatted(2) + ", 'expected_version': 1");

    assertThat(LongStream.rangeClosed(0, 2).mapToObj(this::readHeader))
        .containsExactly(Row.of(0L, "N"), Row.of(1L, "N"), Row.of(2L, "N"));
  }

  @Test
  void historyIsReadableOnlyUnderARowFilterOnManagedFields() throws IOException {
    commit("'set': {'note': 'open'}");
    commit(ADD_ITEM.formatted(7));

    assertThat(readHistory("note = 'open'")).contains("\"after\":{\"number\":7}");
    assertThatThrownBy(() -> readHistory("region = 'N'"))
        .hasMessageContaining("your row filter tests region, whose earlier values");
    assertThatThrownBy(() -> readHistory("region = 'S'")).hasMessageContaining("does not exist");
  }

  private String readHistory(String rowFilter) throws IOException {
    Principal user = new Principal("ann", Role.OFFICER, new AccessPolicy(rowFilter, Set.of()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    coordinator.writeHistory(ID, Long.MAX_VALUE, 10, new ChangeFormat(0, 10, false), user, output);
    return output.toString(UTF_8);
  }

  private Row readHeader(long snapshot) {
    Shard shard = federation.getShards().getFirst();
    FragmentView view = shard.source().views().getFirst();
    RowProjection projection = RowProjection.of(view.fragment(), view.fields());
    Deadline deadline = Deadline.createUnlimited();
    return reader
        .send(
            shard,
            new Subquery.Fetch(IdList.of(ID), List.of(projection), null, 1000),
            new SourceClient.CallOptions(
                log.resolveSnapshot(snapshot, deadline), deadline, false, 0))
        .join()
        .result()
        .readRows(0, 0, projection)
        .getFirst();
  }
}
