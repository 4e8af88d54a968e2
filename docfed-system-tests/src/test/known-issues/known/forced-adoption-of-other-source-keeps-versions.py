"""An expected_version from before a release must be refused after the owner's change and a forced adoption.

With --control, the adopted source holds the header's first field.
"""

import os
import shutil

from harness import IS_CONTROL, HarnessError, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {%s}
sources:
  front:
    view: SELECT order_id, region FROM orders
  shop:
    view: SELECT order_id, total FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
SQL = "SELECT _version, total FROM orders WHERE order_id = 1"


def test_stale_version(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL)")
    fields = "total: BIGINT, region: VARCHAR" if IS_CONTROL else "region: VARCHAR, total: BIGINT"
    cluster.start(FEDERATION % (fields, postgres.url), [{"order_id": 1, "region": "N", "total": 10}])
    [before] = cluster.fetch_rows(SQL)

    cluster.run_docfed("cluster", "stop", "mediator-1", "shop")
    postgres.execute("DROP SCHEMA docfed CASCADE; UPDATE orders SET total = 99", user="docfed")
    shutil.rmtree(f"{cluster.data_directory}/nodes/shop")
    os.makedirs(f"{cluster.data_directory}/nodes/shop/data")
    cluster.write_file("data/nodes/shop/data/force-adoption", [])
    cluster.start_nodes("shop")
    cluster.start_mediator(0)
    status, body = cluster.wait_for_answer(SQL)
    if status != 200 or body["rows"][0]["total"] != 99:
        raise HarnessError(f"the query after the adoption got {describe_response(status, body)}")

    status, result = cluster.send_amendment(1, expected_version=before["_version"], set={"total": before["total"] + 1})
    if status not in (200, 409):
        raise HarnessError(f"the amendment got {describe_response(status, result)}")
    return status == 200, f"before {before}, after {body['rows'][0]}, and the earlier expected_version got {status}"


run_test(test_stale_version)
