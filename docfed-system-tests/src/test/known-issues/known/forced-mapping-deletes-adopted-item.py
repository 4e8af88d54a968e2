"""A forced table mapping must keep an owner's item that an earlier forced adoption has kept.

With --control, the owner's item has a key that no amendment has deleted.
"""

import json
import os
import shutil

from harness import IS_CONTROL, HarnessError, run_test, wait_until

ORDER = {"order_id": 1, "total": 5, "items": [{"number": 1, "product": "a"}, {"number": 2, "product": "b"}]}
TABLES = """CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE items (order_id bigint, number int, product text NOT NULL, PRIMARY KEY (order_id, number));"""


def format_federation(postgres, **options):
    store = {"type": "postgresql", "options": {"url": postgres.url, "user": "docfed", **options}}
    return json.dumps(
        {
            "document": "orders",
            "identity": {"order_id": "BIGINT"},
            "fields": {"total": "BIGINT"},
            "collections": {"items": {"number": "INTEGER", "product": "VARCHAR"}},
            "sources": {"shop": {"view": "SELECT *, items FROM orders", "store": store}},
        }
    )


def start_forced_node(cluster):
    os.makedirs(f"{cluster.data_directory}/nodes/shop/data", exist_ok=True)
    override_file = cluster.write_file("data/nodes/shop/data/force-adoption", [])
    cluster.start_nodes("shop", "mediator-1", timeout_seconds=180)
    if not wait_until(lambda: not os.path.exists(override_file), 180):
        raise HarnessError("shop has not removed the file force-adoption")
    cluster.wait_for_answer("SELECT count(*) FROM orders")


def force_adoption(cluster, postgres, owner_sql):
    cluster.fetch_rows("SELECT count(*) FROM orders")
    cluster.run_docfed("cluster", "stop", "mediator-1", "shop")
    postgres.execute("DROP SCHEMA docfed CASCADE", user="docfed")
    shutil.rmtree(f"{cluster.data_directory}/nodes/shop/data")
    postgres.execute(owner_sql)
    start_forced_node(cluster)


def check_mapping(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    cluster.start(format_federation(postgres), [ORDER], ["--no-warm-up"])
    cluster.commit_amendment(1, delete={"items": [2]})
    force_adoption(cluster, postgres, f"INSERT INTO items VALUES (1, {3 if IS_CONTROL else 2}, 'owner')")
    expected = cluster.fetch_rows("SELECT items FROM orders")
    if len(expected[0]["items"]) != 2:
        raise HarnessError(f"the forced adoption gave {expected}")
    cluster.run_docfed("cluster", "stop", "mediator-1", "shop")
    postgres.execute("CREATE TABLE new_items (LIKE items INCLUDING ALL); INSERT INTO new_items SELECT * FROM items")
    postgres.execute("UPDATE new_items SET product = 'corrected' WHERE number = 1")
    expected[0]["items"][0]["product"] = "corrected"
    cluster.write_file("data/federation.yaml", [format_federation(postgres, mapping={"items": {"name": "new_items"}})])
    start_forced_node(cluster)
    rows = cluster.wait_for_answer("SELECT items FROM orders")[1]["rows"]
    stored = postgres.execute("SELECT * FROM new_items")
    return rows != expected, f"docfed answers {rows}, expected {expected}; new_items has {stored!r}"


run_test(check_mapping)
