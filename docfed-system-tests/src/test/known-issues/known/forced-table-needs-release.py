"""A forced mapping must adopt a table with other rows, and write the earlier amendments to it.

With --control, the table has the same rows.
"""

from harness import IS_CONTROL, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
materialized_views: {}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed, mapping: {orders: {name: %s}}}}
"""


def test_forced_table(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(f"""CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
        CREATE TABLE copies (LIKE orders INCLUDING ALL);
        INSERT INTO orders VALUES (1, 5); INSERT INTO copies VALUES (1, {6 if IS_CONTROL else 5})""")
    cluster.start(FEDERATION % (postgres.url, "orders"))
    cluster.commit_amendment(1, set={"total": 6})
    cluster.wait_for_answer("SELECT total FROM orders", 30)
    cluster.run_docfed("cluster", "stop", "shop")
    cluster.write_file("data/nodes/shop/data/force-adoption", [])
    cluster.write_file("data/federation.yaml", [FEDERATION % (postgres.url, "copies")])
    cluster.run_docfed("cluster", "start", "shop")
    status, body = cluster.wait_for_answer("SELECT total FROM orders", 20)
    return status != 200 or body["rows"] != [{"total": 6}], describe_response(status, body)


run_test(test_forced_table)
