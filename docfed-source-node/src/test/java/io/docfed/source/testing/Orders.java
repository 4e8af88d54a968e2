package io.docfed.source.testing;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.change.DocumentChange;
import io.docfed.model.change.RowChange;
import io.docfed.model.id.DocumentId;
import io.docfed.model.id.IdList;
import io.docfed.model.id.IdRange;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.Atom;
import io.docfed.model.subquery.Column;
import io.docfed.model.subquery.FetchResult;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.subquery.FindResult;
import io.docfed.model.subquery.Order;
import io.docfed.model.subquery.Output;
import io.docfed.model.subquery.RowProjection;
import io.docfed.model.subquery.Selection;
import io.docfed.model.subquery.Subquery;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A small schema, and seeded documents, changes and subqueries for it. */
public final class Orders {
  public static final Schema SCHEMA =
      Schema.builder("orders", "id", DataType.BIGINT)
          .addField("region", DataType.VARCHAR, false)
          .addField("total", DataType.BIGINT, false)
          .beginCollection("items")
          .addField("number", DataType.INTEGER, false)
          .addField("code", DataType.VARCHAR, false)
          .addField("price", DataType.BIGINT, true)
          .build();
  public static final Fragment HEADER = SCHEMA.getHeader();
  public static final Fragment ITEMS = SCHEMA.getCollection("items");
  public static final Field REGION = HEADER.getField("region");
  public static final Field TOTAL = HEADER.getField("total");
  public static final Field CODE = ITEMS.getField("code");
  public static final Field PRICE = ITEMS.getField("price");
  public static final int ID_COUNT = 30;

  private final Random random;

  public Orders(Random random) {
    this.random = random;
  }

  public static Source createSource(Capabilities capabilities, int replicaCount) {
    return new Source(
        "shop",
        List.of(FragmentView.of(HEADER), FragmentView.of(ITEMS)),
        capabilities,
        false,
        1,
        replicaCount,
        new StoreConfig(MemoryStoreProvider.TYPE, List.of(), List.of(), Map.of()));
  }

  public static Source createSource(int replicaCount) {
    return createSource(
        Capabilities.createUnrestricted(
            Stream.concat(HEADER.fields().stream(), ITEMS.fields().stream()).toList()),
        replicaCount);
  }

  public Row drawHeader() {
    return Row.of(1L, "r" + random.nextInt(3), (long) random.nextInt(8));
  }

  public Row drawItem(long number) {
    Long price =
        random.nextInt(5) == 0
            ? null
            : random.nextInt(20) == 0 ? Long.MAX_VALUE : (Long) (long) random.nextInt(9);
    return Row.of(number, "c" + random.nextInt(2) + random.nextInt(3), price);
  }

  public Document drawDocument(long id, int itemCount) {
    return new Document(
        DocumentId.of(id),
        List.of(
            List.of(drawHeader()),
            LongStream.range(0, itemCount).mapToObj(this::drawItem).toList()));
  }

  /** Returns a change that creates, drops or amends the document, which is null if absent. */
  public DocumentChange drawChange(DocumentId id, @Nullable Document current) {
    List<RowChange> rows = new ArrayList<>();
    List<Row> items = current == null ? List.of() : current.getRows(ITEMS);
    if (current != null && random.nextInt(6) == 0) {
      rows.add(new RowChange(0, current.getHeader(), null));
      items.forEach(item -> rows.add(new RowChange(1, item, null)));
      return new DocumentChange(id, rows);
    }
    rows.add(new RowChange(0, current == null ? null : current.getHeader(), drawHeader()));
    for (long number : random.longs(random.nextInt(3), 0, 5).distinct().toArray()) {
      Row before =
          items.stream().filter(item -> item.getKey().equals(number)).findFirst().orElse(null);
      rows.add(
          new RowChange(
              1, before, before != null && random.nextBoolean() ? null : drawItem(number)));
    }
    return new DocumentChange(id, rows);
  }

  public Subquery<?> drawSubquery() {
    return switch (random.nextInt(6)) {
      case 0 -> new Subquery.Count(drawSelection());
      case 1 -> new Subquery.Bounds(drawSelection());
      case 2 -> {
        RowProjection items =
            new RowProjection(drawAtom(ITEMS), ITEMS.fields(), 1 + random.nextInt(5));
        yield random.nextBoolean()
            ? new Subquery.Fetch(
                drawIds(), List.of(RowProjection.of(HEADER, List.of(TOTAL)), items), null, 1 << 20)
            : new Subquery.Fetch(drawIds(), List.of(items), (long) random.nextInt(4), 1 << 20);
      }
      default ->
          new Subquery.Find(
              drawSelection(),
              new Order(random.nextBoolean() ? TOTAL : null, random.nextBoolean()),
              1 + random.nextInt(1 << random.nextInt(6)),
              Stream.<Output>of(
                      new Output.HeaderValue(REGION),
                      new Output.ItemCount(drawAtom(ITEMS)),
                      new Output.ItemSum(drawAtom(ITEMS), PRICE))
                  .filter(_ -> random.nextBoolean())
                  .toList());
    };
  }

  private IdList drawIds() {
    return IdList.copyOf(
        random.longs(random.nextInt(12), 0, ID_COUNT).mapToObj(DocumentId::of).toList());
  }

  private Selection drawSelection() {
    IdRange range =
        random.nextBoolean()
            ? IdRange.ALL
            : new IdRange(
                DocumentId.of(random.nextInt(10)), DocumentId.of(random.nextInt(ID_COUNT)));
    List<Atom> atoms =
        Stream.of(HEADER, ITEMS).filter(_ -> random.nextBoolean()).map(this::drawAtom).toList();
    return new Selection(range, random.nextInt(4) == 0 ? drawIds() : null, atoms);
  }

  private Atom drawAtom(Fragment fragment) {
    Stream<FieldFilter> filters =
        fragment.isHeader()
            ? Stream.of(
                FieldFilter.In.of(REGION, "r0", "r" + random.nextInt(3)),
                new FieldFilter.Range(TOTAL, random.nextInt(4), 6))
            : Stream.of(
                new FieldFilter.Prefix(CODE, "c" + random.nextInt(2)),
                new FieldFilter.Range(PRICE, random.nextInt(5), Long.MAX_VALUE));
    return new Atom(fragment, filters.filter(_ -> random.nextBoolean()).toList());
  }

  /** Returns a value that is equal for equivalent results of the subquery. */
  public static Object describeResult(Subquery<?> subquery, Object result) {
    List<Object> parts = new ArrayList<>();
    if (result instanceof FindResult found) {
      for (int i = 0; i < found.ids().size(); i++) {
        parts.add(found.ids().get(i));
        for (Column column : found.columns()) {
          parts.add(String.valueOf(column.get(i)));
        }
      }
    } else if (result instanceof FetchResult fetched && subquery instanceof Subquery.Fetch fetch) {
      for (int i = 0; i < fetched.getIds().size(); i++) {
        for (int j = 0; j < fetch.projections().size(); j++) {
          int totalCount = fetched.getTotalCount(i, j);
          if (totalCount > 0) {
            Object remainder =
                fetch.afterKey() == null
                    ? totalCount
                    : (Object) (totalCount > fetched.getRowCount(i, j));
            parts.add(
                List.of(
                    fetched.getIds().get(i),
                    fetched.readRows(i, j, fetch.projections().get(j)),
                    remainder));
          }
        }
      }
    } else {
      parts.add(result);
    }
    return parts;
  }
}
