"""A transaction must be able to swap two values of a DEFERRABLE unique column, as one UPDATE of PostgreSQL is.

With --control, it swaps the values of a foreign key between the same documents.
"""

from harness import IS_CONTROL, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {rank: BIGINT, replaced_id: BIGINT}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""


def test_swap(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (order_id bigint PRIMARY KEY, rank bigint NOT NULL UNIQUE DEFERRABLE,
        replaced_id bigint NOT NULL REFERENCES orders);
        INSERT INTO orders VALUES (1, 1, 1), (2, 2, 2)""")
    cluster.start(FEDERATION % postgres.url)
    field = "replaced_id" if IS_CONTROL else "rank"
    amendments = [{"id": 1, "set": {field: 2}}, {"id": 2, "set": {field: 1}}]
    status, body = cluster.send_request(
        "POST", "/v1/transactions", {"amendment_id": "swap", "type": "orders", "amendments": amendments}
    )
    return status != 200, describe_response(status, body)


run_test(test_swap)
