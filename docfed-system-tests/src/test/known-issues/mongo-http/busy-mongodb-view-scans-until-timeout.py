# Depends on a race: the owner must update the document between all reads.
"""The lookup of a busy document in MongoDB views without an identity index ends before the timeout.

--control maps the collections instead of their views.
"""

import threading
import time

import harness


def check_lookup(environment):
    server = harness.ReplicaSet(environment, is_standalone=True)
    database = server.client.shop
    database.orders.insert_one({"_id": 1, "id": 1, "total": 0})
    database.lines.insert_many({"_id": index, "id": index, "n": 1, "amount": 0} for index in range(1, 200_001))
    for name in ("orders", "lines"):
        database.command("create", name + "_view", viewOn=name, pipeline=[])
    suffix = "" if harness.IS_CONTROL else "_view"
    federation = f"""
document: orders
identity: {{id: BIGINT}}
fields: {{total: BIGINT}}
collections:
  lines: {{n: INTEGER, amount: BIGINT}}
sources:
  shop:
    view: SELECT id, total, lines FROM orders
    read_only: true
    store:
      type: mongodb
      options:
        url: "{server.get_url("shop")}"
        mapping: {{orders: {{name: orders{suffix}}}, lines: {{name: lines{suffix}}}}}
"""
    cluster = harness.Cluster(environment, federation)
    stop_event = threading.Event()

    def update_order():
        while not stop_event.is_set():
            database.orders.update_one({"_id": 1}, {"$inc": {"total": 1}})
            database.lines.update_one({"_id": 1}, {"$inc": {"amount": 1}})

    threading.Thread(target=update_order, daemon=True).start()
    start_time = time.monotonic()
    status, body = cluster.run_query("SELECT * FROM orders WHERE id = 1", timeout_ms=25_000)
    stop_event.set()
    return status == 504, f"after {time.monotonic() - start_time:.1f} s: " + harness.describe_response(status, body)


harness.run_script(check_lookup)
