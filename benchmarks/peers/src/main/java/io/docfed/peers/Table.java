package io.docfed.peers;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.docfed.benchmark.workload.Search;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The tables of the peers, with the fields of the documents' JSON after {@code dossier_id}. */
enum Table {
  DOSSIERS(
      "mrn varchar, port varchar, carrier varchar, transport_mode varchar, origin_country varchar, status varchar,"
          + " lodged_at timestamp(6), declared_value decimal(15,2), container_number varchar",
      "(dossier_id)",
      "(mrn)",
      "(carrier, dossier_id) INCLUDE (lodged_at, declared_value)",
      "(lodged_at) INCLUDE (dossier_id)",
      "(declared_value)"),
  /**
   * Also has copies of the header's {@code port} and {@code lodged_at}, which the same source
   * holds.
   */
  PARTIES(
      "role varchar, trader_id varchar, name varchar, country varchar",
      "(dossier_id, role)",
      "(trader_id, dossier_id) INCLUDE (lodged_at)",
      "(trader_id, lodged_at, dossier_id)"),
  LINE_ITEMS(
      "line_number integer, hs_code varchar, description varchar, origin_country varchar, quantity integer, item_value decimal(15,2), duty decimal(15,2)",
      "(dossier_id, line_number) INCLUDE (duty)",
      "(origin_country, hs_code, dossier_id)"),
  INSPECTIONS(
      "inspection_number integer, lab_code varchar, test_type varchar, result varchar, inspected_at timestamp(6), findings varchar",
      "(dossier_id, inspection_number)",
      "(result, dossier_id)",
      "(result, test_type, dossier_id)"),
  PAYMENTS(
      "payment_number integer, tax_type varchar, status varchar, amount decimal(15,2), due_date date, paid_at timestamp(6)",
      "(dossier_id, payment_number) INCLUDE (status, tax_type, amount)",
      "(status, dossier_id) INCLUDE (tax_type, amount) WHERE status <> 'PAID'",
      "(status, tax_type, amount) INCLUDE (dossier_id) WHERE status <> 'PAID'");

  static final List<Table> COLLECTIONS = List.of(PARTIES, LINE_ITEMS, INSPECTIONS, PAYMENTS);
  static final String HEADER_COLUMNS = "dossier_id, " + DOSSIERS.getFieldNames();

  private static final List<String> NULLABLE_FIELDS =
      List.of("container_number ", "findings ", "paid_at ");

  private final String fields;
  private final String fieldNames;
  private final ImmutableList<String> indexes;

  /** The first index is the key. */
  Table(String fields, String... indexes) {
    this.fields = fields;
    fieldNames =
        Splitter.on(", ")
            .splitToStream(fields)
            .map(field -> field.substring(0, field.indexOf(' ')))
            .collect(Collectors.joining(", "));
    this.indexes = ImmutableList.copyOf(indexes);
  }

  String getFields() {
    return fields;
  }

  String getFieldNames() {
    return fieldNames;
  }

  String getKeyName() {
    return fields.substring(0, fields.indexOf(' '));
  }

  String getColumnDefinitions() {
    return "dossier_id bigint NOT NULL, "
        + Splitter.on(", ")
            .splitToStream(fields)
            .map(
                field ->
                    NULLABLE_FIELDS.stream().anyMatch(field::startsWith)
                        ? field
                        : field + " NOT NULL")
            .collect(Collectors.joining(", "))
        + (this == PARTIES ? ", port varchar, lodged_at timestamp(6)" : "");
  }

  /** Returns the condition that {@code max_collection_size} adds to a fetch, or an empty string. */
  String getSizeCap() {
    return this == LINE_ITEMS ? " AND x.line_number <= " + Search.MAX_COLLECTION_SIZE : "";
  }

  List<String> listIndexStatements() {
    return IntStream.range(0, indexes.size())
        .mapToObj(
            index ->
                "CREATE %s ON %s %s"
                    .formatted(
                        index == 0 ? "UNIQUE INDEX " + this + "_key" : "INDEX",
                        this,
                        indexes.get(index)))
        .toList();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
