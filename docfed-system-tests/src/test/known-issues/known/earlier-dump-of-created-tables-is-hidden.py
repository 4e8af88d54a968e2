"""A dump from before the upgrade must restore a source with create_tables through pg_restore --clean.

The script dumps the layout of release 77807e3b: the table is in the side schema.
With --control, it drops the schemas docfed and docfed_data before the restore.
"""

import json

from harness import IS_CONTROL, POSTGRES_BIN, describe_response, run_command, run_test

QUERY = "SELECT order_id, total FROM orders"
EARLIER_LAYOUT = "ALTER TABLE docfed_data.orders SET SCHEMA docfed; DROP SCHEMA docfed_data"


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
    # As after a real upgrade, the table's layout must differ from the dumped one for the node to scan it.
    postgres.execute("VACUUM FULL docfed.orders", user="docfed")
    cluster.start_nodes("shop")
    cluster.wait_for_answer(QUERY)
    cluster.commit_amendment(1, set={"total": 50})
    expected = cluster.fetch_rows(QUERY)
    cluster.run_docfed("cluster", "stop", "shop")
    if IS_CONTROL:
        postgres.execute("DROP SCHEMA docfed, docfed_data CASCADE", user="docfed")
    restore = run_command(
        [f"{POSTGRES_BIN}/pg_restore", *connection_options, "--clean", "--if-exists", dump_path], check=False
    )
    cluster.start_nodes("shop")
    status, body = cluster.wait_for_answer(QUERY, 20)
    summary = f"pg_restore exited with {restore.returncode}; {describe_response(status, body)}"
    return body.get("rows") != expected, summary


run_test(check_restore)
