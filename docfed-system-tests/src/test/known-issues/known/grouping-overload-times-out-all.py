# Depends on a race: the rate must exceed the capacity of four cores.
"""An overload of groupings must be refused with 429, not time out. With --control, the rate is below the capacity."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_test

QUERIES_PER_SECOND = 1 if IS_CONTROL else 30
DURATION_SECONDS = 20
TIMEOUT_MILLIS = 10_000
FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {kind: INTEGER}
collections: {items: {n: INTEGER, price: BIGINT}}
sources:
  shop: {view: "SELECT order_id, kind FROM orders"}
  goods: {view: "SELECT order_id, items FROM orders", capabilities: {equality: [price]}}
"""
GROUPING_SQL = "SELECT o.kind, count(*), sum(price), avg(n) FROM orders o JOIN items USING (order_id) GROUP BY 1"


def test_overload(cluster):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
    documents = [
        {"order_id": index, "kind": index % 50, "items": [{"n": 1, "price": index % 100}]} for index in range(300_000)
    ]
    cluster.start(FEDERATION, documents, mediator_heap="4g")
    other_token, _ = cluster.create_user("other")
    for _ in range(3):
        start_time = time.monotonic()
        cluster.fetch_rows(GROUPING_SQL, timeout_ms=60_000)
        idle_seconds = time.monotonic() - start_time

    def send_groupings():
        futures = []
        with ThreadPoolExecutor(1000) as executor:
            for _ in range(QUERIES_PER_SECOND * DURATION_SECONDS):
                futures.append(executor.submit(cluster.run_query, GROUPING_SQL, timeout_ms=TIMEOUT_MILLIS))
                time.sleep(1 / QUERIES_PER_SECOND)
        return Counter(future.result()[0] for future in futures)

    statuses, samples = cluster.measure_queries_during(
        send_groupings, "SELECT * FROM orders WHERE order_id = 7", token=other_token
    )
    return statuses[504] > statuses[200], (
        f"groupings of {idle_seconds:.2f} s got {dict(statuses)}; another user's lookups got "
        f"{dict(Counter(status for _, status in samples))} after at most {max(samples)[0]:.1f} s"
    )


run_test(test_overload)
