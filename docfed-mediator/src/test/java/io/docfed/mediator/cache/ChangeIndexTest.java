package io.docfed.mediator.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.change.RecentChanges;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ChangeIndexTest {
  private final Random random = new Random(1);

  /** Heads arrive out of order, are skipped, and carry only their last few commits. */
  @Test
  void neverCallsAChangedDocumentUnchanged() {
    ChangeIndex index = new ChangeIndex(32);
    List<IdRange> commits = new ArrayList<>();
    List<Predicate<DocumentId>> isChanged = new ArrayList<>();
    List<Snapshot> heads = new ArrayList<>();
    List<Long> accepted = new ArrayList<>();
    RecentChanges changes = RecentChanges.NONE;
    int unchangedCount = 0;
    for (int step = 0; step < 20_000; step++) {
      int addedCount = random.nextInt(50) == 0 ? 6 : random.nextInt(3);
      Map<Long, IdList> idsByCommit = new HashMap<>();
      for (int i = 0; i < addedCount; i++) {
        if (random.nextInt(10) == 0) {
          IdList ids = IdList.of(DocumentId.of(random.nextInt(50)), DocumentId.of(1_000_000));
          commits.add(ids.getRange());
          idsByCommit.put((long) commits.size(), ids);
        } else {
          commits.add(drawChangedIds());
        }
        IdList exactIds = idsByCommit.get((long) commits.size());
        IdRange range = commits.getLast();
        isChanged.add(
            id -> exactIds == null ? range.isEmpty() || range.contains(id) : exactIds.contains(id));
      }
      changes =
          changes.append(
              commits.size(),
              commits.subList(commits.size() - Math.min(4, addedCount), commits.size()),
              idsByCommit);
      heads.add(new Snapshot(commits.size(), new long[0], changes));
      Snapshot snapshot = drawRecent(heads);
      assertThat(index.tryAdvance(snapshot)).isTrue();
      accepted.add(snapshot.number());

      DocumentId id = DocumentId.of(random.nextInt(50));
      long other = drawRecent(accepted);
      if (index.isUnchanged(id, snapshot.number(), other)) {
        unchangedCount++;
        assertThat(
                isChanged.subList(
                    (int) Math.min(other, snapshot.number()),
                    (int) Math.max(other, snapshot.number())))
            .noneMatch(commit -> commit.test(id));
      }
    }
    assertThat(unchangedCount).isGreaterThan(10_000);
  }

  @Test
  void refusesASnapshotWhoseChangesAreUnknown() {
    assertThat(new ChangeIndex(1).tryAdvance(new Snapshot(5, new long[0]))).isFalse();
  }

  private IdRange drawChangedIds() {
    DocumentId id = DocumentId.of(random.nextInt(50));
    return switch (random.nextInt(400)) {
      case 0 -> IdRange.ALL;
      case 1 -> IdRange.atLeast(id);
      case 2 -> new IdRange(id, id);
      case 3 -> IdRange.closed(id, DocumentId.of(60));
      default -> IdRange.closed(id, id);
    };
  }

  private <T> T drawRecent(List<T> values) {
    return values.get(values.size() - 1 - random.nextInt(Math.min(8, values.size())));
  }
}
