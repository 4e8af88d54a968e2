package io.docfed.commitlog;

import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.TestAmendments.createBatch;
import static io.docfed.commitlog.TestAmendments.createChange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentInfo.Kind;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.model.Deadline;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.value.Row;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TypedCommitTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();
  private static final Decision CONFLICT = new Decision.Conflict();

  private final CommitLog log = InMemoryCommitLogs.create(TestAmendments.FEDERATION, () -> 0);

  @Test
  void transactionGivesAllItsDocumentsOneVersion() {
    TransactionRequest request =
        createTransaction(
            createWrite("both", 1, Kind.UPDATE, "east"),
            createWrite("both", 7, Kind.CREATE, "west"));

    assertThat(log.commitTransaction(request, NO_DEADLINE)).isEqualTo(new Decision.Accepted(1));
    assertThat(log.commitTransaction(request, NO_DEADLINE)).isEqualTo(new Decision.Duplicate(0, 1));
    assertThat(log.readVersions(IdList.copyOf(listIds(1, 4, 7)), 1, NO_DEADLINE))
        .containsExactly(1, 0, 1);
    assertThat(log.readSnapshot(NO_DEADLINE).lastCommitByShard()).containsExactly(1, 1);
    assertThat(log.findAmendment("both", NO_DEADLINE).getNumber()).isEqualTo(1);
    Commit.Amendment created = log.readHistory(DocumentId.of(7), 9, 9, NO_DEADLINE).getFirst();
    assertThat(created.documentId()).isEqualTo(DocumentId.of(7));
    assertThat(created.info().kind()).isEqualTo(Kind.CREATE);
    assertThat(created.changes())
        .map(part -> part.change().rows().getFirst().after())
        .containsExactly(Row.of(1L, "both"));
  }

  @Test
  void followersGetOnlyTheDocumentsOfTheirShardOrRange() {
    log.commitTransaction(
        createTransaction(
            createWrite("all", 1, Kind.UPDATE, "east"),
            createWrite("all", 5, Kind.DROP, "west"),
            createWrite("all", 9, Kind.UPDATE, "east")),
        NO_DEADLINE);

    assertThat(log.readCommits("east", LogPosition.START, NO_DEADLINE).listAmendments())
        .map(Commit.Amendment::documentId)
        .isEqualTo(listIds(1, 9));
    assertThat(
            log.readRangeCommits(IdRange.atLeast(DocumentId.of(2)), LogPosition.START, NO_DEADLINE)
                .listAmendments())
        .map(amendment -> amendment.info().kind())
        .containsExactly(Kind.DROP, Kind.UPDATE);
  }

  @Test
  void transactionCommitsNoDocumentIfOneHasChangedOrItWasAborted() {
    TransactionRequest outdated =
        createTransaction(
            createWrite("late", 1, Kind.UPDATE, "east"),
            createWrite("late", 2, Kind.UPDATE, "east"));
    TransactionRequest aborted = createTransaction(createWrite("aborted", 3, Kind.UPDATE, "east"));
    commitUpdate(log, "winner", 2, "west");
    assertThat(log.abortUnlessCommitted("aborted", NO_DEADLINE)).isNull();

    assertThat(log.commitTransaction(outdated, NO_DEADLINE)).isEqualTo(CONFLICT);
    assertThat(log.commitTransaction(aborted, NO_DEADLINE)).isEqualTo(new Decision.Aborted(0));
    assertThat(log.readSnapshot(NO_DEADLINE).number()).isEqualTo(1);
  }

  @Test
  void transactionRefusesTheSameDocumentTwice() {
    DocumentWrite write = createWrite("twice", 1, Kind.UPDATE, "east");
    assertThatThrownBy(() -> createTransaction(write, write)).hasMessageContaining("occurs twice");
  }

  @Test
  void importConflictsOnlyWithItsShardsAndWithCreates() {
    LogHead head = log.readHead(NO_DEADLINE);
    TransactionRequest create = createTransaction(createWrite("create", 3, Kind.CREATE, "east"));
    log.commitImport("load", 0, Map.of("west", new byte[0]), _ -> false, NO_DEADLINE);

    assertThat(commitAt(head, "west")).isEqualTo(CONFLICT);
    assertThat(log.commitTransaction(create, NO_DEADLINE)).isEqualTo(CONFLICT);
    assertThat(commitAt(head, "east")).isEqualTo(new Decision.Accepted(2));
  }

  @Test
  void shardFenceConflictsOnlyWithItsShard() {
    LogHead head = log.readHead(NO_DEADLINE);
    TransactionRequest create = createTransaction(createWrite("create", 3, Kind.CREATE, "east"));
    assertThat(log.commitShardFence("west", NO_DEADLINE)).isEqualTo(1);

    assertThat(commitAt(head, "west")).isEqualTo(CONFLICT);
    assertThat(commitAt(head, "east")).isEqualTo(new Decision.Accepted(2));
    assertThat(log.commitTransaction(create, NO_DEADLINE)).isEqualTo(new Decision.Accepted(3));
  }

  @Test
  void baselineReachesItsShardAndConflictsWithEveryWrite() {
    LogHead head = log.readHead(NO_DEADLINE);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              log.commitBaseline(
                  "first", 0, "west", new byte[] {4}, IdRange.ALL, _ -> false, NO_DEADLINE))
          .isEqualTo(1);
    }

    assertThat(commitAt(head, "east")).isEqualTo(CONFLICT);
    assertThat(log.readCommits("west", LogPosition.START, NO_DEADLINE).commits())
        .singleElement()
        .isInstanceOfSatisfying(
            Commit.Baseline.class, baseline -> assertThat(baseline.manifest()).containsExactly(4));
  }

  @Test
  void baselineIsRejectedAfterAChangeOfItsShardOnly() {
    assertThat(commitAt(log.readHead(NO_DEADLINE), "west")).isEqualTo(new Decision.Accepted(1));

    assertThatThrownBy(
            () ->
                log.commitBaseline(
                    "west", 0, "west", new byte[0], IdRange.ALL, _ -> false, NO_DEADLINE))
        .hasMessageContaining("commit 1 has changed shard west");
    assertThat(
            log.commitBaseline(
                "east", 0, "east", new byte[0], IdRange.ALL, _ -> false, NO_DEADLINE))
        .isEqualTo(2);
  }

  @Test
  void definitionReplacesOnlyThePreviousVersionAndConflictsWithEveryWrite() {
    assertThat(commitDefinition(2, 10)).isEqualTo(new Decision.Accepted(1));
    LogHead head = log.readHead(NO_DEADLINE);
    assertThat(commitDefinition(2, 10)).isEqualTo(new Decision.Duplicate(0, 1));
    assertThat(commitDefinition(2, 11)).isEqualTo(CONFLICT);
    assertThat(commitDefinition(4, 12)).isEqualTo(CONFLICT);
    assertThat(commitDefinition(3, 13)).isEqualTo(new Decision.Accepted(2));

    assertThat(commitAt(head, "east")).isEqualTo(CONFLICT);
    assertThat(log.readHead(NO_DEADLINE).definitionVersion()).isEqualTo(3);
    assertThat(log.readSnapshot(NO_DEADLINE).lastCommitByShard()).containsExactly(0, 0);
    assertThat(log.readDefinition(2, NO_DEADLINE).definition()).containsExactly(10);
    assertThat(log.readDefinition(3, NO_DEADLINE).definition()).containsExactly(13);
    assertThat(log.readDefinition(4, NO_DEADLINE)).isNull();
  }

  @Test
  void definitionIsRefusedAfterACommitThatItsValidationHasNotSeen() {
    commitUpdate(log, "update", 1, "east");
    log.commitTransaction(
        createTransaction(createWrite("create", 2, Kind.CREATE, "west")), NO_DEADLINE);
    commitUpdate(log, "another", 1, "east");

    assertThat(commitDefinitionIf(DefinitionPrecondition.forIds(1))).isEqualTo(CONFLICT);
    assertThat(commitDefinitionIf(DefinitionPrecondition.forShard("east", 2))).isEqualTo(CONFLICT);
    assertThat(
            commitDefinitionIf(
                DefinitionPrecondition.forIds(2).and(DefinitionPrecondition.forShard("west", 2))))
        .isEqualTo(new Decision.Accepted(4));
  }

  @Test
  void definitionThatDependsOnImportsIsRefusedOnlyAfterAnImport() {
    long imported =
        log.commitImport("first", 0, Map.of("east", new byte[0]), _ -> false, NO_DEADLINE);
    log.commitTransaction(
        createTransaction(createWrite("create", 2, Kind.CREATE, "west")), NO_DEADLINE);

    assertThat(commitDefinitionIf(DefinitionPrecondition.forImports(imported - 1)))
        .isEqualTo(CONFLICT);
    assertThat(commitDefinitionIf(DefinitionPrecondition.forImports(imported)))
        .isEqualTo(new Decision.Accepted(3));
  }

  private Decision commitDefinition(long version, int content) {
    return log.commitDefinition(
        version, new byte[] {(byte) content}, DefinitionPrecondition.NONE, NO_DEADLINE);
  }

  private Decision commitDefinitionIf(DefinitionPrecondition precondition) {
    return log.commitDefinition(2, new byte[1], precondition, NO_DEADLINE);
  }

  private Decision commitAt(LogHead head, String shardName) {
    return log.commitAmendments(createBatch(head, shardName, 1, shardName), NO_DEADLINE);
  }

  private TransactionRequest createTransaction(DocumentWrite... writes) {
    LogHead head = log.readHead(NO_DEADLINE);
    return new TransactionRequest(head.snapshot().number(), head.epoch(), List.of(writes));
  }

  private static DocumentWrite createWrite(
      String amendmentId, long documentId, Kind kind, String shardName) {
    return new DocumentWrite(
        DocumentId.of(documentId),
        new AmendmentInfo(amendmentId, HashCode.fromInt(1), kind, "ann", null),
        List.of(ChangePart.encode(createChange(shardName, documentId, amendmentId))));
  }

  private static List<DocumentId> listIds(long... ids) {
    return Arrays.stream(ids).mapToObj(DocumentId::of).toList();
  }
}
