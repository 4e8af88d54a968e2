"""A history must omit the amendments from before an owner's update made the document visible.

With --control, the header's source is managed, and an amendment changes the field.
"""

from harness import IS_CONTROL, HarnessError, describe_response, run_test

FEDERATION = """
document: orders
identity: {id: BIGINT}
fields: {region: VARCHAR}
collections:
  notes: {number: INTEGER, body: VARCHAR}
sources:
  shop:
    view: SELECT id, region FROM orders
    read_only: %s
    store: {type: postgresql, options: {url: "%s", user: docfed}}
  office: {view: "SELECT id, notes FROM orders"}
"""


def test_history_after_owner_update(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (id bigint PRIMARY KEY, region text NOT NULL);
        INSERT INTO orders VALUES (7, 'S')""")
    cluster.start(FEDERATION % ("false" if IS_CONTROL else "true", postgres.url))
    token, _ = cluster.create_user("nora", role="officer", row_filter="region = 'N'")
    cluster.commit_amendment(7, insert={"notes": [{"number": 1, "body": "SECRET"}]})
    cluster.commit_amendment(7, delete={"notes": [1]})
    if IS_CONTROL:
        cluster.commit_amendment(7, set={"region": "N"})
    else:
        postgres.execute("UPDATE orders SET region = 'N'")
    status, history = cluster.send_request("GET", "/v1/documents/orders/7/history", token=token)
    if status != 200:
        raise HarnessError(describe_response(status, history))
    return "SECRET" in str(history), f"the history lists {len(history['amendments'])} amendments"


run_test(test_history_after_owner_update)
