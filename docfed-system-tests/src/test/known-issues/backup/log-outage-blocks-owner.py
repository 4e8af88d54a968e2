"""The commit log fails while amendments of a live source are prepared, and the owner's statements block.

The owner's UPDATE and ALTER TABLE must succeed 20 s into the outage. With --control, no amendment runs at the failure.
"""
# Depends on a race, or on the speed of the machine.
import threading
import time

import psycopg
from harness import IS_CONTROL, run_scenario, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop:
    view: SELECT order_id, total FROM orders
    mode: live
    amendments: true
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
STATEMENTS = ["UPDATE orders SET total = total + 1", "ALTER TABLE orders ADD COLUMN note text",
              "SELECT pg_create_logical_replication_slot('owner_slot', 'pgoutput', true)"]
PREPARED_QUERY = "SELECT count(*) FROM pg_prepared_xacts"


def is_blocked(owner, statement):
    try:
        owner.execute(statement)
        return False
    except psycopg.errors.QueryCanceled:
        return True


def check_promise(scenario):
    postgres = scenario.create_postgres()
    url = postgres.create_database("shop")
    postgres.run_sql("CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);"
                     " INSERT INTO orders SELECT i, 0 FROM generate_series(1, 100) i", "shop", "docfed")
    cluster = scenario.create_cluster()
    cluster.run_up(FEDERATION % url, "--no-warm-up")
    cluster.get_rows("SELECT * FROM orders")
    is_stopped = threading.Event()

    def amend_repeatedly(document_id):
        while not is_stopped.is_set():
            cluster.send_amendment(document_id, set={"total": time.monotonic_ns()})

    for document_id in range(1, 9):
        threading.Thread(target=amend_repeatedly, args=(document_id,), daemon=True).start()
    time.sleep(3)
    if IS_CONTROL:
        is_stopped.set()
        time.sleep(3)
    cluster.kill_nodes("commit-log-1", "commit-log-2")
    is_stopped.set()
    time.sleep(20)
    prepared_count = postgres.run_sql(PREPARED_QUERY)
    owner = psycopg.connect(host="127.0.0.1", port=postgres.port, dbname="shop", user="docfed", autocommit=True,
                            options="-c statement_timeout=3s")
    blocked_statements = [statement for statement in STATEMENTS if is_blocked(owner, statement)]
    start_time = time.monotonic()
    cluster.run_command("cluster", "start")
    is_released = wait_until(lambda: postgres.run_sql(PREPARED_QUERY) == "0", 60)
    return bool(blocked_statements), "after 20 s, %s transactions are prepared, and these block for 3 s: %s; %.0f s after the log's start %s prepared" % (
        prepared_count, blocked_statements, time.monotonic() - start_time, "none is" if is_released else "some are still")


run_scenario(check_promise)
