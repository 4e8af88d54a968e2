"""A partial answer holds only rows that certainly match: missing data is unknown, never empty.

Carrier `a` has one order in each of two sources, so it is not a carrier with a single order. The control keeps
both sources running.
"""

from harness import IS_CONTROL, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR, carrier: VARCHAR}
sources:
  north: {view: "SELECT order_id, region, carrier FROM orders WHERE region = 'N'"}
  south: {view: "SELECT order_id, region, carrier FROM orders WHERE region = 'S'"}
"""
STATEMENTS = [
    "SELECT carrier FROM orders GROUP BY carrier HAVING count(*) = 1",
    "SELECT carrier FROM orders GROUP BY carrier HAVING NOT bool_or(region = 'S')",
    "SELECT carrier FROM (SELECT carrier, count(*) n FROM orders GROUP BY carrier) c WHERE n < 2",
    "SELECT order_id FROM (SELECT * FROM orders ORDER BY order_id DESC LIMIT 1) newest WHERE region = 'N'",
]


def test_partial_answers(cluster):
    documents = [{"order_id": 1, "region": "N", "carrier": "a"}, {"order_id": 2, "region": "S", "carrier": "a"}]
    cluster.start(FEDERATION, documents)
    if not IS_CONTROL:
        cluster.kill_nodes("south")
    responses = [cluster.run_query(sql, allow_partial=True) for sql in STATEMENTS]
    return any(body.get("rows") for _, body in responses), (
        f"expected no rows, got {[describe_response(*response) for response in responses]}"
    )


run_test(test_partial_answers)
