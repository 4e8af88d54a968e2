package io.docfed.store.postgresql;

import io.docfed.model.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A server for each test class, and sources with one field. */
abstract class ReadOnlyFixture {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  /** Returns a source with the ids 1, 2, ... and the SQL values in its field {@code v}. */
  static TestSource createSource(String columnType, String fieldType, String values) {
    return new TestSource(
        SERVER,
        "CREATE EXTENSION citext; CREATE TYPE level AS ENUM ('a', 'B', 'A'); CREATE TABLE orders (id serial PRIMARY KEY, v %s); INSERT INTO orders (v) %s"
            .formatted(
                columnType,
                columnType.endsWith("[]")
                    ? "VALUES (" + values.replace("', '", "'), ('") + ")"
                    : "SELECT unnest(ARRAY[%s]::%s[])".formatted(values, columnType)),
        "identity: {id: BIGINT}, fields: {v: '%s'}".formatted(fieldType),
        "SELECT id, v FROM orders");
  }

  static void waitUntil(TestSource source, String condition) {
    Deadline deadline = Deadline.after(Duration.ofMinutes(1));
    while (!SERVER.queryStrings(source.database, condition).equals(List.of("t"))) {
      deadline.check();
      LockSupport.parkNanos(10_000_000);
    }
  }
}
