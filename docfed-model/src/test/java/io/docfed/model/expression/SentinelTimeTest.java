package io.docfed.model.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDateTime;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An owner's first or last local time can be outside the years 1 to 9999 in UTC. */
class SentinelTimeTest {
  @ParameterizedTest
  @CsvSource({
    "0000-12-31T23:06:32, 0001-12-31, 23:06:32, ' BC', -1",
    "0001-01-01T00:00:00, 0001-01-01, 00:00:00, '', 1",
    "+10000-01-01T04:59:59.5, 10000-01-01, 04:59:59.5, '', 10000"
  })
  void formatsAsPostgresql(LocalDateTime time, String date, String clock, String era, int year) {
    assertThat(SqlValues.format(time.toLocalDate())).isEqualTo(date + era);
    assertThat(SqlValues.format(time)).isEqualTo(date + " " + clock + era);
    assertThat(TimeFunctions.extract("year", time).intValueExact()).isEqualTo(year);
  }
}
