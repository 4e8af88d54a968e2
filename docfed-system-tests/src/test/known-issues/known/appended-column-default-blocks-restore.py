"""A backup from before an appended field must restore its shard if the column had no values at the edit.

The column has a default for new rows. With --control, it has none.
"""

import json
import shutil

from harness import IS_CONTROL, describe_response, run_test

QUERY = "SELECT order_id, total, channel FROM orders ORDER BY order_id"


def check_restore(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(
        "CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL); INSERT INTO orders VALUES (1, 1)"
    )
    store = {"type": "postgresql", "options": {"url": postgres.url, "user": "docfed"}}
    federation = {
        "document": "orders",
        "identity": {"order_id": "BIGINT"},
        "fields": {"total": "BIGINT"},
        "sources": {"shop": {"view": "SELECT * FROM orders", "store": store}},
    }
    cluster.start(json.dumps(federation), arguments=["--no-warm-up"])
    cluster.run_docfed("backup", "--output", "backup")
    cluster.commit_amendment(2, create={"order_id": 2, "total": 2})
    cluster.fetch_rows("SELECT * FROM orders")
    postgres.execute("ALTER TABLE orders ADD channel text")
    federation["fields"]["channel"] = "VARCHAR?"
    cluster.start(json.dumps(federation))
    if not IS_CONTROL:
        postgres.execute("ALTER TABLE orders ALTER channel SET DEFAULT 'web'")
    expected = cluster.wait_for_answer(QUERY)[1]["rows"]
    cluster.run_docfed("cluster", "stop", "shop")
    postgres.execute("DROP SCHEMA docfed CASCADE; TRUNCATE orders", user="docfed")
    shutil.rmtree(f"{cluster.data_directory}/nodes/shop")
    cluster.run_docfed("restore", "--from", "backup", "shop")
    cluster.start_nodes("shop")
    status, body = cluster.wait_for_answer(QUERY, 20)
    stored = postgres.execute(QUERY).split()
    summary = f"{describe_response(status, body)}; the table has {stored}"
    return body.get("rows") != expected, summary


run_test(check_restore)
