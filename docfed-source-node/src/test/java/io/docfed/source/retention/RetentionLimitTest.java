package io.docfed.source.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetentionLimitTest {
  private static final LastBackup BACKUP = new LastBackup(50, Set.of("port"));

  @Test
  void withoutABackupTwoReplicasOrTheOnlyOneMustHoldWhatExpires() {
    assertThat(RetentionLimit.computeForShard("port", Map.of("a", 90L), LastBackup.NONE).number())
        .isEqualTo(90);
    assertThat(RetentionLimit.computeForShard("added", Map.of("a", 90L), BACKUP).number())
        .isEqualTo(90);
    assertThat(
            RetentionLimit.computeForShard(
                "port", Map.of("a", 90L, "b", 70L, "c", 0L), LastBackup.NONE))
        .isEqualTo(new RetentionLimit(70, "node b is not ready, or is behind"));
  }

  @Test
  void onlyReplicaThatDoesNotAnswerLetsNothingExpire() {
    assertThat(RetentionLimit.computeForShard("port", Map.of("a", 0L), LastBackup.NONE))
        .isEqualTo(new RetentionLimit(0, "node a is not ready, or is behind"));
  }

  @Test
  void backupAndOneReplicaMustHoldWhatExpires() {
    assertThat(RetentionLimit.computeForShard("port", Map.of("a", 90L, "b", 0L), BACKUP).number())
        .isEqualTo(50);
    assertThat(RetentionLimit.computeForShard("port", Map.of("a", 30L), BACKUP))
        .isEqualTo(new RetentionLimit(30, "node a is not ready, or is behind"));
  }
}
