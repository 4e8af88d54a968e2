# Depends on a race: the script compares times.
"""Changing 100,000 of a document's 500,000 items must not make other documents' queries wait.

The baseline is the same change at a second source, which the queries do not need. The control changes only that one.
"""

import statistics

from harness import IS_CONTROL, encode_amendment, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
collections:
  items: {number: INTEGER, amount: BIGINT, code: VARCHAR, shipped: DATE, label: VARCHAR}
  parcels: {number: INTEGER, amount: BIGINT, code: VARCHAR, shipped: DATE, label: VARCHAR}
sources:
  office: {view: "SELECT order_id, total FROM orders"}
  shop: {view: "SELECT order_id, items FROM orders"}
  depot: {view: "SELECT order_id, parcels FROM orders"}
"""
ITEM_COUNT, CHANGED_COUNT, MAX_DELAY_SECONDS = 500_000, 100_000, 0.2


def create_items(numbers, revision):
    return [
        {
            "number": number,
            "amount": number * 7 + revision,
            "code": f"C{(number + revision) % 5000}",
            "shipped": f"2026-01-{1 + (number + revision) % 28:02}",
            "label": f"item {number} revision {revision}",
        }
        for number in numbers
    ]


def test_large_update(cluster):
    cluster.start(
        FEDERATION,
        [
            {"order_id": 1, "total": 1, "items": create_items(range(20), 0)},
            {
                "order_id": 2,
                "total": 1,
                "items": create_items(range(ITEM_COUNT), 0),
                "parcels": create_items(range(ITEM_COUNT), 0),
            },
        ],
    )
    sql = "SELECT items FROM orders WHERE order_id = 1"
    cluster.fetch_rows(sql)

    def measure_delay(collection, revision):
        items = create_items(range(revision % 5, ITEM_COUNT, ITEM_COUNT // CHANGED_COUNT), revision)
        payload = encode_amendment(2, upsert={collection: items})
        _, samples = cluster.measure_queries_during(lambda: cluster.commit_encoded_amendment(payload), sql)
        return round(max(samples)[0], 2)

    baselines, delays = [], []
    for revision in range(1, 6):
        baselines.append(measure_delay("parcels", revision))
        delays.append(measure_delay("parcels" if IS_CONTROL else "items", revision + 10))
    return (
        statistics.median(delays) > max(MAX_DELAY_SECONDS, 3 * statistics.median(baselines)),
        f"slowest query of another document during each amendment: {delays} s, against {baselines} s if another source changes",
    )


run_test(test_large_update)
