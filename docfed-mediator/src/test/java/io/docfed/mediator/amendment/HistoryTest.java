package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.id.DocumentId;
import io.docfed.model.json.JsonInput;
import io.docfed.model.value.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryTest extends AmendmentFixture {
  private static final Principal NORTHERN_OFFICER =
      new Principal(
          "nora", Role.OFFICER, new AccessPolicy("region = 'N'", Set.of("total", "items")));

  @BeforeEach
  void createOrder() {
    commit(ORDER);
  }

  @Test
  void largeMoveListsOnlyTheRowsThatChange() throws IOException {
    commit("'drop': true");
    String tags =
        IntStream.range(0, 30_000)
            .mapToObj("{'tag': 'a rather long tag %05d'}"::formatted)
            .collect(Collectors.joining(","));
    commit("'create': {'region': 'N', 'total': 1, 'tags': [" + tags + "]}");
    String move = "'set': {'region': 'S'}, 'delete': {'tags': ['a rather long tag 29999']}";
    ChangeFormat format = new ChangeFormat(0, 100_000, false);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    coordinator.writePreview(
        toStream(createBody("preview", move)),
        format,
        Principal.ADMINISTRATOR,
        (_, _) -> {},
        output);
    commit(move);

    for (JsonNode report :
        List.of(
            JsonInput.MAPPER.readTree(output.toByteArray()),
            readHistory(Long.MAX_VALUE, 1, format, Principal.ADMINISTRATOR).at("/amendments/0"))) {
      assertThat(report.get("changes").size()).isEqualTo(2);
      assertThat(report.findValuesAsText("key")).containsExactly("null", "a rather long tag 29999");
      assertThat(report.get("changes_truncated").asBoolean()).isFalse();
    }
  }

  @Test
  void documentThatIsDroppedDuringTheReadIsFound() throws IOException {
    DocumentId id = DocumentId.of(2);
    sources.publishRow(
        FEDERATION.getShards().getFirst(),
        id,
        FEDERATION.getSchema().getHeader(),
        Row.of(1L, "N", 100L));
    sources.publishRow(
        FEDERATION.getShard(FEDERATION.findSource("notes"), id),
        id,
        FEDERATION.getSchema().getHeader(),
        Row.of());
    losesResponse =
        method -> {
          if (method.equals("readHistory")) {
            losesResponse = _ -> false;
            assertThat(
                    send(
                        coordinator,
                        "{'amendment_id': 'drop', 'type': 'orders', 'id': 2, 'drop': true}",
                        Principal.ADMINISTRATOR))
                .isInstanceOf(AmendmentOutcome.Committed.class);
          }
          return false;
        };
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    coordinator.writeHistory(
        id, Long.MAX_VALUE, 1, ChangeFormat.DEFAULT, Principal.ADMINISTRATOR, output);

    assertThat(output.toString(UTF_8)).contains("\"operation\":\"drop\"");
  }

  @Test
  void listsAuthorTimeReasonAndTheRowsBeforeAndAfter() throws IOException {
    amend(
        "move",
        "'reason': 'wrong depot', 'set': {'region': 'S'}, 'upsert': {'items': [{'number': 1, 'price': 5}]}");

    JsonNode page = readHistory(Long.MAX_VALUE, 1, ChangeFormat.DEFAULT, Principal.ADMINISTRATOR);
    JsonNode entry = page.at("/amendments/0");
    assertThat(Instant.parse(entry.get("time").asText())).isAfter(Instant.EPOCH);
    assertThat(entry.toString().replaceAll("\"time\":\".*?\",", "").replace('"', '\''))
        .isEqualTo(
            "{'version':2,'amendment_id':'move','user':'admin','reason':'wrong depot',"
                + "'operation':'update','changes':["
                + "{'collection':null,'key':null,'sources':['north','south'],"
                + "'before':{'region':'N','total':10.00},'after':{'region':'S','total':10.00}},"
                + "{'collection':'items','key':1,'sources':['old'],"
                + "'before':{'number':1,'shipped':'2019-01-01','price':4.00},"
                + "'after':{'number':1,'shipped':'2019-01-01','price':5.00}}],"
                + "'changes_truncated':false}");
    assertThat(page.get("next_before").asLong()).isEqualTo(2);
  }

  @Test
  void outlivesTheDocumentAndItsSourcesAndIsPaged() throws IOException {
    commit("'drop': true");
    FEDERATION.getSources().forEach(source -> sources.unreachable.add(source.name()));

    JsonNode page = readHistory(2, 10, new ChangeFormat(0, 2, true), Principal.ADMINISTRATOR);
    assertThat(page.findValuesAsText("operation")).containsExactly("create");
    assertThat(page.at("/amendments/0/changes")).hasSize(2);
    assertThat(page.at("/amendments/0/changes/0/after/total").textValue()).isEqualTo("10.00");
    assertThat(page.at("/amendments/0/changes_truncated").asBoolean()).isTrue();
    assertThat(page.get("next_before").isNull()).isTrue();

    JsonNode remainder =
        readHistory(2, 10, new ChangeFormat(1, 100, true), Principal.ADMINISTRATOR);
    assertThat(remainder.at("/amendments/0/changes/0"))
        .isEqualTo(page.at("/amendments/0/changes/1"));
    assertThat(remainder.at("/amendments/0/changes_truncated").asBoolean()).isFalse();
  }

  @Test
  void previewShowsTheChangesOrTheRefusalAndChangesNothing() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    String body = "{'type': 'orders', 'id': 1, 'delete': {'tags': ['a']}}";
    coordinator.writePreview(
        toStream(body), ChangeFormat.DEFAULT, Principal.ADMINISTRATOR, (_, _) -> {}, output);

    assertThat(output.toString(UTF_8).replace('"', '\''))
        .isEqualTo(
            "{'snapshot':1,'version':1,'changes':[{'collection':'tags','key':'a','sources':['north'],"
                + "'before':{'tag':'a'},'after':null}],'changes_truncated':false,'unmapped_data':[]}");
    InputStream invalid = toStream(body.replace("'a'", "'z'"));
    assertThatThrownBy(
            () ->
                coordinator.writePreview(
                    invalid, ChangeFormat.DEFAULT, Principal.ADMINISTRATOR, (_, _) -> {}, output))
        .hasMessageContaining("no item");
    assertThat(listRows("north")).hasSize(3);
  }

  @Test
  void policyLimitsAmendments() {
    for (String fields :
        List.of(
            "'set': {'total': 1}",
            "'delete': {'items': [1]}",
            "'set': {'region': 'S'}",
            "'drop': true")) {
      assertThat(describeRefusal(send(coordinator, createBody("id", fields), NORTHERN_OFFICER)))
          .startsWith("FORBIDDEN");
    }
    assertThat(send(coordinator, createBody("id", "'set': {'note': 'x'}"), NORTHERN_OFFICER))
        .isEqualTo(new AmendmentOutcome.Committed(2));
    commit("'set': {'region': 'S'}");
    String probe = createBody("probe", "'set': {'note': 'y'}, 'expected_version': 0");
    assertThat(describeRefusal(send(coordinator, probe, NORTHERN_OFFICER))).startsWith("NOT_FOUND");
  }

  @Test
  void policyHidesFieldsAndTheTimeThatDocumentSpentOutsideIt() throws IOException {
    commit("'set': {'region': 'S'}");
    commit("'set': {'note': 'southern secret'}");
    assertThatThrownBy(
            () -> readHistory(Long.MAX_VALUE, 10, ChangeFormat.DEFAULT, NORTHERN_OFFICER))
        .hasMessageContaining("does not exist");
    commit("'set': {'region': 'N'}");
    commit("'set': {'total': 77}");

    JsonNode page = readHistory(Long.MAX_VALUE, 10, ChangeFormat.DEFAULT, NORTHERN_OFFICER);
    assertThat(page.findValuesAsText("version")).containsExactly("5", "1");
    assertThat(page.toString()).doesNotContain("total", "items", "secret").contains("tags");
  }

  @Test
  void createOfADroppedIdDoesNotRevealItsHistory() throws IOException {
    Principal officer =
        new Principal("sam", Role.OFFICER, new AccessPolicy("note = 'sam'", Set.of()));
    commit("'set': {'total': 77}");
    commit("'drop': true");
    String create = createBody("id", "'create': {'region': 'S', 'total': 1, 'note': 'sam'}");
    assertThat(send(coordinator, create, officer)).isEqualTo(new AmendmentOutcome.Committed(4));
    commit("'set': {'total': 2}");

    assertThat(
            readHistory(Long.MAX_VALUE, 10, ChangeFormat.DEFAULT, officer)
                .findValuesAsText("version"))
        .containsExactly("5", "4");
    assertThat(readHistory(3, 10, ChangeFormat.DEFAULT, officer).get("amendments")).isEmpty();
    assertThat(readHistory(6, 1, ChangeFormat.DEFAULT, officer).get("next_before").asLong())
        .isEqualTo(5);
    assertThat(readHistory(5, 1, ChangeFormat.DEFAULT, officer).get("next_before").isNull())
        .isTrue();
  }

  private JsonNode readHistory(long before, int limit, ChangeFormat format, Principal principal)
      throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    coordinator.writeHistory(DocumentId.of(1), before, limit, format, principal, output);
    return JsonInput.MAPPER.readTree(output.toByteArray());
  }
}
