package io.docfed.model.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentChangesTest {
  private static final int CAPACITY = 2048;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheLastRetainedCommitThatOverlapsTheRange(boolean hasTextIds) {
    List<IdRange> history = new ArrayList<>();
    RecentChanges changes = RecentChanges.NONE;
    for (int addedCount : new int[] {1, 0, 700, 1500, 3, 3000, 40}) {
      List<IdRange> added =
          Stream.generate(() -> createRange(hasTextIds)).limit(addedCount).toList();
      history.addAll(added);
      changes = changes.append(history.size(), added);
      for (int i = 0; i < 300; i++) {
        IdRange range = createRange(hasTextIds);
        int snapshot = random.nextInt(history.size() + 1);
        int expected = snapshot;
        while (expected > Math.max(0, history.size() - CAPACITY)
            && history.get(expected - 1).intersect(range).isEmpty()) {
          expected--;
        }
        assertThat(changes.findLastCommit(range, 0, snapshot)).isEqualTo(expected);
      }
    }
  }

  @Test
  void assumesThatUnknownCommitsOverlap() {
    IdRange low = IdRange.below(DocumentId.of(5));
    IdRange high = IdRange.atLeast(DocumentId.of(5));
    RecentChanges changes = RecentChanges.NONE.append(1, List.of(low)).append(10, List.of(low));

    assertThat(changes.findLastCommit(high, 0, 10)).isEqualTo(9);
    assertThat(changes.findLastCommit(high, 0, 11)).isEqualTo(11);
  }

  private IdRange createRange(boolean hasTextIds) {
    int start = random.nextInt(1000, 5000);
    int end = start + random.nextInt(4);
    return new IdRange(
        hasTextIds ? DocumentId.of(Integer.toString(start)) : DocumentId.of(start),
        hasTextIds ? DocumentId.of(Integer.toString(end)) : DocumentId.of(end));
  }
}
