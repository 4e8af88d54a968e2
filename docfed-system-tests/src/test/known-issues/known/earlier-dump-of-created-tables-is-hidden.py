"""A dump from before the upgrade must restore a source with create_tables through pg_restore --clean.

The script dumps the layout of release 77807e3b: the table is in the side schema, which has no checksums.
It drops docfed_data before the restore, which leaves the later checksums. With --control, it drops both schemas.
"""

import json

from harness import IS_CONTROL, POSTGRES_BIN, describe_response, run_command, run_test

QUERY = "SELECT order_id, total FROM orders"
EARLIER_LAYOUT = """SET docfed.writer = on;
ALTER TABLE docfed_data.orders SET SCHEMA docfed; DROP SCHEMA docfed_data; DROP TABLE docfed.checksums;
UPDATE docfed.state SET guarded_tables = ARRAY(SELECT n FROM unnest(guarded_tables) n WHERE n !~ 'checksums');"""


def check_restore(cluster):
    postgres = cluster.start_postgres()
    store = {"type": "postgresql", "options": {"url": postgres.url, "user": "docfed", "create_tables": True}}
    federation = {
        "document": "orders",
        "identity": {"order_id": "BIGINT"},
        "fields": {"total": "BIGINT"},
        "sources": {"shop": {"view": "SELECT * FROM orders", "store": store}},
    }
    cluster.start(json.dumps(federation), [{"order_id": 1, "total": 1}], ["--no-warm-up"])
    cluster.fetch_rows(QUERY)
    cluster.run_docfed("cluster", "stop", "shop")
    postgres.execute(EARLIER_LAYOUT, user="docfed")
    connection_options = ["-h", "127.0.0.1", "-p", postgres.port, "-U", "postgres", "-d", "shop"]
    dump_path = f"{cluster.directory}/shop.dump"
    run_command([f"{POSTGRES_BIN}/pg_dump", *connection_options, "-Fc", "-f", dump_path])
    cluster.start_nodes("shop")
    cluster.wait_for_answer(QUERY)
    cluster.commit_amendment(1, set={"total": 50})
    expected = cluster.fetch_rows(QUERY)
    cluster.run_docfed("cluster", "stop", "shop")
    postgres.execute("DROP SCHEMA docfed_data CASCADE", user="docfed")
    if IS_CONTROL:
        postgres.execute("DROP SCHEMA docfed CASCADE", user="docfed")
    restore = run_command(
        [f"{POSTGRES_BIN}/pg_restore", *connection_options, "--clean", "--if-exists", dump_path], check=False
    )
    cluster.start_nodes("shop")
    status, body = cluster.wait_for_answer(QUERY, 20)
    summary = f"pg_restore exited with {restore.returncode}; {describe_response(status, body)}"
    return body.get("rows") != expected, f"{summary}; shop is {cluster.get_node_state('shop')}"


run_test(check_restore)
