"""expected_version must detect an owner's change that a new load of the mirror brings in."""

import shutil
import time

import psycopg
from harness import HarnessError, describe_response, run_test, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {status: VARCHAR}
collections: {items: {number: INTEGER, quantity: INTEGER}}
sources:
  head: {view: "SELECT order_id, status FROM orders"}
  depot:
    view: SELECT order_id, items FROM orders
    mode: live
    store: {type: postgresql, options: {url: "%s", user: postgres}}
"""
QUERY = "SELECT * FROM orders"


def test_reload(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE items (order_id bigint, number integer, quantity integer NOT NULL,
        PRIMARY KEY (order_id, number)); INSERT INTO items VALUES (1, 1, 10)""")
    postgres.enable_live_mode()
    postgres.stop()
    postgres.start()
    cluster.start(FEDERATION % postgres.url, [{"order_id": 1, "status": "OPEN"}], ["--no-warm-up"])
    cluster.wait_for_answer(QUERY, 120)
    # An open transaction of the owner delays the load, as a large table would.
    with psycopg.connect(f"host=127.0.0.1 port={postgres.port} dbname=shop user=postgres") as owner:
        owner.execute("SELECT txid_current()")
        cluster.kill_nodes("depot")
        shutil.rmtree(f"{cluster.data_directory}/nodes/depot")
        cluster.start_nodes("depot")
        if not wait_until(lambda: "first load" in str(cluster.run_query(QUERY)), 120):
            raise HarnessError("the mirror was not reset")
        time.sleep(3)
        version = cluster.commit_amendment(1, set={"status": "HELD"})["version"]
        postgres.execute("UPDATE items SET quantity = 11")
    if cluster.wait_for_answer(QUERY, 120)[0] != 200:
        raise HarnessError("the mirror was not loaded again")
    status, body = cluster.send_amendment(1, expected_version=version, set={"status": "FREE"})
    return status == 200, describe_response(status, body)


run_test(test_reload)
