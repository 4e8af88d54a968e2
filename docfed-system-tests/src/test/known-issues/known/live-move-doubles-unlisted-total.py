"""A move into a live source must not add the items to a total that a trigger maintains a second time.

With --control, computed_fields lists the total.
"""

from harness import IS_CONTROL, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR, total: "BIGINT?"}
collections: {lines: {number: INTEGER, price: BIGINT}}
sources:
  north: {view: "SELECT *, lines FROM orders WHERE region = 'N'"}
  south:
    view: SELECT *, lines FROM orders WHERE region = 'S'
    mode: live
    amendments: true
    store: {type: postgresql, options: {url: "%s", user: postgres}%s}
"""
TABLES = """
CREATE TABLE orders (order_id bigint PRIMARY KEY, region text NOT NULL, total bigint NOT NULL DEFAULT 0);
CREATE TABLE lines (order_id bigint REFERENCES orders, number int, price bigint NOT NULL,
  PRIMARY KEY (order_id, number));
CREATE FUNCTION add_price() RETURNS trigger LANGUAGE plpgsql AS
  $$ BEGIN UPDATE orders SET total = total + NEW.price WHERE order_id = NEW.order_id; RETURN NULL; END $$;
CREATE TRIGGER add_price AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_price()
"""


def test_move(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    postgres.enable_live_mode()
    postgres.stop()
    postgres.start()
    cluster.start(
        FEDERATION % (postgres.url, ", computed_fields: [total]" if IS_CONTROL else ""),
        [{"order_id": 1, "region": "N", "total": 30, "lines": [{"number": 1, "price": 30}]}],
        ["--no-warm-up"],
    )
    cluster.wait_for_answer("SELECT total FROM orders", timeout_seconds=120)
    status, _ = cluster.send_amendment(1, set={"region": "S"})
    rows = cluster.fetch_rows("SELECT total FROM orders")
    return rows != [{"total": 30}], f"the move got {status}, and the rows are {rows}"


run_test(test_move)
