"""After `docfed recover`, an amendment that a kept database holds must not have the status `aborted`.

With --control, the backup is taken after the amendment.
"""

import json
import shutil

from harness import IS_CONTROL, describe_response, run_test

QUERY = "SELECT order_id, total FROM orders"
TABLE = "CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL); INSERT INTO orders VALUES (1, 1)"


def check_status(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLE)
    store = {"type": "postgresql", "options": {"url": postgres.url, "user": "docfed"}}
    federation = {
        "document": "orders",
        "identity": {"order_id": "BIGINT"},
        "fields": {"total": "BIGINT"},
        "materialized_views": {},
        "sources": {"shop": {"view": "SELECT * FROM orders", "store": store}},
    }
    cluster.start(json.dumps(federation), arguments=["--no-warm-up"])
    cluster.run_docfed("backup", "--output", "earlier")
    cluster.commit_amendment(1, amendment_id="kept", set={"total": 2})
    cluster.run_docfed("backup", "--output", "later")
    cluster.run_docfed("cluster", "down")
    shutil.rmtree(f"{cluster.data_directory}/nodes")
    cluster.run_docfed("recover", "--from", "later" if IS_CONTROL else "earlier")
    rows = cluster.wait_for_answer(QUERY)[1]["rows"]
    status, body = cluster.send_request("GET", "/v1/amendments/kept")
    return rows[0]["total"] == 2 and body.get("status") == "aborted", f"{rows}; {describe_response(status, body)}"


run_test(check_status)
