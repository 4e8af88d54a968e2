"""A drop must not delete an unmapped row that its preview did not list.

With --control, the owner adds the row before the preview.
"""

from harness import IS_CONTROL, encode_amendment, run_test, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
TABLES = """
CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
CREATE TABLE attachments (order_id bigint REFERENCES orders ON DELETE CASCADE);
INSERT INTO orders VALUES (1, 5);
"""


def test_drop(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES + ("INSERT INTO attachments VALUES (1)" if IS_CONTROL else ""))
    cluster.start(FEDERATION % postgres.url, arguments=["--no-warm-up"])
    request = encode_amendment(1, drop=True)
    listed = cluster.send_request("POST", "/v1/amendment-previews", request)[1]["unmapped_data"]
    if not IS_CONTROL:
        postgres.execute("INSERT INTO attachments VALUES (1)")
    cluster.commit_encoded_amendment(request)
    is_deleted = wait_until(lambda: not postgres.execute("SELECT 1 FROM attachments"), 30)
    return is_deleted and not listed, f"the preview listed {listed}, and the row was deleted: {is_deleted}"


run_test(test_drop)
