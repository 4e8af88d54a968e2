package io.docfed.commitlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.LogPosition;
import io.docfed.commitlog.TestAmendments;
import io.docfed.commitlog.capture.MirrorHeads;
import io.docfed.commitlog.protocol.HeadUpdate;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdRange;
import io.docfed.rpc.DefinitionBinding;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeadTrackerTest {
  private final HeadTracker tracker =
      new HeadTracker(
          TestAmendments.FEDERATION, DefinitionBinding.of(DefinitionBinding.UNBOUND_VERSION));

  @Test
  void overlappingUpdatesKeepTheNewestHeadAndEveryChangedId() {
    var _ = tracker.applyUpdate(createUpdate(0, 2));
    var _ = tracker.applyUpdate(createUpdate(2, 4));
    var _ = tracker.applyUpdate(createUpdate(2, 5));
    Snapshot snapshot = tracker.applyUpdate(createUpdate(2, 3)).snapshot();

    assertThat(snapshot.number()).isEqualTo(5);
    for (long id = 1; id <= 5; id++) {
      assertThat(snapshot.getLastCommit(createRange(id))).isEqualTo(id);
    }
  }

  /** Each commit changes the id that equals its number. */
  private static HeadUpdate createUpdate(long knownNumber, long number) {
    return new HeadUpdate(
        true,
        LogPosition.createUnverified(number),
        0,
        0,
        0,
        1,
        Map.of("east", number),
        LongStream.rangeClosed(knownNumber + 1, number)
            .mapToObj(HeadTrackerTest::createRange)
            .toList(),
        Map.of(),
        MirrorHeads.NONE,
        0);
  }

  private static IdRange createRange(long id) {
    return IdRange.closed(DocumentId.of(id), DocumentId.of(id));
  }
}
