"""One of the two federation files must work after shards have written with different mappings.

With --control, the amendments change a field that is not remapped.
"""

from harness import IS_CONTROL, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT, state: "VARCHAR?"}
materialized_views: {}
sources:
  shop:
    view: SELECT * FROM orders
    shards: 2
    store: {type: postgresql, options: {url: "%s{shard}", user: docfed, mapping: {orders: {fields: {state: %s}}}}}
"""
TABLE = "CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL, state text, status text)"
IDS = [index * 100003 for index in range(1, 5)]


def test_pending_mapping(cluster):
    postgres = cluster.start_postgres()
    for name in ("shop0", "shop1"):
        postgres.execute(f"CREATE DATABASE {name} OWNER keeper", "postgres", "postgres")
        postgres.execute(TABLE, database=name)
    original, edited = (FEDERATION % (postgres.url, column) for column in ("state", "status"))
    cluster.start(original, [{"order_id": order_id, "total": 1} for order_id in IDS])
    cluster.run_docfed("cluster", "stop", "shop.s0")
    cluster.write_file("data/federation.yaml", [edited])
    cluster.run_docfed("cluster", "start", "shop.s0")
    cluster.wait_for_answer("SELECT state FROM orders", 90)
    for order_id in IDS:
        cluster.commit_amendment(order_id, set={"total": 2} if IS_CONTROL else {"state": "new"})
    cluster.wait_for_answer("SELECT state FROM orders", 90)
    for federation in (edited, original):
        result = cluster.start(federation, check=False)
        if result.returncode == 0:
            return False, "cluster up accepts a file"
    return True, f"cluster up refuses both files: {result.stderr[-600:]}"


run_test(test_pending_mapping)
