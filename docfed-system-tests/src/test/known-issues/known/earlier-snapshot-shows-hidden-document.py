"""A query of an earlier snapshot must not show a document that the user's row filter hides now.

With --control, the query reads the latest snapshot.
"""

from harness import IS_CONTROL, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR}
sources:
  shop: {view: "SELECT * FROM orders"}
"""


def test_snapshot(cluster):
    cluster.start(FEDERATION, [{"order_id": 1, "region": "N"}], ["--no-warm-up"])
    token, _ = cluster.create_user("north", row_filter="region = 'N'")
    snapshot = cluster.wait_for_answer("SELECT order_id FROM orders", token=token)[1]["snapshot"]
    cluster.commit_amendment(1, set={"region": "S"})
    rows = cluster.fetch_rows("SELECT order_id FROM orders", token=token, **({} if IS_CONTROL else {"snapshot": snapshot}))
    return bool(rows), f"the northern user reads {rows}"


run_test(test_snapshot)
