package io.docfed.systemtests.conformance;

import java.util.List;

/**
 * A fragment of the customs schema, with few distinct values so that predicates match and keys tie.
 */
record Table(String name, List<Attribute> attributes, boolean hasIdentity) {
  Table(String name, List<Attribute> attributes) {
    this(name, attributes, true);
  }

  /** The types of the generated expressions. */
  enum ColumnType {
    TEXT,
    INTEGER,
    DECIMAL,
    DATE,
    TIMESTAMP
  }

  /** A column. A value is its text, or "null". */
  record Attribute(String name, ColumnType type, List<String> values) {
    String getSqlType() {
      return type == ColumnType.DECIMAL ? "DECIMAL(15,2)" : type.name();
    }
  }

  private static final String WORDS =
      "acme|ACME|Acme ltd|a |a|b_c|50%|O'Neil|Müller|ÉCLAIR|é|ﬁn|😀 smile|back\\slash|";
  private static final String AMOUNTS =
      "0.00|0.01|-3.50|1.00|2.50|7.25|99.99|100.00|10000.00|10000.01|9999999999.99";
  private static final String TIMES =
      "2024-02-29T00:00:00Z|2024-12-30T23:59:59.999999Z|2025-01-01T00:00:00Z|2025-01-31T12:30:45.500000Z"
          + "|2025-03-30T01:30:00Z|2025-10-26T02:15:00Z|2026-03-01T08:30:00Z|1969-12-31T23:59:59Z";

  static final Table HEADER =
      new Table(
          "dossiers",
          List.of(
              create("mrn", ColumnType.TEXT, "M1|M2|M3|M10|m1|M20|M21|M22|M300"),
              create("port", ColumnType.TEXT, "P01|P02|P03"),
              create("carrier", ColumnType.TEXT, "C1|C2|C3|acme|ACME"),
              create("transport_mode", ColumnType.TEXT, "SEA|AIR"),
              create("origin_country", ColumnType.TEXT, "CN|US|DE"),
              create("status", ColumnType.TEXT, "RELEASED|HELD|PAID"),
              create("lodged_at", ColumnType.TIMESTAMP, TIMES),
              create("declared_value", ColumnType.DECIMAL, AMOUNTS),
              create("container_number", ColumnType.TEXT, "null|null|K1|K2|k1")));

  static final List<Table> COLLECTIONS =
      List.of(
          new Table(
              "parties",
              List.of(
                  create("role", ColumnType.TEXT, "BROKER|EXPORTER|IMPORTER"),
                  create("trader_id", ColumnType.TEXT, "T1|T2|T3|T4"),
                  create("name", ColumnType.TEXT, WORDS),
                  create("country", ColumnType.TEXT, "CN|US|DE"))),
          new Table(
              "line_items",
              List.of(
                  create("line_number", ColumnType.INTEGER, "1|2|3|4|5|9|10"),
                  create("hs_code", ColumnType.TEXT, "8501|850110|8502|2701|85"),
                  create("description", ColumnType.TEXT, WORDS),
                  create("origin_country", ColumnType.TEXT, "CN|US|DE"),
                  create("quantity", ColumnType.INTEGER, "0|1|2|7|-7|30|100"),
                  create("item_value", ColumnType.DECIMAL, AMOUNTS),
                  create("duty", ColumnType.DECIMAL, AMOUNTS))),
          new Table(
              "inspections",
              List.of(
                  create("inspection_number", ColumnType.INTEGER, "1|2"),
                  create("lab_code", ColumnType.TEXT, "L1|L2"),
                  create("test_type", ColumnType.TEXT, "XRAY|RADIOLOGICAL"),
                  create("result", ColumnType.TEXT, "PASSED|FAILED|INCONCLUSIVE"),
                  create("inspected_at", ColumnType.TIMESTAMP, TIMES),
                  create("findings", ColumnType.TEXT, "null|null|" + WORDS))),
          new Table(
              "payments",
              List.of(
                  create("payment_number", ColumnType.INTEGER, "1|2|3"),
                  create("tax_type", ColumnType.TEXT, "DUTY|VAT"),
                  create("status", ColumnType.TEXT, "PAID|UNPAID|DISPUTED"),
                  create("amount", ColumnType.DECIMAL, AMOUNTS),
                  create(
                      "due_date",
                      ColumnType.DATE,
                      "2024-02-29|2024-12-30|2025-01-01|2025-01-31|2026-03-01"),
                  create("paid_at", ColumnType.TIMESTAMP, "null|null|null|" + TIMES))));

  /** Returns values that some columns of the type have. */
  static List<String> listSampleValues(ColumnType type) {
    return COLLECTIONS.stream()
        .flatMap(table -> table.attributes().stream())
        .filter(attribute -> attribute.type() == type)
        .flatMap(attribute -> attribute.values().stream())
        .toList();
  }

  boolean isStored() {
    return isHeader() || COLLECTIONS.contains(this);
  }

  boolean isHeader() {
    return name.equals("dossiers");
  }

  private static Attribute create(String name, ColumnType type, String values) {
    return new Attribute(name, type, List.of(values.split("\\|", -1)));
  }
}
