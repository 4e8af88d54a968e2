package io.docfed.benchmark.customs;

import static io.docfed.model.schema.DataType.MICROS_PER_SECOND;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import io.docfed.model.catalog.FragmentView;
import io.docfed.model.catalog.Shard;
import io.docfed.model.catalog.Source;
import io.docfed.model.id.DocumentId;
import io.docfed.model.schema.DataType;
import io.docfed.model.schema.Field;
import io.docfed.model.schema.Fragment;
import io.docfed.model.schema.Schema;
import io.docfed.model.subquery.FieldFilter;
import io.docfed.model.value.Document;
import io.docfed.model.value.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Presents generated dossiers as the engine's documents, with {@code _version} unset. Thread-safe.
 * The schema must start each fragment with the customs fields in their usual order.
 */
public final class CustomsDocuments {
  /** The schema of {@code examples/customs}, for tests that load no federation file. */
  public static final Schema SCHEMA = buildSchema();

  private static final int PORT_FIELD = SCHEMA.getHeader().getField("port").index();

  private final CustomsGenerator generator;

  public CustomsDocuments(CustomsGenerator generator) {
    this.generator = generator;
  }

  /** Throws IllegalArgumentException, naming the fragment, if the documents would not fit. */
  public static void checkSchema(Schema schema) {
    for (Fragment expected : SCHEMA.fragments()) {
      if (!expected.fields().stream()
          .allMatch(field -> canStore(schema.findCounterpart(field), field))) {
        throw new IllegalArgumentException(
            "the customs generator needs fragment "
                + expected.index()
                + " to be "
                + expected.name()
                + " with the fields "
                + Lists.transform(expected.fields(), Field::name));
      }
    }
  }

  /** A stored field may have been renamed or widened since. */
  private static boolean canStore(@Nullable Field stored, Field generated) {
    return stored != null
        && (stored.type().equals(generated.type()) || generated.type().widensTo(stored.type()))
        && (stored.nullable() || !generated.nullable());
  }

  /** Returns a whole document. The items of a huge dossier are computed on each read. */
  public Document generateDocument(long id) {
    return new Document(
        DocumentId.of(id),
        SCHEMA.fragments().stream().map(fragment -> generateRows(id, fragment)).toList());
  }

  /**
   * Returns the part of each dossier in {@code firstId..lastId} that a shard holds, in ascending id
   * order, without the dossiers of which it holds nothing. Only the shard's fragments are computed.
   */
  public Iterator<Document> iterateShard(Shard shard, long firstId, long lastId) {
    Source source = shard.source();
    long portMask = computePortMask(source);
    return new AbstractIterator<>() {
      private long nextId = firstId;

      @Override
      protected @Nullable Document computeNext() {
        for (long id = nextId; id <= lastId; id++) {
          if (!shard.covers(id)) {
            id |= (1L << Source.STRIPE_BITS) - 1;
          } else if ((portMask >>> generator.generatePortIndex(id) & 1) != 0) {
            Document document = generatePart(source, id);
            if (!document.isEmpty()) {
              nextId = id + 1;
              return document;
            }
          }
        }
        return endOfData();
      }
    };
  }

  /** Returns one bit for each port index that the source's selection allows. */
  private static long computePortMask(Source source) {
    List<FieldFilter> portFilters =
        source.getHeaderSelection().stream()
            .filter(filter -> filter.field().index() == PORT_FIELD)
            .toList();
    long mask = 0;
    for (int port = 0; port < CodeLists.PORTS.size(); port++) {
      Row header =
          Row.of().with(SCHEMA.getHeader().fields().get(PORT_FIELD), CodeLists.PORTS.get(port));
      mask |= FieldFilter.matchesAll(portFilters, header) ? 1L << port : 0;
    }
    return mask;
  }

