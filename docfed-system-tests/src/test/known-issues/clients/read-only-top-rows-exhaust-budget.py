#!/usr/bin/env python3
"""The first ten documents of an order over a read-only source must not need memory for every row."""
import time

from harness import IS_CONTROL, get_error_message, run_test

FEDERATION = """
document: orders
identity: {order_id: VARCHAR}
fields: {price: INTEGER, quantity: INTEGER}
sources:
  shop:
    view: SELECT order_id, price, quantity FROM orders
    read_only: true
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
ROW_COUNT = 1_000_000


def test_top_rows(postgres, cluster):
    postgres.execute(
        'CREATE TABLE orders (order_id text COLLATE "C" PRIMARY KEY, price int NOT NULL, quantity int NOT NULL);'
        f"INSERT INTO orders SELECT lpad(n::text, 36, '0'), n % 997, n % 13 FROM generate_series(1, {ROW_COUNT}) n; ANALYZE orders")
    cluster.start(FEDERATION % postgres.url)
    columns = "order_id, price, quantity" if IS_CONTROL else "*"
    start = time.monotonic()
    status, body = cluster.send_request("/v1/query", {
        "sql": f"SELECT {columns} FROM orders ORDER BY price * quantity DESC LIMIT 10", "timeout_ms": 150000}, timeout=160)
    seconds = time.monotonic() - start
    if status == 200 and len(body["rows"]) == 10:
        return False, f"10 rows after {seconds:.0f} s"
    return True, f"status {status} after {seconds:.0f} s: {get_error_message(body)}"


run_test(test_top_rows)
