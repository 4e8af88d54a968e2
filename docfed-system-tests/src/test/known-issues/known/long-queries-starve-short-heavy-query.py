# Depends on a race: the long queries must fill the bulk lane.
"""A short heavy query must complete while eight long queries of its user run. With --control, seven run."""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, describe_response, run_test

LONG_QUERY_COUNT = 7 if IS_CONTROL else 8
FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {note: VARCHAR}
collections: {items: {n: INTEGER}}
sources:
  shop: {view: "SELECT order_id, note, items FROM orders", capabilities: {equality: []}}
"""
SHORT_SQL = "SELECT count(*) FROM orders WHERE note LIKE '%coffee beans%'"
LONG_SQL = "SELECT count(*) FROM items a JOIN items b USING (order_id) WHERE a.n + b.n = 7"


def test_starvation(cluster):
    # Four cores give the mediator two bulk slots.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    documents = [{"order_id": index, "note": base64.b64encode(os.urandom(12_000)).decode()} for index in range(1000)]
    documents[0]["items"] = [{"n": number} for number in range(30_000)]
    cluster.start(FEDERATION, documents)
    for _ in range(3):
        cluster.fetch_rows(SHORT_SQL)
    executor = ThreadPoolExecutor(LONG_QUERY_COUNT)
    for _ in range(LONG_QUERY_COUNT):
        executor.submit(cluster.run_query, LONG_SQL, timeout_ms=60_000)
    time.sleep(6)
    start_time = time.monotonic()
    status, body = cluster.run_query(SHORT_SQL)
    return status != 200, f"{describe_response(status, body)} after {time.monotonic() - start_time:.1f} s"


run_test(test_starvation)
