package io.docfed.source.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.LogPosition;
import io.docfed.model.id.DocumentId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the check with the commits themselves, in random losses of the commit log. */
class AgreementCheckTest {
  private static final int SEED_COUNT = 20_000;
  private static final List<String> SHARD_NAMES = List.of("a", "b", "c", "d");

  /** Has the commits up to its head, and document 1 has changed in each. */
  private record Backup(long getHeadNumber) implements SurvivingLog {
    @Override
    public boolean containsPosition(LogPosition position) {
      return position.number() <= getHeadNumber
          && position.matchesChecksum(createPosition(position.number()).checksum());
    }

    @Override
    public boolean containsAmendment(String amendmentId) {
      throw new AssertionError("positions decide for managed databases");
    }

    @Override
    public long findLastAmendment(DocumentId id) {
      return id.equals(DocumentId.of(1)) ? getHeadNumber : 0;
    }
  }

  /** Each shard has stopped at some commit, as after a crash or in an old dump, or is lost. */
  private static final class Loss {
    /** The shards of the commit with each number. */
    final List<List<String>> commits = new ArrayList<>(List.of(List.of()));

    final List<DatabaseState> databases = new ArrayList<>();
    final Map<String, Long> recoveredNumbers = new HashMap<>();
    final Backup backup;

    Loss(int seed, boolean hasCopies) {
      Random random = new Random(seed);
      for (int remainingCount = random.nextInt(10); remainingCount > 0; remainingCount--) {
        commits.add(SHARD_NAMES.stream().filter(_ -> random.nextInt(3) == 0).toList());
      }
      backup = new Backup(random.nextBoolean() ? 0 : random.nextInt(commits.size()));
      for (String name : SHARD_NAMES) {
        recoveredNumbers.put(name, backup.getHeadNumber());
        if (random.nextInt(5) > 0) {
          int lastNumber =
              random.nextBoolean() ? commits.size() - 1 : random.nextInt(commits.size());
          addDatabase(name, hasCopies ? random.nextInt(lastNumber + 1) : 0, lastNumber);
        }
      }
    }

    private void addDatabase(String name, int startNumber, int lastNumber) {
      long position = startNumber;
      Map<String, LogPosition> shared = new HashMap<>();
      for (int number = startNumber + 1; number <= lastNumber; number++) {
        if (commits.get(number).contains(name)) {
          position = number;
          for (String otherName : commits.get(number)) {
            shared.put(otherName, createPosition(number));
          }
        }
      }
      shared.remove(name);
      databases.add(
          new DatabaseState(name, createPosition(position), 0, startNumber, shared, Map.of()));
      recoveredNumbers.merge(name, position, Math::max);
    }

    boolean hasTornCommit() {
      return IntStream.range(0, commits.size())
          .anyMatch(
              number ->
                  commits.get(number).stream()
                          .map(name -> recoveredNumbers.getOrDefault(name, 0L) >= number)
                          .distinct()
                          .count()
                      > 1);
    }

    boolean isDoubted(UnaryOperator<DatabaseState> defect) {
      return !AgreementCheck.listDoubts(
              backup, SHARD_NAMES, databases.stream().map(defect).toList())
          .isEmpty();
    }
  }

  @Test
  void doubtsExactlyTheTornLossesIfTheRecordsAreComplete() {
    int tornCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Loss loss = new Loss(seed, false);
      assertThat(loss.isDoubted(state -> state))
          .as("seed %d", seed)
          .isEqualTo(loss.hasTornCommit());
      tornCount += loss.hasTornCommit() ? 1 : 0;
    }
    assertThat(tornCount).isBetween(SEED_COUNT / 10, SEED_COUNT * 9 / 10);
  }

  @Test
  void doubtsEveryTornLossIfTheRecordsBeganAtACopy() {
    assertThat(listSeedsOfUnnoticedTears(state -> state)).isEmpty();
  }

  @Test
  void simulationFindsADatabaseThatIgnoresWhereItsRecordsBegan() {
    assertThat(
            listSeedsOfUnnoticedTears(
                state ->
                    new DatabaseState(
                        state.shardName(),
                        state.position(),
                        0,
                        0,
                        state.sharedCommits(),
                        Map.of())))
        .isNotEmpty();
  }

  @Test
  void doubtsPreparedAmendmentUnlessTheBackupHasDecidedIt() {
    Map<DocumentId, Long> prepared = Map.of(DocumentId.of(1), 4L, DocumentId.of(2), 4L);
    assertThat(listDoubts(new DatabaseState("a", createPosition(4), 0, 0, Map.of(), prepared)))
        .containsExactly(new Doubt.PreparedAmendments("a", List.of(DocumentId.of(2))));
  }

  @Test
  void doubtsPartOfACommitUnlessTheBackupHasIt() {
    assertThat(listDoubts(new DatabaseState("a", createPosition(4), 5, 0, Map.of(), Map.of())))
        .isEmpty();
    assertThat(listDoubts(new DatabaseState("a", createPosition(4), 6, 0, Map.of(), Map.of())))
        .containsExactly(new Doubt.PartialCommit("a", 6, 4));
  }

  @Test
  void doubtsDatabaseOfAnotherRestore() {
    for (LogPosition position :
        List.of(createPosition(1_000_000_000_000_007L), new LogPosition(3, 99))) {
      assertThat(listDoubts(new DatabaseState("a", position, 0, 0, Map.of(), Map.of())))
          .containsExactly(new Doubt.OtherHistory("a", position.number()));
    }
  }

  @Test
  void doubtsSharedCommitsWithEqualNumbersAndOtherChecksums() {
    LogPosition other = new LogPosition(7, 99);
    assertThat(
            listDoubts(
                new DatabaseState(
                    "a", createPosition(7), 0, 0, Map.of("b", createPosition(7)), Map.of()),
                new DatabaseState("b", other, 0, 0, Map.of("a", other), Map.of())))
        .hasSize(2);
  }

  private static List<Doubt> listDoubts(DatabaseState... databases) {
    return AgreementCheck.listDoubts(new Backup(5), SHARD_NAMES, List.of(databases));
  }

  private static List<Integer> listSeedsOfUnnoticedTears(UnaryOperator<DatabaseState> defect) {
    return IntStream.range(0, SEED_COUNT)
        .filter(
            seed -> {
              Loss loss = new Loss(seed, true);
              return loss.hasTornCommit() && !loss.isDoubted(defect);
            })
        .boxed()
        .toList();
  }

  private static LogPosition createPosition(long number) {
    return new LogPosition(number, 2 * number + 1);
  }
}
