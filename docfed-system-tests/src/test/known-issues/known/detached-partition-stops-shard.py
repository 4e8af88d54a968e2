"""A managed table must keep its committed rows if the owner detaches and drops a partition.

With --control, that partition is empty.
"""

from harness import IS_CONTROL, describe_response, run_test, wait_until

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
CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL) PARTITION BY RANGE (order_id);
CREATE TABLE old_orders PARTITION OF orders FOR VALUES FROM (0) TO (100);
CREATE TABLE new_orders PARTITION OF orders FOR VALUES FROM (100) TO (200);
"""


def test_detach(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    cluster.start(FEDERATION % postgres.url, arguments=["--no-warm-up"])
    cluster.commit_amendment(101 if IS_CONTROL else 1, create={"total": 5})
    wait_until(lambda: postgres.execute("SELECT total FROM orders"), 30)
    postgres.execute("ALTER TABLE orders DETACH PARTITION old_orders; DROP TABLE old_orders", check=False)
    status, body = cluster.wait_for_answer("SELECT total FROM orders", 10)
    return not postgres.execute("SELECT total FROM orders"), describe_response(status, body)


run_test(test_detach)
