package io.docfed.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.commitlog.capture.InvalidRow;
import io.docfed.commitlog.capture.MirrorCondition;
import io.docfed.commitlog.capture.UnlistedRows;
import io.docfed.model.change.RowKey;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteReader;
import io.docfed.model.io.Codecs;
import io.docfed.model.value.Row;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MirrorConditionTest {
  private static final MirrorCondition LARGE =
      new MirrorCondition(
          true,
          LongStream.range(0, 1500)
              .mapToObj(
                  id ->
                      new InvalidRow(
                          RowKey.ofHeader(DocumentId.of(id)),
                          Row.of(null, id),
                          Set.of(0),
                          "problem " + id / 7,
                          id % 11 == 0))
              .toList(),
          List.of(UnlistedRows.of(RowKey.ofHeader(DocumentId.of(2000)), true)));

  @Test
  void encodesMoreRowsAndTheBoundsOfUnlistedOnes() {
    assertThat(MirrorCondition.read(new ByteReader(Codecs.encode(LARGE::write)))).isEqualTo(LARGE);
  }

  @Test
  void reductionEndsWithTheFlagOfFormat3WhichStandsForAllIds() {
    byte[] encoded = Codecs.encode(LARGE.reduceToFormat3()::write);
    MirrorCondition decoded = MirrorCondition.read(new ByteReader(encoded));

    assertThat(encoded).endsWith(1);
    assertThat(decoded.invalidRows()).isEqualTo(LARGE.invalidRows().subList(0, 1000));
    assertThat(decoded.mayHaveUnlistedRow(DocumentId.of(-5))).isTrue();
  }
}
