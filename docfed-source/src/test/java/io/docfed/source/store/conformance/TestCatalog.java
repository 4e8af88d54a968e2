package io.docfed.source.store.conformance;

import io.docfed.model.catalog.Capabilities;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.catalog.StoreConfig;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import java.util.List;
import java.util.Map;

/** A schema with every type, nullable and required, and sources over it. */
public final class TestCatalog {
  private TestCatalog() {}

  public static Schema createSchema(DataType identityType) {
    return Schema.builder("orders", "order_id", identityType)
        .addField("reference", DataType.VARCHAR, false)
        .addField("region", DataType.VARCHAR, false)
        .addField("placed_at", DataType.TIMESTAMP, false)
        .addField("total", DataType.decimal(15, 2), false)
        .addField("priority", DataType.INTEGER, true)
        .addField("note", DataType.VARCHAR, true)
        .beginCollection("lines")
        .addField("line_number", DataType.INTEGER, false)
        .addField("product", DataType.VARCHAR, false)
        .addField("description", DataType.VARCHAR, false)
        .addField("price", DataType.decimal(15, 2), false)
        .addField("weight", DataType.BIGINT, true)
        .addField("shipped_on", DataType.DATE, true)
        .beginCollection("tags")
        .addField("tag", DataType.VARCHAR, false)
        .addField("active", DataType.BOOLEAN, false)
        .addField("score", DataType.BIGINT, false)
        .build();
  }

  /**
   * Returns a source that accepts every subquery on the whole fragments, with composite indexes and
   * stored sums.
   */
  public static Source createSource(Schema schema, List<Fragment> fragments) {
    Fragment header = schema.getHeader();
    Fragment lines = schema.getCollection("lines");
    List<Field> fields =
        fragments.stream().flatMap(fragment -> fragment.fields().stream()).toList();
    List<List<Field>> indexes =
        List.of(
            List.of(header.getField("region"), header.getField("total")),
            List.of(lines.getField("product"), lines.getField("description")),
            List.of(lines.getField("shipped_on"), lines.getField("product")));
    List<Field> sums =
        List.of(
            lines.getField("price"),
            lines.getField("weight"),
            schema.getCollection("tags").getField("score"));
    StoreConfig store =
        new StoreConfig(
            StoreConfig.EMBEDDED_TYPE,
            indexes.stream().filter(fields::containsAll).toList(),
            sums.stream().filter(fields::contains).toList(),
            Map.of());
    return new Source(
        "tested",
        fragments.stream().map(FragmentView::of).toList(),
        Capabilities.createUnrestricted(fields),
        false,
        1,
        1,
        store);
  }

  /** Returns the only shard of the source with another store. */
  public static Shard createShard(Source source, String storeType, Map<String, Object> options) {
    StoreConfig store = new StoreConfig(storeType, List.of(), List.of(), options);
    return new Shard(
        0,
        new Source(
            source.name(), source.views(), source.capabilities(), source.readOnly(), 1, 1, store),
        0);
  }
}
