"""Going back from an appended field must work after its column was dropped and the table rewritten.

With --control, the table is not rewritten.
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
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""


def test_withdrawn_column(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL, clerk text);
        INSERT INTO orders VALUES (1, 5, 'a')""")
    cluster.start(FEDERATION % ("", postgres.url))

    def start_source(appended_field, timeout_seconds):
        cluster.write_file("data/federation.yaml", [FEDERATION % (appended_field, postgres.url)])
        cluster.run_docfed("cluster", "start", "shop")
        return cluster.wait_for_answer("SELECT total FROM orders", timeout_seconds)

    cluster.run_docfed("cluster", "stop", "shop")
    start_source(', clerk: "VARCHAR?"', 90)
    cluster.fetch_rows("SELECT total FROM orders")
    cluster.run_docfed("cluster", "stop", "shop")
    postgres.execute("ALTER TABLE orders DROP clerk;" + ("" if IS_CONTROL else "VACUUM FULL orders"))
    status, body = start_source("", 20)
    return status != 200 or body["rows"] != [{"total": 5}], describe_response(status, body)


run_test(test_withdrawn_column)