  private Document generatePart(Source source, long id) {
    List<List<Row>> rows =
        new ArrayList<>(Collections.nCopies(SCHEMA.fragments().size(), List.of()));
    for (FragmentView view : source.views()) {
      rows.set(view.fragment().index(), generateRows(id, view.fragment()));
    }
    return source.select(new Document(DocumentId.of(id), rows));
  }

  private List<Row> generateRows(long id, Fragment fragment) {
    return switch (fragment.index()) {
      case 0 -> List.of(toRow(generator.generateHeader(id)));
      case 1 ->
          convertItems(
              generator.generateParties(id),
              party -> Row.of(party.role(), party.traderId(), party.name(), party.country()));
      case 2 ->
          convertItems(
              generator.generateLineItems(id),
              item ->
                  Row.of(
                      (long) item.lineNumber(),
                      item.hsCode(),
                      item.description(),
                      item.originCountry(),
                      (long) item.quantity(),
                      item.itemValue(),
                      item.duty()));
      case 3 ->
          convertItems(
              generator.generateInspections(id),
              item ->
                  Row.of(
                      (long) item.inspectionNumber(),
                      item.labCode(),
                      item.testType(),
                      item.result(),
                      item.inspectedAt() * MICROS_PER_SECOND,
                      item.findings()));
      case 4 ->
          convertItems(
              generator.generatePayments(id),
              item ->
                  Row.of(
                      (long) item.paymentNumber(),
                      item.taxType(),
                      item.status(),
                      item.amount(),
                      item.dueDate(),
                      item.paidAt() == null ? null : item.paidAt() * MICROS_PER_SECOND));
      default ->
          throw new IllegalArgumentException("the customs data set has no fragment " + fragment);
    };
  }

  /** Converts long lists lazily, so that a huge dossier is never entirely in memory. */
  private static <T> List<Row> convertItems(List<T> items, Function<T, Row> converter) {
    List<Row> rows = Lists.transform(items, converter::apply);
    return items.size() < CustomsGenerator.HUGE_ITEM_COUNT ? new ArrayList<>(rows) : rows;
  }

  private static Row toRow(Header header) {
    return Row.of(
        null,
        header.mrn(),
        header.port(),
        header.carrier(),
        header.transportMode(),
        header.originCountry(),
        header.status(),
        header.lodgedAt() * MICROS_PER_SECOND,
        header.declaredValue(),
        header.containerNumber());
  }

  private static Schema buildSchema() {
    DataType money = DataType.decimal(15, 2);
    Schema.Builder builder = Schema.builder("dossiers", "dossier_id", DataType.BIGINT);
    addTextFields(builder, "mrn", "port", "carrier", "transport_mode", "origin_country", "status");
    builder
        .addField("lodged_at", DataType.TIMESTAMP, false)
        .addField("declared_value", money, false)
        .addField("container_number", DataType.VARCHAR, true);
    addTextFields(builder.beginCollection("parties"), "role", "trader_id", "name", "country");
    builder.beginCollection("line_items").addField("line_number", DataType.INTEGER, false);
    addTextFields(builder, "hs_code", "description", "origin_country");
    builder
        .addField("quantity", DataType.INTEGER, false)
        .addField("item_value", money, false)
        .addField("duty", money, false);
    builder.beginCollection("inspections").addField("inspection_number", DataType.INTEGER, false);
    addTextFields(builder, "lab_code", "test_type", "result");
    builder
        .addField("inspected_at", DataType.TIMESTAMP, false)
        .addField("findings", DataType.VARCHAR, true);
    builder.beginCollection("payments").addField("payment_number", DataType.INTEGER, false);
    addTextFields(builder, "tax_type", "status");
    return builder
        .addField("amount", money, false)
        .addField("due_date", DataType.DATE, false)
        .addField("paid_at", DataType.TIMESTAMP, true)
        .build();
  }

  private static void addTextFields(Schema.Builder builder, String... names) {
    for (String name : names) {
      builder.addField(name, DataType.VARCHAR, false);
    }
  }
}
