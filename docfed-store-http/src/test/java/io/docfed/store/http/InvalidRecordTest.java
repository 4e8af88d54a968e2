package io.docfed.store.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.model.ErrorCode;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.Selection;
import io.docfed.store.http.FakeService.Reply;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records that a filter or a misspelled name would hide. */
class InvalidRecordTest extends LicencesFixture {

  private final Selection valid =
      Selection.of(Atom.of(licences, FieldFilter.In.of(status, "VALID")));

  @ParameterizedTest
  @CsvSource({"\"X\", is not one of the codes", "null, is NULL"})
  void reportsValueThatTheServiceFilterWouldHide(String value, String message) {
    endpoint.put("filters", Map.of("status", Map.of("equals", "state")));
    service.setHandler(
        call ->
            Reply.of(
                call.parameters().containsKey("state") ? "[]" : ONE_ROW.replace("\"V\"", value)));
    assertThatThrownBy(() -> count(valid)).hasMessageContainingAll("licences.status", message);

    endpoint.put("filters", Map.of("status", Map.of("equals", "state", "validated", true)));
    assertThat(count(valid)).isZero();
  }

  @Test
  void refusesRequiredBindingThatIsNotValidated() {
    bindingFields = Set.of(status);
    endpoint.putAll(
        Map.of("id_parameter", "id", "filters", Map.of("status", Map.of("equals", "state"))));
    assertCountFails(ErrorCode.SOURCE_ERROR, "filters.status.validated: must be true");
  }

  @ParameterizedTest
  @CsvSource({"fees", "fee.net", "price.net"})
  void reportsMisspelledNameOfNullableField(String name) {
    service.setHandler(_ -> Reply.of(ONE_ROW));
    feeMapping.put("name", name);
    assertThat(count(valid)).isEqualTo(1);
    feeMapping.remove("may_be_absent");
    assertCountFails(ErrorCode.SOURCE_ERROR, "a record lacks the property " + name);
  }

  @ParameterizedTest
  @CsvSource({"fee", "fee.net", "fee.net.amount"})
  void acceptsNullPropertyAndNullParent(String name) {
    service.setHandler(_ -> Reply.of(ONE_ROW.replace("1.50", "null")));
    feeMapping.putAll(Map.of("name", name, "may_be_absent", false));
    assertThat(count(valid)).isEqualTo(1);
  }

  @Test
  void warnsOfUnsentFilterAndOfPropertyThatNoRecordHas() {
    service.setHandler(_ -> Reply.of(ONE_ROW));
    assertThat(new HttpStoreProvider().checkSource(schema, createShard(), true)).isEmpty();
    endpoint.put("filters", Map.of("status", Map.of("equals", "state")));
    feeMapping.put("name", "fees");
    assertThat(new HttpStoreProvider().checkSource(schema, createShard(), true))
        .satisfiesExactly(
            warning -> assertThat(warning).contains("filters.status lacks validated"),
            warning -> assertThat(warning).contains("has the property fees"));
  }

  @Test
  void failsOnlyTheReadsThatDependOnAnInvalidValue() {
    service.setHandler(
        _ ->
            Reply.of(
                """
        [{"id": "a", "number": 1, "status": "V", "fee": "free"},
         {"id": "b", "number": 1, "status": "X", "fee": 1}]"""));
    assertThat(count(Selection.of())).isEqualTo(2);
    assertThat(count(valid.withIds(IdList.of(DocumentId.of("a"))))).isEqualTo(1);
    assertThatThrownBy(() -> count(valid)).hasMessageContaining("licences.status");
    assertThatThrownBy(() -> new HttpStoreProvider().checkSource(schema, createShard(), true))
        .hasMessageContaining("licences.fee");
  }

  @Test
  void assignsItemsToTheIdInThePath() {
    bindingFields = Set.of();
    endpoint.put("path", "/traders/{id}/licences");
    Selection selection = valid.withIds(IdList.of(DocumentId.of("b")));
    service.setHandler(_ -> Reply.of(ONE_ROW));
    assertThat(count(selection)).isEqualTo(1);

    identityMapping.put("name", "trader");
    service.setHandler(_ -> Reply.of(ONE_ROW.replace("\"id\"", "\"trader\"")));
    assertThatThrownBy(() -> count(selection))
        .hasMessageContaining("differs from the id in the path");
    identityMapping.put("name", "absent");
    assertThat(count(selection)).isEqualTo(1);
  }
}
