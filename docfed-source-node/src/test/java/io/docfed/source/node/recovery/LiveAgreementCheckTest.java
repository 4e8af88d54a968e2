package io.docfed.source.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import io.docfed.commitlog.AmendmentInfo;
import io.docfed.model.id.DocumentId;
import io.docfed.source.wire.AmendmentRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Seeded losses in which each source holds, has prepared or lacks its part of each amendment. */
class LiveAgreementCheckTest {
  private static final Set<String> LIVE_NAMES = Set.of("live-a", "live-b");
  private static final List<String> NAMES = List.of("live-a", "live-b", "managed");

  @Test
  void commitsOnlyHeldAmendmentsAndNamesExactlyTheTornOnes() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      LiveAgreementCheck check = new LiveAgreementCheck(SurvivingLog.EMPTY, LIVE_NAMES);
      SetMultimap<String, String> preparedIds = HashMultimap.create();
      Set<String> committedIds = new HashSet<>();
      Set<DocumentId> tornIds = new HashSet<>();
      for (int number = 1; number <= 8; number++) {
        AmendmentRecord amendment = createRecord(number, random);
        String attemptId = AmendmentRecord.formatAttemptPrefix("a" + number) + "0";
        boolean isHeld = false;
        boolean isLacking = false;
        for (String name : amendment.sourceNames()) {
          int state = random.nextInt(4);
          if (state == 0 && LIVE_NAMES.contains(name)) {
            preparedIds.put(name, attemptId);
          } else if (state == 1) {
            isLacking = true;
          } else {
            isHeld = true;
            check.addRecord(name, amendment);
          }
        }
        if (isHeld) {
          committedIds.add(attemptId);
        }
        if (isHeld && isLacking) {
          tornIds.add(amendment.documentId());
        }
      }
      for (String name : LIVE_NAMES) {
        assertThat(check.addCommittedAttempts(name, preparedIds.get(name)))
            .as("seed %d", seed)
            .isEqualTo(Sets.intersection(preparedIds.get(name), committedIds));
      }
      assertThat(check.listMissingParts().stream().flatMap(parts -> parts.ids().stream()))
          .as("seed %d", seed)
          .hasSameElementsAs(tornIds);
    }
  }

  @Test
  void takesNoExpiredRecordForAMissingPart() {
    LiveAgreementCheck check = new LiveAgreementCheck(SurvivingLog.EMPTY, LIVE_NAMES);
    check.setExpiredNumber("live-a", 2);
    for (int number = 1; number <= 3; number++) {
      AmendmentInfo info = createRecord(number, new Random(0)).info();
      check.addRecord(
          "managed",
          new AmendmentRecord(number, DocumentId.of(number), info, Set.of("live-a", "managed")));
    }
    assertThat(check.listMissingParts())
        .containsExactly(
            new LiveAgreementCheck.MissingParts("managed", "live-a", List.of(DocumentId.of(3))));
  }

  private static AmendmentRecord createRecord(int number, Random random) {
    Set<String> names = new TreeSet<>(Set.of(NAMES.get(random.nextInt(2))));
    NAMES.stream().filter(_ -> random.nextBoolean()).forEach(names::add);
    return new AmendmentRecord(
        number,
        DocumentId.of(number),
        new AmendmentInfo(
            "a" + number, HashCode.fromInt(0), AmendmentInfo.Kind.UPDATE, "ann", null),
        names);
  }
}
