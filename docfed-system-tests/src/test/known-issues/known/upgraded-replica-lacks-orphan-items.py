"""Two ready replicas must agree, although release 77807e3b copied one without the items that have no header.

The script gives the copy the rows that this release left, and no checksums. With --control, it keeps all rows.
"""

import json
import threading

from harness import IS_CONTROL, run_test, wait_until
from replica_databases import ReplicaDatabases

TABLES = """CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE items (order_id bigint, number int, PRIMARY KEY (order_id, number));"""


def check_replicas(cluster):
    databases = ReplicaDatabases(cluster, 2)
    original, replica = databases.servers
    original.execute(TABLES + "INSERT INTO orders VALUES (1, 1); INSERT INTO items VALUES (1, 1), (99, 1)")
    replica.execute(TABLES)
    replica.stop()

    def start_replica_database():
        wait_until(lambda: cluster.get_pid("shop") and cluster.get_node_state("shop") == "ready", 120, 2)
        replica.start()

    threading.Thread(target=start_replica_database, daemon=True).start()
    store = {"type": "postgresql", "options": {"url": databases.url, "user": "docfed"}}
    federation = {
        "document": "orders",
        "identity": {"order_id": "BIGINT"},
        "fields": {"total": "BIGINT"},
        "collections": {"items": {"number": "INTEGER"}},
        "materialized_views": {},
        "sources": {"shop": {"view": "SELECT *, items FROM orders", "replicas": 2, "store": store}},
    }
    cluster.start(json.dumps(federation))
    cluster.run_docfed("cluster", "down")
    if not IS_CONTROL:
        replica.execute("SET docfed.writer = on; DELETE FROM items WHERE order_id = 99", user="docfed")
    replica.execute("SET docfed.writer = on; DELETE FROM docfed.checksums", user="docfed")
    cluster.run_docfed("cluster", "up")
    cluster.commit_amendment(99, create={"order_id": 99, "total": 3})
    answers = []
    for name in ("shop.r1", "shop"):
        cluster.run_docfed("cluster", "stop", name)
        answers.append(cluster.wait_for_answer("SELECT * FROM orders WHERE order_id = 99")[1]["rows"])
        cluster.start_nodes(name)
    return answers[0] != answers[1], f"shop answers {answers[0]}, and shop.r1 {answers[1]}"


run_test(check_replicas)
