#!/usr/bin/env python3
"""A hidden id must get the response of an absent one, also after a source node has found that two partitions share it."""
import json
import urllib.error
import urllib.request

from harness import IS_CONTROL, HarnessError, run_test, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR, status: VARCHAR}
sources:
"""
SOURCE = """
  %(name)s:
    view: SELECT order_id, * FROM orders WHERE region = '%(name)s'
    read_only: true
    store: {type: postgresql, options: {url: "%(url)s", user: docfed, mapping: {orders: {name: %(name)s}}}}
"""


def look_up_order(cluster, token, order_id):
    """Returns the HTTP status."""
    request = urllib.request.Request(
        f"http://127.0.0.1:{cluster.port}/v1/query",
        json.dumps({"sql": f"SELECT * FROM orders WHERE order_id = {order_id}"}).encode(),
        {"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code


def test_hidden_lookup(postgres, cluster):
    for name in ("north", "south"):
        postgres.execute(f"CREATE TABLE {name} (order_id bigint PRIMARY KEY, region text NOT NULL, status text NOT NULL)")
    postgres.execute("INSERT INTO north VALUES (7, 'north', 'SECRET')")
    postgres.execute(f"INSERT INTO south VALUES ({9 if IS_CONTROL else 7}, 'south', 'SECRET')")
    # The command may report the shared id, but leaves the nodes running.
    cluster.start(FEDERATION + "".join(SOURCE % {"name": name, "url": postgres.url} for name in ("north", "south")),
                  check=False)
    cluster.run_docfed("user", "set", "analyst", "--role", "analyst", "--row-filter", "status <> 'SECRET'")
    token = cluster.run_docfed("token", "issue", "analyst").stdout.strip()
    if not wait_until(lambda: look_up_order(cluster, token, 8) == 200, 30):
        raise HarnessError("the lookup of an absent id failed")
    # The nodes compare their ids every ten seconds.
    wait_until(lambda: look_up_order(cluster, token, 7) != 200, 15 if IS_CONTROL else 90)
    status = look_up_order(cluster, token, 7)
    return status != 200, f"the hidden id got {status}, and an absent id 200"


run_test(test_hidden_lookup)
