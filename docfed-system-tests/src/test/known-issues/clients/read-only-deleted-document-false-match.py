#!/usr/bin/env python3
"""A document that its owner inserts or deletes with its items, in one transaction, must never read as without items."""
# Depends on a race, or on the speed of the machine.
import threading
import time

import psycopg
from harness import IS_CONTROL, HarnessError, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {status: VARCHAR}
collections:
  items: {line: INTEGER, quantity: INTEGER}
sources:
  shop:
    view: SELECT order_id, status, items FROM orders
    read_only: true
    capabilities: {equality: [status], range: [quantity], count: true, aggregates: true}
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
INSERT = "INSERT INTO orders VALUES (2, 'OPEN'); INSERT INTO items VALUES (2, 1, 5)"
DELETE = "DELETE FROM items WHERE order_id = 2; DELETE FROM orders WHERE order_id = 2"
# Every committed order has an item, so each of these has no row in any state.
STATEMENTS = [
    "SELECT order_id FROM orders o WHERE NOT EXISTS (SELECT 1 FROM o.items)",
    "SELECT order_id FROM orders o WHERE status = 'OPEN' AND NOT EXISTS (SELECT 1 FROM o.items)",
    "SELECT count(*) FROM orders o WHERE NOT EXISTS (SELECT 1 FROM o.items WHERE quantity > 1) HAVING count(*) > 0",
    "SELECT order_id FROM orders o WHERE (SELECT count(*) FROM o.items) < 1",
    "SELECT order_id FROM orders o WHERE coalesce((SELECT sum(quantity) FROM o.items), 0) < 5",
    "SELECT order_id FROM orders o WHERE status IS DISTINCT FROM 'OPEN'",
    "SELECT * FROM orders o WHERE NOT EXISTS (SELECT 1 FROM o.items)",
]


def test_deleted_document(postgres, cluster):
    postgres.execute("CREATE TABLE orders (order_id bigint PRIMARY KEY, status text NOT NULL);"
                     "CREATE TABLE items (order_id bigint REFERENCES orders, line int, quantity int NOT NULL, PRIMARY KEY (order_id, line));"
                     "INSERT INTO orders VALUES (1, 'OPEN'); INSERT INTO items VALUES (1, 1, 5);" + INSERT)
    cluster.start(FEDERATION % postgres.url)
    is_stopped = threading.Event()

    def write_as_owner():
        with psycopg.connect(host="127.0.0.1", port=postgres.port, user="keeper", dbname="shop", autocommit=True) as connection:
            while not is_stopped.is_set():
                for transaction in [f"{DELETE}; {INSERT}"] if IS_CONTROL else [DELETE, INSERT]:
                    connection.execute(f"BEGIN; {transaction}; COMMIT")
                    time.sleep(0.005)

    owner = threading.Thread(target=write_as_owner)
    owner.start()
    false_counts, round_count = {}, 0
    deadline = time.monotonic() + 20
    try:
        while time.monotonic() < deadline and round_count < 200:
            round_count += 1
            for statement in STATEMENTS:
                status, body = cluster.run_query(statement)
                if status != 200:
                    raise HarnessError(f"{statement}: {body}")
                if body["rows"]:
                    false_counts[statement] = false_counts.get(statement, 0) + 1
    finally:
        is_stopped.set()
        owner.join()
    return bool(false_counts), f"false matches in {round_count} runs of each statement: {false_counts}"


run_test(test_deleted_document)
