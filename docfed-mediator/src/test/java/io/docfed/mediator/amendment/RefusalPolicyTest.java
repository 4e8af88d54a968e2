package io.docfed.mediator.amendment;

import static io.docfed.mediator.amendment.RowSizeTest.formatFields;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.docfed.mediator.access.AccessPolicy;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.access.Role;
import io.docfed.model.DocfedException;
import io.docfed.model.ErrorCode;
import io.docfed.model.config.FederationLoader;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No refusal of an amendment or a preview discloses a hidden value. */
class RefusalPolicyTest extends AmendmentFixture {
  private static final String TEXT_FIELDS = formatFields(8, "text_%d: 'VARCHAR?'");

  RefusalPolicyTest() {
    super(
        FederationLoader.parse(
            """
            document: orders
            identity: {order_id: BIGINT}
            fields: {region: VARCHAR, secret: 'VARCHAR?', %s}
            collections:
              items: {number: INTEGER, secret: 'VARCHAR?', %s}
              tags: {tag: VARCHAR}
            sources:
              north: {view: "SELECT *, items FROM orders WHERE region = 'N'"}
              south: {view: "SELECT *, items FROM orders WHERE region = 'S'"}
              archive: {view: "SELECT order_id, tags FROM orders", read_only: true}
            """
                .formatted(TEXT_FIELDS, TEXT_FIELDS)));
  }

  @BeforeEach
  void createOrder() {
    commit("'create': {'region': 'N', 'items': [{'number': 1}]}");
  }

  @Test
  void redactsTheRefusalOfASource() {
    String change = "'set': {'text_0': 'a'}";
    sources.refusal = new DocfedException(ErrorCode.INVALID_REQUEST, "north: the limit is 87654");
    assertThat(getRefusal(change, AccessPolicy.UNRESTRICTED)).contains("north", "87654");
    for (AccessPolicy policy :
        List.of(createPolicy("secret"), new AccessPolicy("region = 'N'", Set.of()))) {
      assertThat(getRefusal(change, policy))
          .startsWith("INVALID_REQUEST")
          .doesNotContain("north", "87654");
    }
  }

  @Test
  void refusesAStoredPolicyThatHidesAPartitioningField() {
    String change = "'upsert': {'tags': [{'tag': 'a'}]}";
    assertThat(getRefusal(change, createPolicy("secret"))).contains("archive is read-only");
    assertThat(getRefusal(change, createPolicy("region")))
        .startsWith("FORBIDDEN: the policy cannot be enforced: it hides region");
  }

  @Test
  void rowFilterIsNoOracleForAHiddenField() {
    AccessPolicy policy = new AccessPolicy("text_0 < secret AND text_1 = 'a'", Set.of("secret"));
    commit("'set': {'secret': 'm', 'text_0': 'a', 'text_1': 'a'}");
    assertThat(getRefusal("'set': {'text_0': 'b'}", policy))
        .contains("you cannot change text_0")
        .isEqualTo(getRefusal("'set': {'text_0': 'z'}", policy));
    assertCommits("'set': {'text_1': 'a', 'text_2': 'b'}", policy);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'set': {%s}|text_", "'upsert': {'items': [{'number': 1, %s}]}|items.text_"})
  void rowSizeLimitIsIndependentOfHiddenTextsAboveSevenMebibytes(String format, String prefix) {
    AccessPolicy policy =
        createPolicy(IntStream.range(0, 8).mapToObj(i -> prefix + i).toArray(String[]::new));
    // The header's region has one byte.
    String largest = format.formatted("'secret': '" + "x".repeat((1 << 19) - 1) + "'");
    commit(format.formatted(formatFields(8, "'text_%d': '" + "x".repeat(980_000) + "'")));
    assertThat(getRefusal(largest.replaceFirst("xx", "xxxx"), policy)).contains("that you can see");
    assertCommits(largest, policy);
    commit(format.formatted("'secret': 'the larger row stays writable'"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'set': {%s}", "'upsert': {'items': [{'number': 1, %s}]}"})
  void rowSizeLimitIsIndependentOfHiddenTexts(String format) {
    AccessPolicy policy = createPolicy("secret", "items.secret");
    String value = "'" + "x".repeat(1_000_000) + "'";
    String change = format.formatted(formatFields(7, "'text_%d': " + value));
    commit(format.formatted("'secret': " + value));
    String expectedError = getRefusal(change, policy);
    commit(format.formatted("'secret': ''"));
    assertThat(getRefusal(change, policy)).startsWith("LIMIT_EXCEEDED").isEqualTo(expectedError);
    assertCommits(format.formatted(formatFields(6, "'text_%d': " + value)), policy);
  }

  private void assertCommits(String fields, AccessPolicy policy) {
    Principal officer = new Principal("ann", Role.OFFICER, policy);
    assertThat(send(coordinator, createBody("accepted", fields), officer))
        .isInstanceOf(AmendmentOutcome.Committed.class);
  }

  /** Returns the amendment's error, after asserting that the preview gets the same. */
  private String getRefusal(String fields, AccessPolicy policy) {
    Principal officer = new Principal("ann", Role.OFFICER, policy);
    String body = createBody("refused", fields);
    String refusal = describeRefusal(send(coordinator, body, officer));
    assertThatThrownBy(
            () ->
                coordinator.writePreview(
                    toStream(body),
                    ChangeFormat.DEFAULT,
                    officer,
                    (_, _) -> {},
                    OutputStream.nullOutputStream()))
        .isInstanceOfSatisfying(
            DocfedException.class,
            e -> assertThat(e.getCode() + ": " + e.getMessage()).isEqualTo(refusal));
    return refusal;
  }

  private static AccessPolicy createPolicy(String... hiddenFields) {
    return new AccessPolicy(null, Set.of(hiddenFields));
  }
}
