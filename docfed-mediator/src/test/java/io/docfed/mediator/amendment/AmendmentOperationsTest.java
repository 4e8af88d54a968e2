package io.docfed.mediator.amendment;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.mediator.access.Principal;
import io.docfed.model.Deadline;
import io.docfed.model.ErrorCode;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmendmentOperationsTest extends AmendmentFixture {
  @BeforeEach
  void createOrder() {
    commit(ORDER);
  }

  @Test
  void createSplitsTheDocumentByTheViews() {
    assertThat(listRows("north")).containsExactly("[1, N, 1000, null, null]", "[a]", "[b]");
    assertThat(listRows("notes")).containsExactly("[null, null, null, null, null]");
    assertThat(listRows("old")).containsExactly("[1, 17897, 400]");
    assertThat(listRows("south")).isEmpty();
    assertThat(listRows("outside")).isEmpty();
  }

  @Test
  void reasonIsLimitedInCharactersInsteadOfUtf16Units() {
    String reason = Character.toString(0x1F600).repeat(RequestParser.MAX_REASON_LENGTH);
    String body = createBody("id", "'set': {'total': 2}, 'reason': '" + reason + "'");

    assertThat(
            send(createCoordinator(AmendmentCoordinator.Peers.NONE), body, Principal.ADMINISTRATOR))
        .isEqualTo(new AmendmentOutcome.Committed(2));
  }

  @Test
  void upsertMergesFieldsAndMovesAnItemBetweenPartitions() {
    commit(
        "'upsert': {'items': [{'number': 1, 'shipped': '2020-01-01'},"
            + " {'number': 2, 'shipped': '1970-01-02'}]}, 'delete': {'tags': ['a']}");

    assertThat(listRows("new")).containsExactly("[1, 18262, 400]");
    assertThat(listRows("old")).containsExactly("[2, 1, null]");
    assertThat(listRows("north")).containsExactly("[2, N, 1000, null, null]", "[b]");
  }

  @Test
  void setOfThePartitionFieldMovesHeaderAndItemsWithTheirEdits() {
    commit("'set': {'region': 'S'}, 'upsert': {'tags': [{'tag': 'c'}]}, 'delete': {'tags': ['a']}");

    assertThat(listRows("north")).isEmpty();
    assertThat(listRows("south")).containsExactly("[2, S, 1000, null, null]", "[b]", "[c]");
    assertThat(listRows("old")).hasSize(1);
  }

  @Test
  void setOfSplitHeaderFieldAlsoAdvancesTheVersionAtTheRoot() {
    commit("'set': {'note': 'fragile'}, 'expected_version': 1");

    assertThat(listRows("notes")).containsExactly("[null, null, null, fragile, null]");
    assertThat(listRows("north")).first().isEqualTo("[2, N, 1000, null, null]");
  }

  @Test
  void dropRemovesEveryRowAndTheIdCanBeCreatedAgain() {
    commit("'drop': true");

    assertThat(FEDERATION.getSources()).allMatch(source -> listRows(source.name()).isEmpty());
    assertThat(describeRefusal(amend("'drop': true"))).startsWith("NOT_FOUND");
    assertThat(commit(ORDER)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'set': {'total': 1}, 'expected_version': 7 | VERSION_CONFLICT | version is 1
          'create': {'region': 'S', 'total': 1} | ALREADY_EXISTS | order_id 1
          'set': {'region': 'W'} | INVALID_REQUEST | no source holds
          'set': {'total': null} | INVALID_REQUEST | total is required
          'set': {'total': 1.001} | INVALID_REQUEST | total
          'set': {'total': 1}, 'reason': 'cut \\ud83d' | INVALID_REQUEST | reason contains an unpaired surrogate
          'set': {'totl': 1} | INVALID_REQUEST | did you mean
          'set': {'_version': 1} | INVALID_REQUEST | belong to the engine
          'set': {'order_id': 2} | INVALID_REQUEST | identity
          'set': {'rating': 1} | INVALID_REQUEST | outside is read-only
          'upsert': {'reviews': [{'review': 1}]} | INVALID_REQUEST | outside is read-only
          'insert': {'items': [{'number': 1, 'shipped': '2021-01-01'}]} | ALREADY_EXISTS | number = 1
          'insert': {'items': [{'number': 2}]} | INVALID_REQUEST | items.shipped is required
          'insert': {'tags': [{'tag': 'x'}]}, 'upsert': {'tags': [{'tag': 'x'}]} | INVALID_REQUEST | both insert and upsert
          'upsert': {'items': [{'number': 2}]} | INVALID_REQUEST | items.shipped is required
          'upsert': {'items': [{'price': 2}]} | INVALID_REQUEST | upsert.items[0]: the key number
          'upsert': {'tags': [{'tag': 'x'}, {'tag': 'x'}]} | INVALID_REQUEST | listed twice
          'upsert': {'tags': [{'tag': 'a'}]}, 'delete': {'tags': ['a']} | INVALID_REQUEST | both
          'set': {'total': 1}, 'delete': {'items': [9]} | INVALID_REQUEST | no item with number = 9
          'delete': {'item': [1]} | INVALID_REQUEST | no collection
          'delete': {'items': [[1]]} | INVALID_REQUEST | delete.items[0]
          'set': {} | INVALID_REQUEST | changes nothing
          'set': {'total': 1}, 'drop': true | INVALID_REQUEST | cannot be combined
          'drop': true, 'drop': true | INVALID_REQUEST | line 1, column
          'drop': tru | INVALID_REQUEST | malformed JSON
          'drop': true, 'reasn': 'x' | INVALID_REQUEST | unknown field
          'create': {'order_id': 2, 'region': 'S', 'total': 1} | INVALID_REQUEST | create.order_id is 2
          'create': {'tags': [{'tag': 'x'}, {'tag': 'x'}]} | INVALID_REQUEST | two items
          """)
  void refusesWithTheCauseAndChangesNothing(String fields, ErrorCode code, String cause) {
    assertThat(describeRefusal(amend(fields))).startsWith(code.name()).containsIgnoringCase(cause);
    assertThat(log.readSnapshot(Deadline.createUnlimited()).number()).isEqualTo(1);
  }

  @Test
  void needsOnlyTheSourcesThatItTouchesExceptThatCreateNeedsEveryRoot() {
    sources.unreachable.addAll(List.of("south", "old", "outside"));
    assertThat(
            send(
                createCoordinator(AmendmentCoordinator.Peers.NONE),
                createBody("cold", "'set': {'total': 2}"),
                Principal.ADMINISTRATOR))
        .isEqualTo(new AmendmentOutcome.Committed(2));

    assertThat(describeRefusal(amend("'delete': {'items': [1]}")))
        .startsWith("SOURCE_UNREACHABLE: unreachable: old");
    assertThat(describeRefusal(amend("'set': {'region': 'S'}")))
        .startsWith("SOURCE_UNREACHABLE: unreachable: south");
    String otherOrder = createBody("other", ORDER).replace("'id': 1", "'id': 2");
    assertThat(describeRefusal(send(coordinator, otherOrder, Principal.ADMINISTRATOR)))
        .startsWith("SOURCE_UNREACHABLE: unreachable: south");
  }

  @Test
  void largeDocumentIsSentInChunksAndEditOfOneLineReadsOneRow() {
    commit("'drop': true");
    int itemCount = 60_000;
    String items =
        IntStream.range(0, itemCount)
            .mapToObj(i -> "{'number': " + i + ", 'shipped': '2021-01-01', 'price': " + i + "}")
            .collect(Collectors.joining(","));
    String tags =
        IntStream.range(0, 20_000)
            .mapToObj(i -> "{'tag': 't" + i + "'}")
            .collect(Collectors.joining(","));
    commit(
        "'create': {'items': [" + items + "], 'tags': [" + tags + "], 'region': 'N', 'total': 0}");
    assertThat(listRows("new")).hasSize(itemCount);

    sources.fetchedRowCount.set(0);
    commit("'upsert': {'items': [{'number': 43210, 'price': 1}]}");
    assertThat(sources.fetchedRowCount).as("two header parts and the item").hasValue(3);

    commit(
        "'delete': {'items': [0, 7, 30000, 59999], 'tags': ['t1', 't19999', 't9']}, 'set': {'region': 'S'}");
    assertThat(listRows("new")).hasSize(itemCount - 4);
    assertThat(listRows("south")).hasSize(1 + 20_000 - 3);
    commit("'drop': true");
    assertThat(FEDERATION.getSources()).allMatch(source -> listRows(source.name()).isEmpty());
    assertThat(sources.largestPrepareRowCount).hasValueLessThan(itemCount / 2);
  }

  @ParameterizedTest
  @CsvSource({"N, north notes", "S, south north south notes"})
  void locationHintSavesCallsAndWrongOneOnlyCostsOne(String region, String expectedCalls) {
    hintedLocation = Row.of(null, region);
    log.readHead(Deadline.createUnlimited());
    sources.queriedSources.clear();
    AmendmentCoordinator cold = createCoordinator(AmendmentCoordinator.Peers.NONE);

    assertThat(send(cold, createBody("id", "'set': {'total': 2}"), Principal.ADMINISTRATOR))
        .isEqualTo(new AmendmentOutcome.Committed(2));
    assertThat(String.join(" ", sources.queriedSources)).isEqualTo(expectedCalls);
  }

  @Test
  void createsOfAscendingIdsSkipThePartitionLookupAndStillCollide() {
    BiFunction<AmendmentService, Integer, AmendmentOutcome> create =
        (service, id) ->
            send(
                service,
                createBody(UUID.randomUUID().toString(), ORDER).replace("'id': 1", "'id': " + id),
                Principal.ADMINISTRATOR);
    for (int id = 2; id <= 20; id++) {
      sources.queriedSources.clear();
      assertThat(create.apply(coordinator, id)).isEqualTo(new AmendmentOutcome.Committed(id));
    }
    assertThat(sources.queriedSources).isEmpty();

    assertThat(create.apply(createCoordinator(AmendmentCoordinator.Peers.NONE), 21))
        .isEqualTo(new AmendmentOutcome.Committed(21));
    for (int id : List.of(1, 21, 20)) {
      assertThat(describeRefusal(create.apply(coordinator, id)))
          .contains("order_id " + id + " already exists");
    }
  }

  @Test
  void refusesMoreEditsThanTheLimit() {
    String keys =
        IntStream.rangeClosed(0, RequestParser.MAX_EDIT_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    assertThat(describeRefusal(amend("'delete': {'items': [" + keys + "]}")))
        .startsWith("LIMIT_EXCEEDED");
  }
}
