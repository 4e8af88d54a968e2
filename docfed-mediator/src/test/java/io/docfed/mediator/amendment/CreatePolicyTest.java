package io.docfed.mediator.amendment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a create or a preview reveals to a user with a row filter. */
class CreatePolicyTest extends AmendmentFixture {
  private static final Principal SOUTHERN_OFFICER =
      new Principal("sam", Role.OFFICER, new AccessPolicy("region <> 'N'", Set.of()));
  private static final String SOUTHERN_ORDER = "'create': {'region': 'S', 'total': 1}";
  private static final String COLLISION =
      "ALREADY_EXISTS: the document with order_id 1 already exists";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAUserWithoutRowFilterCreatesAnIdThatHasReadOnlyRows(boolean isHeaderRow) {
    publishRow(isHeaderRow);
    assertThat(describeRefusal(amendAsOfficer(SOUTHERN_ORDER))).isEqualTo(COLLISION);
    commit(ORDER);
    assertThat(describeRefusal(amendAsOfficer(SOUTHERN_ORDER))).isEqualTo(COLLISION);
    commit("'drop': true");
    assertThat(describeRefusal(amendAsOfficer(SOUTHERN_ORDER))).isEqualTo(COLLISION);
  }

  @Test
  void createNeedsTheReadOnlySourcesAndStaysIdempotent() {
    sources.unreachable.add("outside");
    assertThat(describeRefusal(amendAsOfficer(SOUTHERN_ORDER))).startsWith("SOURCE_UNREACHABLE");
    sources.unreachable.clear();
    assertThat(amendAsOfficer(SOUTHERN_ORDER)).isEqualTo(new AmendmentOutcome.Committed(1));
    publishRow(false);
    assertThat(amendAsOfficer(SOUTHERN_ORDER)).isEqualTo(new AmendmentOutcome.Committed(1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'create': {'region': 'N', 'total': 1}",
        "'create': {'region': 'W', 'total': 1}",
        "'create': {'region': 'S', 'total': 1, 'rating': 1}",
        "'create': {'region': 'S', 'total': 1, 'reviews': [{'review': 1}]}"
      })
  void createThatCannotCommitGetsTheSameErrorForHiddenAndAbsentIds(String fields) {
    String expectedError = describeRefusal(amendAsOfficer(fields));
    commit(ORDER);
    assertThat(describeRefusal(amendAsOfficer(fields))).isEqualTo(expectedError);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "north", "south", "notes", "outside"})
  void previewIsTheSameForHiddenAndAbsentIds(String unreachableSource) throws IOException {
    sources.unreachable.add(unreachableSource);
    String expectedCreate = previewAsOfficer(SOUTHERN_ORDER);
    String expectedDrop = previewAsOfficer("'drop': true");
    sources.unreachable.clear();
    commit(ORDER);
    publishRow(false);
    sources.unreachable.add(unreachableSource);
    assertThat(previewAsOfficer(SOUTHERN_ORDER)).isEqualTo(expectedCreate);
    assertThat(previewAsOfficer("'drop': true")).isEqualTo(expectedDrop);
  }

  @Test
  void previewReportsTheCollisionWithAVisibleDocument() throws IOException {
    commit(SOUTHERN_ORDER);
    assertThat(previewAsOfficer(SOUTHERN_ORDER)).isEqualTo(COLLISION);
  }

  @Test
  void rowFilterReadsTheFieldsOfAReadOnlySource() {
    commit(ORDER);
    publishRow(true);
    Principal unrated =
        new Principal("una", Role.OFFICER, new AccessPolicy("rating IS NULL", Set.of()));
    Principal rated = new Principal("ray", Role.OFFICER, new AccessPolicy("rating = 5", Set.of()));
    String body = createBody("id", "'set': {'total': 2}");
    OutputStream output = OutputStream.nullOutputStream();

    assertThatThrownBy(
            () ->
                coordinator.writePreview(
                    toStream(body), ChangeFormat.DEFAULT, unrated, (_, _) -> {}, output))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(
            () ->
                coordinator.writeHistory(
                    DocumentId.of(1), Long.MAX_VALUE, 1, ChangeFormat.DEFAULT, unrated, output))
        .hasMessageContaining("does not exist");
    assertThat(describeRefusal(send(coordinator, body, unrated))).startsWith("NOT_FOUND");
    assertThat(send(coordinator, body, rated)).isEqualTo(new AmendmentOutcome.Committed(2));
  }

  private void publishRow(boolean isHeaderRow) {
    Schema schema = FEDERATION.getSchema();
    DocumentId id = DocumentId.of(1);
    sources.publishRow(
        FEDERATION.getShard(FEDERATION.findSource("outside"), id),
        id,
        isHeaderRow ? schema.getHeader() : schema.getCollections().getLast(),
        isHeaderRow ? Row.of(null, null, null, null, 5L) : Row.of(5L));
  }

  private AmendmentOutcome amendAsOfficer(String fields) {
    return send(coordinator, createBody("officer", fields), SOUTHERN_OFFICER);
  }

  /** Returns the error, or the response without its snapshot number. */
  private String previewAsOfficer(String fields) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      coordinator.writePreview(
          toStream(createBody("officer", fields)),
          ChangeFormat.DEFAULT,
          SOUTHERN_OFFICER,
          (_, _) -> {},
          output);
    } catch (DocfedException e) {
      return e.getCode() + ": " + e.getMessage();
    }
    return output.toString(UTF_8).replaceFirst("\"snapshot\":\\d+", "");
  }
}
