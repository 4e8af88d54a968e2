"""An alert must not wait for a source that only another saved search reads.

With --control, that source keeps running.
"""

from harness import IS_CONTROL, HarnessError, run_test, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {state: VARCHAR}
collections: {checks: {number: INTEGER}}
sources:
  shop: {view: "SELECT order_id, state FROM orders"}
  lab: {view: "SELECT order_id, checks FROM orders"}
"""
SEARCHES = {
    "held": "SELECT * FROM orders WHERE state = 'HELD'",
    "checked": "SELECT * FROM orders o WHERE state = 'HELD' AND EXISTS (SELECT 1 FROM o.checks)",
}


def test_alert(cluster):
    cluster.start(FEDERATION, [{"order_id": 1, "state": "OPEN"}], ["--no-warm-up"])
    for name, sql in SEARCHES.items():
        response = cluster.send_request("POST", "/v1/saved-searches", {"name": name, "sql": sql})
        if response[0] != 201:
            raise HarnessError(f"the search {name} got {response}")
    if not IS_CONTROL:
        cluster.kill_nodes("lab")
    cluster.commit_amendment(1, set={"state": "HELD"})
    has_alert = wait_until(lambda: cluster.send_request("GET", "/v1/alerts")[1].get("alerts"), 20)
    return not has_alert, f"an alert arrived within 20 s: {has_alert}"


run_test(test_alert)
