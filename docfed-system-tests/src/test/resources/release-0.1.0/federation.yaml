# Every field type, a partitioned header, and a sharded collection with indexes and sums.
document: orders
identity: {order_id: BIGINT}
fields:
  region: VARCHAR
  customer: VARCHAR
  total: DECIMAL(15,2)
  placed_at: TIMESTAMP
  urgent: BOOLEAN
  note: VARCHAR?
collections:
  contacts:
    role: VARCHAR
    phone: BIGINT?
  items:
    number: INTEGER
    product: VARCHAR
    description: VARCHAR
    price: DECIMAL(15,2)
    shipped: DATE?
templates:
  office:
    view: SELECT order_id, region, customer, total, placed_at, urgent, note, contacts FROM orders WHERE region = $1
    capabilities: {equality: [customer, contacts.role], range: [total, placed_at], top_k: [total], count: true}
sources:
  north: {template: office, parameters: [N]}
  south: {template: office, parameters: [S]}
  warehouse:
    view: SELECT order_id, items FROM orders
    capabilities: {equality: [product], prefix: [product], range: [price, shipped], aggregates: true}
    store: {stored_sums: [price], composite_indexes: [[product, price]]}
    shards: 2
