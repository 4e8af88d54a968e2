"""A trigger's ledger must have each amendment once after a node has started on emptied tables.

With --control, the ledger is emptied too.
"""

from harness import IS_CONTROL, run_test, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
TABLES = """
CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE ledger (order_id bigint);
CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql AS
  $$ BEGIN INSERT INTO ledger VALUES (NEW.order_id); RETURN NULL; END $$;
CREATE TRIGGER add_entry AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION add_entry();
"""


def test_replay(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    cluster.start(FEDERATION % postgres.url, arguments=["--no-warm-up"])
    cluster.commit_amendment(1, create={"total": 5})
    wait_until(lambda: postgres.execute("SELECT total FROM orders"), 30)
    cluster.kill_nodes("shop")
    postgres.execute(
        "DROP SCHEMA docfed CASCADE; TRUNCATE orders" + (", ledger" if IS_CONTROL else ""), user="postgres"
    )
    cluster.start_nodes("shop")
    wait_until(lambda: postgres.execute("SELECT total FROM orders"), 60)
    entry_count = postgres.execute("SELECT count(*) FROM ledger")
    return entry_count != "1", f"the ledger has {entry_count} entries of one create"


run_test(test_replay)
