# Depends on a race: the script compares times.
"""The time of a search in a view must not disclose documents that a row filter hides.

The user's searches all return no rows. The script alternates one for a carrier that only hidden documents
have with one for an unused carrier. The control compares two unused carriers.
"""

import math
import random
import statistics

from harness import IS_CONTROL, HarnessError, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {status: VARCHAR, carrier: INTEGER}
sources:
  office: {view: "SELECT order_id, status, carrier FROM orders"}
materialized_views:
  all_orders: {fields: ["*"]}
"""
# The number of hidden documents of each carrier. Visible documents have carriers that end in 0.
HIDDEN_COUNTS = {501: 1, 511: 100, 521: 5000}
PAIR_COUNT, MAX_Z_SCORE = 1000, 5


def test_timing(cluster):
    rows = [("OPEN", index % 100 * 10) for index in range(50_000)]
    rows += [("SECRET", carrier) for carrier, count in HIDDEN_COUNTS.items() for _ in range(count)]
    random.Random(1).shuffle(rows)
    cluster.start(
        FEDERATION,
        ({"order_id": index, "status": status, "carrier": carrier} for index, (status, carrier) in enumerate(rows)),
    )
    token, _ = cluster.create_user("anna", row_filter="status <> 'SECRET' OR carrier % 2 = 0")
    connection = cluster.open_connection()

    def measure_search(carrier):
        status, body = cluster.run_query(
            "SELECT order_id FROM orders WHERE carrier = $1", token, connection=connection, parameters=[carrier]
        )
        if status != 200 or body["rows"]:
            raise HarnessError(f"the search for carrier {carrier} got {status} {body}")
        return body["stats"]["elapsed_ms"]

    z_scores, descriptions = [], []
    for carrier, count in reversed(HIDDEN_COUNTS.items()):
        carriers, differences = [carrier + 2 if IS_CONTROL else carrier, carrier + 1], []
        for _ in range(PAIR_COUNT):
            times = {value: measure_search(value) for value in random.sample(carriers, 2)}
            differences.append(times[carriers[0]] - times[carriers[1]])
        slower_count, faster_count = sum(value > 0 for value in differences), sum(value < 0 for value in differences)
        z_scores.append((slower_count - faster_count) / math.sqrt(max(1, slower_count + faster_count)))
        descriptions.append(
            f"{0 if IS_CONTROL else count} hidden: slower in {slower_count} of {PAIR_COUNT} pairs, by a median of"
            f" {statistics.median(differences):.3f} ms (z = {z_scores[-1]:.1f})"
        )
    return max(map(abs, z_scores)) > MAX_Z_SCORE, "; ".join(descriptions)


run_test(test_timing)
