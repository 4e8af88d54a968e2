package io.docfed.store.postgresql.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnDecoderTest {
  @Test
  void parsesTheLocalTimesOfTheFirstAndLastInstants() {
    assertThat(ColumnDecoder.parseTime("10000-01-01 00:59:59"))
        .isEqualTo(LocalDateTime.of(10_000, 1, 1, 0, 59, 59));
    assertThat(ColumnDecoder.parseTime("0001-12-31 19:00:00.5 BC"))
        .isEqualTo(LocalDateTime.of(0, 12, 31, 19, 0, 0, 500_000_000));
    for (String text : List.of("infinity", "0002-12-31 00:00:00 BC", "10001-01-01 00:00:00")) {
      assertThatThrownBy(() -> ColumnDecoder.parseTime(text)).isInstanceOf(DateTimeException.class);
    }
  }
}
