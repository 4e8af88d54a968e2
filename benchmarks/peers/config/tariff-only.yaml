# The tariff office alone, for the step owner-cost of live.sh. Its items need a source of headers, which stays empty.
document: dossiers
identity: {dossier_id: BIGINT}
fields: {mrn: VARCHAR}
collections:
  line_items:
    line_number: INTEGER
    hs_code: VARCHAR
    description: VARCHAR
    origin_country: VARCHAR
    quantity: INTEGER
    item_value: DECIMAL(15,2)
    duty: DECIMAL(15,2)
sources:
  headers:
    view: SELECT dossier_id, mrn FROM dossiers
  tariff:
    view: SELECT dossier_id, line_items FROM dossiers
