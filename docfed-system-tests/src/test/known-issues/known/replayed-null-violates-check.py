"""A backup from before an appended field must restore its shard if the field's table was empty at the edit.

The column has a default and a CHECK constraint that refuses NULL. With --control, it is NOT NULL instead.
"""

import json
import shutil

from harness import IS_CONTROL, describe_response, run_test

QUERY = "SELECT order_id, total, holds FROM orders ORDER BY order_id"
TABLES = """CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE holds (order_id bigint, number int, PRIMARY KEY (order_id, number));
INSERT INTO orders VALUES (1, 1)"""
COLUMN_TYPE = "text NOT NULL" if IS_CONTROL else "text CHECK (reason IS NOT NULL)"


def check_restore(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    store = {"type": "postgresql", "options": {"url": postgres.url, "user": "docfed"}}
    federation = {
        "document": "orders",
        "identity": {"order_id": "BIGINT"},
        "fields": {"total": "BIGINT"},
        "collections": {"holds": {"number": "INTEGER"}},
        "materialized_views": {},
        "sources": {"shop": {"view": "SELECT *, holds FROM orders", "store": store}},
    }
    cluster.start(json.dumps(federation), arguments=["--no-warm-up"])
    cluster.run_docfed("backup", "--output", "backup")
    cluster.commit_amendment(1, upsert={"holds": [{"number": 1}]})
    cluster.commit_amendment(1, delete={"holds": [1]})
    cluster.fetch_rows(QUERY)
    postgres.execute(f"ALTER TABLE holds ADD reason {COLUMN_TYPE} DEFAULT 'review'")
    federation["collections"]["holds"]["reason"] = "VARCHAR?"
    cluster.start(json.dumps(federation))
    expected = cluster.wait_for_answer(QUERY, 120)[1]["rows"]
    cluster.run_docfed("cluster", "stop", "shop")
    postgres.execute("DROP SCHEMA docfed CASCADE; TRUNCATE orders, holds", user="docfed")
    shutil.rmtree(f"{cluster.data_directory}/nodes/shop")
    cluster.run_docfed("restore", "--from", "backup", "shop")
    cluster.start_nodes("shop", timeout_seconds=20)
    status, body = cluster.wait_for_answer(QUERY, 15)
    return body.get("rows") != expected, describe_response(status, body)


run_test(check_restore)
