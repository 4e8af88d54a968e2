-- The owner's tables of the source `south`.
CREATE TABLE purchase (
  purchase_no bigint PRIMARY KEY, buyer text NOT NULL, total_cents bigint NOT NULL,
  placed_at timestamptz NOT NULL, urgent boolean NOT NULL, note text, priority integer);
CREATE TABLE contacts (
  order_id bigint REFERENCES purchase, role text, phone bigint, PRIMARY KEY (order_id, role));
