package io.docfed.commitlog;

import static com.google.common.base.Preconditions.checkState;
import static io.docfed.commitlog.TestAmendments.commitUpdate;
import static io.docfed.commitlog.TestAmendments.createBatch;
import static io.docfed.commitlog.TestAmendments.createChange;
import static io.docfed.commitlog.TestAmendments.createMember;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.docfed.commitlog.client.InMemoryCommitLogs;
import io.docfed.commitlog.protocol.Command;
import io.docfed.commitlog.state.EntryTime;
import io.docfed.commitlog.state.LogStateMachine;
import io.docfed.model.Deadline;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.model.io.ByteReader;
import io.docfed.model.value.Row;
import io.docfed.storage.MemoryKeyValueStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLogTest {
  private static final Deadline NO_DEADLINE = Deadline.createUnlimited();

  private final AtomicLong clockMillis = new AtomicLong();
  private final CommitLog log =
      InMemoryCommitLogs.create(TestAmendments.FEDERATION, clockMillis::get);

  @Test
  void rejectsOnlyTheAmendmentWhoseDocumentChangedAfterItsSnapshot() {
    LogHead head = log.readHead(NO_DEADLINE);
    commitUpdate(log, "winner", 1, "east");

    assertThat(commit(createBatch(head, "loser", 1, "west"))).isEqualTo(new Decision.Conflict());
    assertThat(commit(createBatch(head, "other", 2, "west"))).isEqualTo(new Decision.Accepted(2));
    assertThat(commit(createBatch(head, "winner", 1, "east")))
        .isEqualTo(new Decision.Duplicate(0, 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000, 4999})
  void followerGetsTheSameCommitsFromMemoryAndFromTheStore(int afterNumber) {
    List<Long> expected = new ArrayList<>();
    for (int i = 1; i <= 5000; i++) {
      boolean isFollowed = i % 5 == 0;
      // A long id makes the record too large to be kept in memory.
      long number =
          commitUpdate(
              log, i % 100 == 0 ? i + "x".repeat(9000) : "a" + i, i, isFollowed ? "east" : "west");
      if (isFollowed && number > afterNumber) {
        expected.add(number);
      }
    }
    List<Long> numbers = new ArrayList<>();
    for (LogPosition position = LogPosition.createUnverified(afterNumber);
        position.number() < 5000; ) {
      CommitPage page = log.readCommits("east", position, NO_DEADLINE);
      page.commits().forEach(commit -> numbers.add(commit.getNumber()));
      position = page.position();
    }
    assertThat(numbers).isEqualTo(expected);
  }

  @Test
  void rangeFollowerGetsOnlyTheCommitsAndImportsOfItsIds() {
    List<Long> expected = new ArrayList<>();
    for (int i = 1; i <= 5000; i++) {
      long number = commitUpdate(log, "a" + i, i % 2500 == 1 ? 7 : 100 + i, "east");
      if (i % 2500 == 1) {
        expected.add(number);
      }
    }
    IdRange range = IdRange.below(DocumentId.of(100));
    var _ =
        log.commitImport(
            "above", 5000, Map.of(), IdRange.atLeast(DocumentId.of(100)), _ -> false, NO_DEADLINE);
    expected.add(log.commitImport("anywhere", 5001, Map.of(), _ -> false, NO_DEADLINE));

    List<Long> numbers = new ArrayList<>();
    for (LogPosition position = LogPosition.START; position.number() < 5002; ) {
      CommitPage page = log.readRangeCommits(range, position, NO_DEADLINE);
      page.commits().forEach(commit -> numbers.add(commit.getNumber()));
      position = page.position();
    }
    assertThat(numbers).isEqualTo(expected);
  }

  @Test
  void snapshotNamesTheLastCommitOfAnIdRangeOrALaterOne() {
    IdRange range = IdRange.below(DocumentId.of(100));
    commitUpdate(log, "first", 7, "east");
    commitUpdate(log, "other", 100, "east");
    long second = commitUpdate(log, "second", 8, "east");
    commitUpdate(log, "another", 101, "east");
    assertThat(log.readSnapshot(NO_DEADLINE).getLastCommit(range)).isEqualTo(second);
    assertThat(log.resolveSnapshot(2, NO_DEADLINE).getLastCommit(range)).isEqualTo(1);

    for (int i = 0; i < 3000; i++) {
      commitUpdate(log, "a" + i, 100, "east");
    }

    assertThat(log.readSnapshot(NO_DEADLINE).getLastCommit(range)).isBetween(second, 2000L);
    assertThat(log.resolveSnapshot(second, NO_DEADLINE).getLastCommit(range)).isEqualTo(second);
  }

  @Test
  void batchCommitsWholeUnderConsecutiveVersionsOrNotAtAll() {
    commitUpdate(log, "first", 1, "east");
    Row unassigned = Row.of(ShardChange.UNASSIGNED_VERSION, "text");
    List<AmendmentBatch.Member> members = new ArrayList<>();
    for (Row before : List.of(Row.of(1L, "text"), unassigned)) {
      DocumentChange change =
          new DocumentChange(DocumentId.of(1), List.of(new RowChange(0, before, unassigned)));
      ChangePart part = ChangePart.encode(new ShardChange("east", change));
      members.add(createMember("member" + members.size(), AmendmentInfo.Kind.UPDATE, 0, part));
    }
    List<AmendmentBatch.Member> withDuplicate = new ArrayList<>(members);
    withDuplicate.add(createMember("first", AmendmentInfo.Kind.UPDATE, 0));

    assertThat(commit(new AmendmentBatch(DocumentId.of(1), 1, withDuplicate)))
        .isEqualTo(new Decision.Duplicate(2, 1));
    assertThat(commit(new AmendmentBatch(DocumentId.of(1), 1, members)))
        .isEqualTo(new Decision.Accepted(2));
    assertThat(log.readHistory(DocumentId.of(1), Long.MAX_VALUE, 2, NO_DEADLINE))
        .map(commit -> Iterables.getOnlyElement(commit.changes()).change().rows().getFirst())
        .map(row -> row.before().get(0) + " to " + row.after().get(0))
        .containsExactly("2 to 3", "1 to 2");
  }

  @Test
  void abortFencesEarlierAttemptsPermanentlyButNotLaterOnes() {
    long earlyEpoch = log.readHead(NO_DEADLINE).epoch();
    assertThat(log.abortUnlessCommitted("id", NO_DEADLINE)).isNull();
    AmendmentBatch early =
        new AmendmentBatch(
            DocumentId.of(1),
            0,
            List.of(createMember("id", AmendmentInfo.Kind.UPDATE, earlyEpoch)));

    assertThat(commit(early)).isEqualTo(new Decision.Aborted(0));
    advanceClock(Duration.ofHours(1));
    assertThat(commit(early)).as("after the abort has expired").isEqualTo(new Decision.Aborted(0));
    assertThat(commitUpdate(log, "id", 1, "east")).isEqualTo(1);
    advanceClock(Duration.ofDays(8));
    assertThat(log.abortUnlessCommitted("id", NO_DEADLINE).getNumber()).isEqualTo(1);
  }

  @Test
  void snapshotResolvesForTenMinutesAfterItIsSupersededAndThenExpires() {
    commitUpdate(log, "a", 1, "east");
    commitUpdate(log, "b", 2, "west");
    advanceClock(Duration.ofHours(1));
    LogHead old = log.readHead(NO_DEADLINE);
    commitUpdate(log, "c", 3, "east");
    advanceClock(CommitLog.SNAPSHOT_RETENTION);

    assertThat(log.resolveSnapshot(2, NO_DEADLINE).lastCommitByShard()).containsExactly(1, 2);
    assertThatThrownBy(() -> log.resolveSnapshot(4, NO_DEADLINE))
        .hasMessageContaining("the newest is 3");
    advanceClock(Duration.ofMinutes(2));
    assertThatThrownBy(() -> log.resolveSnapshot(2, NO_DEADLINE))
        .hasMessageContaining("has expired");
    AmendmentBatch.Member member =
        createMember("d", AmendmentInfo.Kind.UPDATE, log.readHead(NO_DEADLINE).epoch());
    assertThat(
            commit(new AmendmentBatch(DocumentId.of(9), old.snapshot().number(), List.of(member))))
        .isEqualTo(new Decision.Conflict());
  }

  @Test
  void followerPagesThroughExactlyItsShardsChanges() {
    List<Long> expected = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      long number = commitUpdate(log, "a" + i, i, i % 10 == 9 ? "west" : "east");
      if (i % 10 != 9) {
        expected.add(number);
      }
    }
    List<Long> numbers = new ArrayList<>();
    LogPosition position = LogPosition.START;
    while (position.number() < 5000) {
      CommitPage page = log.readCommits("east", position, NO_DEADLINE);
      page.commits().forEach(commit -> numbers.add(commit.getNumber()));
      position = page.position();
    }
    assertThat(numbers).isEqualTo(expected);
    assertThat(position).isEqualTo(log.readHead(NO_DEADLINE).position());
  }

  @Test
  void committedChunksOutliveTheHorizonAndReachOnlyTheirShard() {
    ChangePart east = log.uploadChunk(0, createChange("east", 1, "for east"), NO_DEADLINE);
    ChangePart west = log.uploadChunk(0, createChange("west", 1, "for west"), NO_DEADLINE);
    ChangePart unused = log.uploadChunk(0, createChange("west", 2, "unused"), NO_DEADLINE);
    AmendmentBatch.Member member = createMember("large", AmendmentInfo.Kind.CREATE, 0, east, west);
    commit(new AmendmentBatch(DocumentId.of(1), 0, List.of(member)));
    advanceClock(Duration.ofHours(1));

    Commit commit = log.readCommits("west", LogPosition.START, NO_DEADLINE).commits().getFirst();
    assertThat(commit.amendments().getFirst().changes())
        .map(change -> change.change().rows().getFirst().after())
        .containsExactly(Row.of(1L, "for west"));
    AmendmentBatch.Member late = createMember("late", AmendmentInfo.Kind.CREATE, 0, unused);
    assertThat(commit(new AmendmentBatch(DocumentId.of(2), 1, List.of(late))))
        .isEqualTo(new Decision.Conflict());
  }

  @Test
  void discardDeletesOnlyUncommittedChunks() {
    ChangePart committed = log.uploadChunk(0, createChange("east", 1, "kept"), NO_DEADLINE);
    ChangePart unused = log.uploadChunk(0, createChange("east", 2, "unused"), NO_DEADLINE);
    AmendmentBatch.Member member = createMember("large", AmendmentInfo.Kind.CREATE, 0, committed);
    commit(new AmendmentBatch(DocumentId.of(1), 0, List.of(member)));

    log.discardChunks(List.of(committed, unused), NO_DEADLINE);

    assertThat(log.readChange(committed, NO_DEADLINE).id()).isEqualTo(DocumentId.of(1));
    assertThatThrownBy(() -> log.readChange(unused, NO_DEADLINE))
        .hasMessageContaining("not in the archive");
    AmendmentBatch.Member late = createMember("late", AmendmentInfo.Kind.CREATE, 0, unused);
    assertThat(commit(new AmendmentBatch(DocumentId.of(2), 1, List.of(late))))
        .isEqualTo(new Decision.Conflict());
  }

  @Test
  void importConflictsWithCreatesOfItsIdsWithOtherImportsAndWithRunningAmendments() {
    AmendmentBatch.Member create = createMember("create", AmendmentInfo.Kind.CREATE, 0);
    commit(new AmendmentBatch(DocumentId.of(5), 0, List.of(create)));
    LogHead beforeImport = log.readHead(NO_DEADLINE);

    assertThatThrownBy(() -> commitImport("clash", 5)).hasMessageContaining("5 was created");
    assertThat(commitImport("load", 6)).isEqualTo(2);
    assertThat(commitImport("load", 6)).isEqualTo(2);
    assertThatThrownBy(() -> commitImport("second", 7)).hasMessageContaining("another import");
    assertThat(commit(createBatch(beforeImport, "a", 6, "west")))
        .isEqualTo(new Decision.Conflict());
    assertThat(log.readSnapshot(NO_DEADLINE).lastCommitByShard()).containsExactly(0, 2);
  }

  @Test
  void fenceRejectsOlderAmendmentsAndChangesNoShardOrId() {
    commit(
        new AmendmentBatch(
            DocumentId.of(5), 0, List.of(createMember("create", AmendmentInfo.Kind.CREATE, 0))));
    LogHead beforeFence = log.readHead(NO_DEADLINE);

    assertThat(log.commitFence(NO_DEADLINE)).isEqualTo(2);
    assertThat(log.commitFence(NO_DEADLINE)).isEqualTo(3);
    assertThat(commit(createBatch(beforeFence, "a", 6, "east"))).isEqualTo(new Decision.Conflict());
    assertThat(log.readSnapshot(NO_DEADLINE).lastCommitByShard())
        .isEqualTo(beforeFence.snapshot().lastCommitByShard());
    assertThat(
            log.readRangeCommits(
                    IdRange.below(DocumentId.of(100)), beforeFence.position(), NO_DEADLINE)
                .commits())
        .isEmpty();
    assertThat(commitUpdate(log, "a", 6, "east")).isEqualTo(4);
  }

  @Test
  void importPassesFenceOnlyIfItAcceptsTheMetadataFromBeforeTheFence() {
    log.putMetadata("range", new byte[0], NO_DEADLINE);
    var _ = log.commitFence(NO_DEADLINE);

    assertThatThrownBy(() -> commitImportUnlessKeyExists("range")).hasMessage("range exists");
    assertThat(log.readSnapshot(NO_DEADLINE).number()).isEqualTo(1);
    assertThat(commitImportUnlessKeyExists("other")).isEqualTo(2);
  }

  @Test
  void importKeepsItsChunksOnlyIfItCommitsBeforeItIsAbandoned() {
    for (String importId : List.of("kept", "abandoned", "idle")) {
      uploadImportChunk(importId);
    }
    advanceClock(Duration.ofHours(3));
    assertThat(log.abandonImport("abandoned", NO_DEADLINE)).isZero();
    assertThat(commitImport("kept", 1)).isEqualTo(1);
    uploadImportChunk("kept");
    assertThat(log.abandonImport("kept", NO_DEADLINE)).isEqualTo(1);
    advanceClock(Duration.ofHours(30));

    assertThat(readImportChunk("kept")).containsExactly(7);
    for (String importId : List.of("abandoned", "idle")) {
      assertThatThrownBy(() -> readImportChunk(importId))
          .hasMessageContaining("not in the archive");
      assertThatThrownBy(() -> uploadImportChunk(importId)).hasMessageContaining("been abandoned");
      assertThatThrownBy(() -> commitImport(importId, 2)).hasMessageContaining("been abandoned");
    }
  }

  private void uploadImportChunk(String importId) {
    log.uploadImportChunk(new ImportChunkId(importId, "west", 0), new byte[] {7}, NO_DEADLINE);
  }

  private byte[] readImportChunk(String importId) {
    return log.readImportChunk(new ImportChunkId(importId, "west", 0), NO_DEADLINE);
  }

  private long commitImportUnlessKeyExists(String key) {
    return log.commitImport(
        key,
        0,
        Map.of(),
        IdRange.ALL,
        _ -> false,
        metadata -> checkState(!metadata.containsKey(key), "%s exists", key),
        NO_DEADLINE);
  }

  @Test
  void writeOnceMetadataKeepsItsFirstValue() {
    String key = CommitLog.WRITE_ONCE_PREFIX + "a";
    log.putMetadata(key, new byte[] {1}, NO_DEADLINE);
    log.putMetadata(key, new byte[] {2}, NO_DEADLINE);
    log.putMetadata(key, null, NO_DEADLINE);
    assertThat(log.readMetadata(NO_DEADLINE).get(key)).containsExactly(1);
  }

  @Test
  void metadataUpdateRunsAgainAfterAConcurrentWrite() {
    log.putMetadata("a", new byte[] {1}, NO_DEADLINE);
    log.updateMetadata(
        entries -> {
          if (entries.get("a")[0] == 1) {
            log.putMetadata("a", new byte[] {2}, NO_DEADLINE);
          }
          return Map.of("a", Optional.empty(), "b", Optional.of(entries.get("a")));
        },
        NO_DEADLINE);
    assertThat(log.readMetadata(NO_DEADLINE)).containsOnlyKeys("b");
    assertThat(log.readMetadata(NO_DEADLINE).get("b")).containsExactly(2);
  }

  @Test
  void delayedCopyOfAMetadataUpdateIsADuplicateAndHasNoEffect() {
    LogStateMachine machine = new LogStateMachine(new MemoryKeyValueStore());
    EntryTime time = new EntryTime(0, 0, 0);
    Command update = new Command.UpdateMetadata(7, 0, Map.of("a", Optional.of(new byte[] {1})));
    assertThat(machine.apply(1, time, update)).isEqualTo(new Decision.Accepted(1));
    // A removal of "a" as format version 1 encodes it.
    Command removal = Command.read(new ByteReader(new byte[] {4, 1, 'a', 0}));
    assertThat(machine.apply(2, time, removal)).isEqualTo(new Decision.Accepted(2));

    assertThat(machine.apply(3, time, Command.read(new ByteReader(update.encode()))))
        .isEqualTo(new Decision.Duplicate(0, 1));
    assertThat(machine.getArchive().readMetadata()).isEmpty();
  }

  @Test
  void metadataIsSetAndRemoved() {
    log.putMetadata("a", new byte[] {1}, NO_DEADLINE);
    log.putMetadata("b", new byte[] {2}, NO_DEADLINE);
    assertThat(log.readMetadata(NO_DEADLINE)).containsOnlyKeys("a", "b");
    log.putMetadata("a", null, NO_DEADLINE);
    assertThat(log.readMetadata(NO_DEADLINE))
        .containsOnlyKeys("b")
        .isSameAs(log.readMetadata(NO_DEADLINE));
  }

  @Test
  void snapshotOmitsTheShardOfARemovedSource() {
    commitUpdate(log, "a", 1, "east");
    commitUpdate(log, "b", 2, "north");
    assertThat(log.readSnapshot(NO_DEADLINE).lastCommitByShard()).containsExactly(1, 0);
  }

  private Decision commit(AmendmentBatch batch) {
    return log.commitAmendments(batch, NO_DEADLINE);
  }

  private long commitImport(String importId, long importedId) {
    return log.commitImport(
        importId, 0, Map.of("west", new byte[0]), DocumentId.of(importedId)::equals, NO_DEADLINE);
  }

  /** The log sees its clock only through entries, so this writes some on the way. */
  private void advanceClock(Duration duration) {
    for (int i = 0; i < 20; i++) {
      clockMillis.addAndGet(duration.toMillis() / 20);
      log.putMetadata("tick", null, NO_DEADLINE);
    }
  }
}
