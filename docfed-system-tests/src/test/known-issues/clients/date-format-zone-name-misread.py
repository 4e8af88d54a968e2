#!/usr/bin/env python3
"""A time with a zone abbreviation must be imported as the instant that it names, or be refused."""
from harness import IS_CONTROL, HarnessError, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {placed_at: TIMESTAMP}
sources:
  shop: {view: "SELECT order_id, placed_at FROM orders"}
"""
# The local time, its zone abbreviation, that abbreviation's offset, and the expected value.
CASES = [
    ("7/1/2026 12:00", "BST", "+01:00", "2026-07-01T11:00:00Z"),
    ("7/1/2026 12:00", "IST", "+05:30", "2026-07-01T06:30:00Z"),
    ("11/1/2026 1:30", "EST", "-05:00", "2026-11-01T06:30:00Z"),
    ("10/25/2026 2:30", "CET", "+01:00", "2026-10-25T01:30:00Z"),
    ("7/1/2026 12:00", "MST", "-07:00", "2026-07-01T19:00:00Z"),
]


def test_zone_names(postgres, cluster):
    cluster.start(FEDERATION)
    violations = []
    for order_id, (local_time, abbreviation, offset, expected) in enumerate(CASES):
        cell = f"{local_time} {offset if IS_CONTROL else abbreviation}"
        with open(f"{cluster.directory}/orders.csv", "w") as file:
            file.write(f"order_id,placed_at\n{order_id},{cell}\n")
        pattern = "M/d/yyyy H:mm " + ("XXX" if IS_CONTROL else "z")
        result = cluster.run_docfed("import", "orders.csv", "--date-format", pattern, check=IS_CONTROL)
        if result.returncode != 0:
            if "line 2" not in result.stderr and "--date-format" not in result.stderr:
                raise HarnessError(result.stderr)
            continue
        actual = cluster.wait_for_rows(f"SELECT placed_at FROM orders WHERE order_id = {order_id}")[0]["placed_at"]
        if actual != expected:
            violations.append(f"{cell} was stored as {actual}, expected {expected}")
    return bool(violations), "; ".join(violations) or "every time was stored correctly or refused"


run_test(test_zone_names)
