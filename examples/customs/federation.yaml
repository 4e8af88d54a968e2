# Shipment dossiers of a customs union, split over 33 sources. docs/configuration.md describes the keys.
document: dossiers
identity: {dossier_id: BIGINT}

# A type that ends in ? is nullable.
fields:
  mrn: VARCHAR
  port: VARCHAR
  carrier: VARCHAR
  transport_mode: VARCHAR
  origin_country: VARCHAR
  status: VARCHAR
  lodged_at: TIMESTAMP
  declared_value: DECIMAL(15,2)
  container_number: VARCHAR?

# The first field of a collection is its key within one dossier.
collections:
  parties:
    role: VARCHAR
    trader_id: VARCHAR
    name: VARCHAR
    country: VARCHAR
  line_items:
    line_number: INTEGER
    hs_code: VARCHAR
    description: VARCHAR
    origin_country: VARCHAR
    quantity: INTEGER
    item_value: DECIMAL(15,2)
    duty: DECIMAL(15,2)
  inspections:
    inspection_number: INTEGER
    lab_code: VARCHAR
    test_type: VARCHAR
    result: VARCHAR
    inspected_at: TIMESTAMP
    findings: VARCHAR?
  payments:
    payment_number: INTEGER
    tax_type: VARCHAR
    status: VARCHAR
    amount: DECIMAL(15,2)
    due_date: DATE
    paid_at: TIMESTAMP?

# Copies that answer a search in one call. They change a query's time, never its rows.
materialized_views:
  # Bounds every search on the header, the parties, the inspections and the payments, and gives a
  # page all but its line items without a call to each port.
  all_dossiers:
    fields: ["*", parties, inspections, payments]
    expressions:
      duty_gap: >
        sum(line_items.duty)
        - coalesce(sum(payments.amount) FILTER (WHERE status = 'PAID' AND tax_type = 'DUTY'), 0)
      inspection_count: count(inspections)
    # Each index takes about 3 bytes a row, so the large views list the ones they need.
    indexes: [port, carrier, container_number, lodged_at, declared_value, duty_gap,
              [origin_country, declared_value], [status, transport_mode, declared_value],
              parties.trader_id,
              inspections.result, inspections.test_type, inspections.lab_code,
              [inspections.result, inspections.test_type, inspections.lab_code],
              [payments.status, payments.amount]]
    prefix_indexes: [mrn]

  # The few dossiers that most risk searches start from. With a copy in each mediator, such a search
  # calls only the tariff office.
  failed_inspection:
    placement: mediators
    where: inspections.result = 'FAILED'
    fields: ["*", parties, inspections, payments]

  # Line items are too many to copy for all dossiers, so they are copied where money is owed.
  unpaid_payment:
    where: payments.status = 'UNPAID'
    fields: [carrier, status, transport_mode, origin_country, lodged_at, declared_value,
             parties.role, parties.trader_id, line_items.hs_code, line_items.origin_country,
             payments.tax_type, payments.amount, payments.due_date]
    indexes: [port, carrier, origin_country, declared_value, parties.trader_id,
              line_items.hs_code, [line_items.origin_country, line_items.hs_code],
              [payments.status, payments.tax_type, payments.amount]]

templates:
  port:
    view: >
      SELECT dossier_id, mrn, port, carrier, transport_mode, origin_country, status,
             lodged_at, declared_value, container_number, parties
      FROM dossiers WHERE port = $1
    capabilities:
      equality: [mrn, carrier, status, transport_mode, origin_country, container_number,
                 parties.trader_id, parties.role]
      range: [lodged_at, declared_value]
      top_k: [lodged_at, declared_value]
      count: true

sources:
  port-01: {template: port, parameters: [P01]}
  port-02: {template: port, parameters: [P02]}
  port-03: {template: port, parameters: [P03]}
  port-04: {template: port, parameters: [P04]}
  port-05: {template: port, parameters: [P05]}
  port-06: {template: port, parameters: [P06]}
  port-07: {template: port, parameters: [P07]}
  port-08: {template: port, parameters: [P08]}
  port-09: {template: port, parameters: [P09]}
  port-10: {template: port, parameters: [P10]}
  port-11: {template: port, parameters: [P11]}
  port-12: {template: port, parameters: [P12]}
  port-13: {template: port, parameters: [P13]}
  port-14: {template: port, parameters: [P14]}
  port-15: {template: port, parameters: [P15]}
  port-16: {template: port, parameters: [P16]}
  port-17: {template: port, parameters: [P17]}
  port-18: {template: port, parameters: [P18]}
  port-19: {template: port, parameters: [P19]}
  port-20: {template: port, parameters: [P20]}
  port-21: {template: port, parameters: [P21]}
  port-22: {template: port, parameters: [P22]}
  port-23: {template: port, parameters: [P23]}
  port-24: {template: port, parameters: [P24]}
  port-25: {template: port, parameters: [P25]}
  port-26: {template: port, parameters: [P26]}
  port-27: {template: port, parameters: [P27]}
  port-28: {template: port, parameters: [P28]}
  port-29: {template: port, parameters: [P29]}
  port-30: {template: port, parameters: [P30]}

  tariff:
    view: SELECT dossier_id, line_items FROM dossiers
    capabilities:
      equality: [hs_code, origin_country]
      prefix: [hs_code]
      range: [item_value, line_number]
      aggregates: true
      required_binding: [dossier_id, hs_code]
    store:
      stored_sums: [duty]

  lab:
    view: SELECT dossier_id, inspections FROM dossiers
    capabilities:
      equality: [result, test_type, lab_code]
      range: [inspected_at]
      max_bound_ids: 1000

  treasury:
    view: SELECT dossier_id, payments FROM dossiers
    capabilities:
      equality: [status, tax_type]
      range: [amount, due_date]
      aggregates: true
