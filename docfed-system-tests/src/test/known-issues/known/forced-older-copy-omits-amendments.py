"""The forced adoption of an older copy must not lose an amendment or undo a drop.

The copy predates the first adoption: it lacks order 2, and has another total for order 3.
With --control, it has the adopted rows.
"""

import json
import os
import shutil

from harness import IS_CONTROL, HarnessError, run_test, wait_until

TABLES = """CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE items (order_id bigint, number int, PRIMARY KEY (order_id, number));"""
ADOPTED_ROWS = "INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30)"
OLDER_ROWS = "INSERT INTO orders VALUES (1, 10), (3, 29)"
QUERY = "SELECT order_id, total FROM orders ORDER BY order_id"


def check_adoption(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES + ADOPTED_ROWS)
    store = {"type": "postgresql", "options": {"url": postgres.url, "user": "docfed"}}
    federation = {
        "document": "orders",
        "identity": {"order_id": "BIGINT"},
        "fields": {"total": "BIGINT"},
        "collections": {"items": {"number": "INTEGER"}},
        "sources": {"shop": {"view": "SELECT *, items FROM orders", "store": store}},
    }
    cluster.start(json.dumps(federation))
    cluster.commit_amendment(2, set={"total": 21})
    cluster.commit_amendment(3, drop=True)
    expected_rows = cluster.fetch_rows(QUERY)

    cluster.run_docfed("cluster", "stop", "mediator-1", "shop")
    postgres.execute("DROP SCHEMA docfed CASCADE", user="docfed")
    postgres.execute("DELETE FROM orders;" + (ADOPTED_ROWS if IS_CONTROL else OLDER_ROWS))
    node_directory = f"{cluster.data_directory}/nodes/shop/data"
    shutil.rmtree(node_directory)
    os.mkdir(node_directory)
    override_file = f"{node_directory}/force-adoption"
    open(override_file, "w").close()
    cluster.start_nodes("shop")
    if not wait_until(lambda: not os.path.exists(override_file), 120):
        raise HarnessError("the adoption has not ended after 120 s")
    cluster.start_mediator(0)
    rows = cluster.wait_for_answer(QUERY, 120)[1]["rows"]
    return rows != expected_rows, f"docfed answers {rows}, expected {expected_rows}"


run_test(check_adoption)
