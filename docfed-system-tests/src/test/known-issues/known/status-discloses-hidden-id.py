"""An officer's create must get the same status whether or not a hidden document has its id.

With --control, no hidden document exists.
"""

from harness import IS_CONTROL, encode_amendment, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR}
sources:
  shop: {view: "SELECT * FROM orders"}
"""


def test_create(cluster):
    cluster.start(FEDERATION, [{"order_id": 9 if IS_CONTROL else 1, "region": "S"}], ["--no-warm-up"])
    token, _ = cluster.create_user("north", role="officer", row_filter="region = 'N'")
    cluster.wait_for_answer("SELECT 1 FROM orders", token=token)
    statuses = [
        cluster.send_request("POST", "/v1/amendments", encode_amendment(order_id, create={"region": "N"}), token)[0]
        for order_id in (1, 2)
    ]
    return statuses[0] != statuses[1], f"the hidden id and an unused one got {statuses}"


run_test(test_create)
