"""Going back from an edit that renamed a column and appended a field must work once the rename is undone.

With --control, the column keeps its name.
"""

from harness import IS_CONTROL, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT%s}
materialized_views: {}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed, mapping: {orders: {fields: {total: %s}}}}}
"""


def test_withdrawn_rename(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL, clerk text);
        INSERT INTO orders VALUES (1, 5)""")
    original = FEDERATION % ("", postgres.url, "total")
    edited = FEDERATION % (', clerk: "VARCHAR?"', postgres.url, "total" if IS_CONTROL else "amount")
    cluster.start(original)

    def restart_source(federation, rename):
        cluster.run_docfed("cluster", "stop", "shop")
        if not IS_CONTROL:
            postgres.execute(f"ALTER TABLE orders RENAME {rename}")
        cluster.write_file("data/federation.yaml", [federation])
        cluster.run_docfed("cluster", "start", "shop")

    restart_source(edited, "total TO amount")
    cluster.wait_for_answer("SELECT total FROM orders", 90)
    cluster.fetch_rows("SELECT total FROM orders")
    restart_source(original, "amount TO total")
    status, body = cluster.wait_for_answer("SELECT total FROM orders", 20)
    return status != 200 or body["rows"] != [{"total": 5}], describe_response(status, body)


run_test(test_withdrawn_rename)
