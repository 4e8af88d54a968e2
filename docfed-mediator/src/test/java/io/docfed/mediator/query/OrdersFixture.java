package io.docfed.mediator.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.docfed.commitlog.LogPosition;
import io.docfed.mediator.access.Principal;
import io.docfed.mediator.operator.SpillSettings;
import io.docfed.mediator.read.QueryContext;
import io.docfed.mediator.read.ResourceGovernor;
import io.docfed.model.Deadline;
import io.docfed.model.DocfedException;
import io.docfed.model.change.Snapshot;
import io.docfed.model.id.DocumentId;
import io.docfed.model.io.ByteWriter;
import io.docfed.model.json.JsonSink;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Schema;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A query engine over generated orders. Order n has the region r(n % 3), the amount n % 7, n % 4
 * lines, and one note if n is even.
 */
final class OrdersFixture {
  static final Schema SCHEMA =
      Schema.builder("orders", "id", DataType.BIGINT)
          .addField("region", DataType.VARCHAR, false)
          .addField("amount", DataType.decimal(10, 2), false)
          .addField("code", DataType.VARCHAR, true)
          .addField("placed_on", DataType.DATE, false)
          .beginCollection("lines")
          .addField("number", DataType.INTEGER, false)
          .addField("price", DataType.decimal(10, 2), false)
          .beginCollection("notes")
          .addField("author", DataType.VARCHAR, false)
          .addField("body", DataType.VARCHAR, true)
          .build();
  static final byte[] SECRET = "secret of the tests".getBytes(StandardCharsets.UTF_8);

  final InMemoryReaders readers;
  final QueryEngine engine;
  Principal user = Principal.ADMINISTRATOR;
  long latestSnapshot = 5;
  ResourceGovernor governor = ResourceGovernor.UNLIMITED;
  Duration timeout = Duration.ofMinutes(5);

  /** One page: its rows as JSON, with single quotes for legibility. */
  record Page(List<String> rows, QuerySummary summary) {}

  OrdersFixture(int orderCount, Path directory) {
    this(createOrders(orderCount), SpillSettings.createDefault(directory));
  }

  OrdersFixture(List<Document> orders, SpillSettings settings) {
    this(SCHEMA, orders, settings);
  }

  OrdersFixture(Schema schema, List<Document> orders, SpillSettings settings) {
    readers = new InMemoryReaders(schema, orders);
    engine = new QueryEngine(schema, readers, new FakeSnapshots(), SECRET, settings);
  }

  private final class FakeSnapshots implements SnapshotProvider {
    @Override
    public Snapshot readSnapshot(@Nullable Long number, Deadline deadline) {
      return new Snapshot(number == null ? latestSnapshot : number, new long[0]);
    }

    @Override
    public LogPosition getKnownPosition() {
      return LogPosition.createUnverified(latestSnapshot);
    }

    @Override
    public boolean containsPosition(LogPosition position, Deadline deadline) {
      return true;
    }
  }

  static List<Document> createOrders(int count) {
    return LongStream.rangeClosed(1, count).mapToObj(id -> createOrder(id, id % 4)).toList();
  }

  static Document createOrder(long id, long lineCount) {
    return new Document(
        DocumentId.of(id),
        List.of(
            List.of(
                Row.of(1L, "r" + id % 3, id % 7 * 100, id % 5 == 0 ? null : "code-" + id, id % 11)),
            LongStream.rangeClosed(1, lineCount)
                .mapToObj(number -> Row.of(number, (id * 31 + number) % 50 * 50))
                .toList(),
            id % 2 == 0 ? List.of(Row.of("ann", "note " + id)) : List.of()));
  }

  QueryContext createContext() {
    return new QueryContext(1, Deadline.after(timeout), governor);
  }

  List<String> query(String sql, Object... parameters) {
    return execute(QueryRequest.of(sql, parameters)).rows();
  }

  Page execute(QueryRequest request) {
    return read(engine.execute(request, user, createContext()));
  }

  Page resume(String cursor) {
    return read(engine.resume(cursor, user, createContext()));
  }

  List<String> queryInPages(String sql, int pageSize) {
    Page page = execute(QueryRequest.of(sql).withPageSize(pageSize));
    List<String> rows = new ArrayList<>(page.rows());
    while (page.summary().nextCursor() != null) {
      assertThat(page.rows()).hasSize(pageSize);
      page = resume(page.summary().nextCursor());
      assertThat(page.rows()).isNotEmpty();
      rows.addAll(page.rows());
    }
    return rows;
  }

  /** Returns the error's code and message. */
  String getError(String sql, Object... parameters) {
    DocfedException error =
        catchThrowableOfType(DocfedException.class, () -> query(sql, parameters));
    assertThat(error).as("the error of %s", sql).isNotNull();
    return error.getCode() + " " + error.getMessage();
  }

  static String writeJson(Consumer<JsonSink> writer) {
    ByteWriter buffer = new ByteWriter();
    writer.accept(
        new JsonSink() {
          @Override
          public ByteWriter getBuffer() {
            return buffer;
          }

          @Override
          public void flushIfFull() {}
        });
    return new String(buffer.toByteArray(), StandardCharsets.UTF_8).replace('"', '\'');
  }

  private static Page read(QueryResult result) {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(writeJson(result::writeRow));
      }
      return new Page(rows, result.getSummary());
    }
  }
}
