package io.docfed.source.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackupStatusTest {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void findsAGapUnlessTheCommandReportsCurrentIncrements() {
    BackupStatus current = new BackupStatus(HOUR_MILLIS, HOUR_MILLIS, 7, 2000, "");

    assertThat(current.findGap(HOUR_MILLIS + 10_000)).isNull();
    assertThat(current.findGap(2 * HOUR_MILLIS))
        .contains("has not reported since 1970-01-01T01:00:00Z");
    assertThat(new BackupStatus(HOUR_MILLIS, 0, 7, 2000, "").findGap(HOUR_MILLIS))
        .contains("no increment since");
    assertThat(new BackupStatus(HOUR_MILLIS, 0, 7, HOUR_MILLIS, "").findGap(HOUR_MILLIS)).isNull();
    assertThat(new BackupStatus(HOUR_MILLIS, HOUR_MILLIS, 7, 2000, "a reason").findGap(HOUR_MILLIS))
        .isEqualTo("a reason");
  }
}
