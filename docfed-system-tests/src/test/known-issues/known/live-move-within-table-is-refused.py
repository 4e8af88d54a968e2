"""An amendment must be able to move a document between two live sources that partition one table.

With --control, the amendment changes another field.
"""

from harness import IS_CONTROL, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR, total: BIGINT}
sources:
"""
SOURCE = """
  %s:
    view: SELECT * FROM orders WHERE region = '%s'
    mode: live
    amendments: true
    store: {type: postgresql, options: {url: "%s", user: postgres}}
"""


def test_move_within_table(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (order_id bigint PRIMARY KEY, region text NOT NULL, total bigint NOT NULL);
        INSERT INTO orders VALUES (1, 'north', 5)""")
    postgres.enable_live_mode()
    postgres.stop()
    postgres.start()
    sources = "".join(SOURCE % (name, name, postgres.url) for name in ("north", "east"))
    cluster.start(FEDERATION + sources, arguments=["--no-warm-up"])
    status, body = cluster.send_amendment(1, set={"total": 6} if IS_CONTROL else {"region": "east"})
    return status != 200, describe_response(status, body)


run_test(test_move_within_table)
