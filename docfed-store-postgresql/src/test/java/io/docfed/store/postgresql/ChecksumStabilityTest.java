package io.docfed.store.postgresql;

import static io.docfed.source.store.conformance.RandomStoreWorkload.createWrite;
import static io.docfed.store.postgresql.TestSource.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.docfed.model.ErrorCode;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.value.Row;
import io.docfed.source.store.Store;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored checksums depend on neither session settings nor time zone data. */
class ChecksumStabilityTest extends ReadOnlyFixture {
  private static final String OPTIONS = "time_zone: America/Vancouver";

  /** What c32f41a6 stored for the rows of {@link #createOrders}, under OPTIONS. */
  private static final String RELEASED_TABLE_CHECKSUM = "-10418967950259258309";

  private static final String RELEASED_SIGNATURE =
      "-1 1 2 3 4 [id, placed, paid, due, weight] America/Vancouver";
  private static final String RELEASED_ADOPTION_CHECKSUM = "3 2782599816432095341";

  @TempDir Path directory;
  private final TestSource source = createOrders();

  private static TestSource createOrders() {
    return new TestSource(
        SERVER,
        """
        CREATE TABLE orders (id bigint PRIMARY KEY, placed timestamp, paid timestamptz, due date, weight float8);
        INSERT INTO orders VALUES (1, '2020-12-15 12:00', '2026-07-01 00:30:00.25+02', '2026-02-01', 0.1::float8 + 0.2),
          (2, '0001-06-01 00:00', '0001-12-31 23:00Z BC', '0001-12-31 BC', 2), (3, NULL, NULL, NULL, NULL)""",
        "identity: {id: BIGINT}, fields: {placed: 'TIMESTAMP?', paid: 'TIMESTAMP?', due: 'DATE?', weight: 'DECIMAL(18,17)?'}",
        "SELECT id, placed, paid, due, weight FROM orders");
  }

  private Store openWithUnusualSettings() {
    return source.openManaged(
        OPTIONS + ", " + SERVER.formatUnusualUrlOption(source.database), directory);
  }

  private static String readChecksum(TestSource source) {
    return SERVER.queryStrings(source.database, "SELECT checksum FROM docfed.checksums").getFirst();
  }

  @Test
  void rowsWrittenUnderSomeSettingsVerifyUnderOthers() {
    Row row =
        Row.of(
            5L,
            source.parseValue("placed", "2026-12-15T20:00:00Z"),
            source.parseValue("paid", "2026-12-15T20:00:00.5Z"),
            source.parseValue("due", "2026-03-04"),
            source.parseValue("weight", "0.7000000000000001"));
    try (Store store = openWithUnusualSettings()) {
      assertThat(store.computeChecksum()).isEqualTo(RELEASED_ADOPTION_CHECKSUM);
      store.write(
          createWrite(
              5, new DocumentChange(DocumentId.of(4), List.of(new RowChange(0, null, row)))));
    }
    source.execute("VACUUM FULL orders");
    try (Store store = source.openManaged(OPTIONS, directory)) {
      assertThat(source.readValues(store, "due")).contains("2026-03-04");
    }
  }

  /** Another zone stands for other rules of the same one. */
  @Test
  void checksumOfLocalTimesDoesNotDependOnTheZonesRules() {
    TestSource other = createOrders();
    source.execute("UPDATE orders SET paid = NULL");
    other.execute("UPDATE orders SET paid = NULL");
    source.openManaged(OPTIONS, directory).close();
    other.openManaged("time_zone: Asia/Tokyo", directory.resolve("other")).close();
    assertThat(readChecksum(source)).isEqualTo(readChecksum(other));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migratesChecksumOfRelease(boolean isRewritten) {
    String current = storeReleasedChecksum();
    source.execute(isRewritten ? "VACUUM FULL orders" : "SELECT");
    openWithUnusualSettings().close();
    assertThat(readChecksum(source)).isEqualTo(current).isNotEqualTo(RELEASED_TABLE_CHECKSUM);
  }

  @Test
  void migrationDoesNotAcceptChangedRows() {
    var _ = storeReleasedChecksum();
    source.execute(
        "ALTER TABLE orders ALTER placed TYPE timestamp USING placed + interval '1 hour'");
    assertFails(this::openWithUnusualSettings, ErrorCode.SOURCE_UNREACHABLE, "differ");
  }

  /** Returns the checksum that it has replaced. */
  private String storeReleasedChecksum() {
    source.openManaged(OPTIONS, directory).close();
    String current = readChecksum(source);
    source.execute(
        "SET docfed.writer = on; UPDATE docfed.checksums SET checksum = %s, signature = '%s'"
            .formatted(RELEASED_TABLE_CHECKSUM, RELEASED_SIGNATURE));
    return current;
  }

  @Test
  void followsColumnsThatGainOrLoseTheirTimeZone() {
    source.execute("DELETE FROM orders WHERE id = 2");
    try (Store store = source.openManaged(OPTIONS, directory)) {
      List<String> expected = source.readValues(store, "placed");
      for (String type : List.of("timestamptz", "timestamp")) {
        source.execute(
            "ALTER TABLE orders ALTER placed TYPE %s USING placed AT TIME ZONE 'America/Vancouver'"
                .formatted(type));
        assertThat(source.readValues(store, "placed")).isEqualTo(expected);
      }
      source.execute(
          "ALTER TABLE orders ALTER placed TYPE timestamptz USING placed AT TIME ZONE 'UTC'");
      assertFails(() -> source.readValues(store, "placed"), ErrorCode.SOURCE_UNREACHABLE, "differ");
    }
  }
}
