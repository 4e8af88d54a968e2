"""While the owner of a read-only source writes, one statement's parts read it at different moments.

The owner only moves documents between two states, so every state has 100 documents. A ROLLUP total must equal its
groups, and a UNION ALL of both states must have each document once. With --control, the owner does not write.
"""
# Depends on a race, or on the speed of the machine.
import random
import threading

from harness import IS_CONTROL, HarnessError, run_test

FEDERATION = """
document: orders
identity: {id: BIGINT}
fields: {state: VARCHAR, total: BIGINT}
sources:
  shop:
    view: SELECT id, state, total FROM orders
    read_only: true
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
IDS = list(range(1, 101))
REPETITION_COUNT = 100
CHECKS = {
    "ROLLUP": ("SELECT state, sum(total) AS total FROM orders GROUP BY ROLLUP (state)",
               lambda rows: sum(int(row["total"]) * (1 if row["state"] else -1) for row in rows) == 0),
    "UNION ALL": ("SELECT id FROM orders WHERE state = 'OPEN' UNION ALL SELECT id FROM orders WHERE state = 'PAID'",
                  lambda rows: sorted(row["id"] for row in rows) == IDS),
    "subquery": ("SELECT id FROM orders WHERE total = (SELECT max(total) FROM orders)", lambda rows: len(rows) == 1),
    "plain OR": ("SELECT id FROM orders WHERE state = 'OPEN' OR state = 'PAID'",
                 lambda rows: sorted(row["id"] for row in rows) == IDS),
}


def check_statements(postgres, cluster):
    postgres.execute("CREATE TABLE orders (id bigint PRIMARY KEY, state text NOT NULL, total bigint NOT NULL);"
                     "INSERT INTO orders SELECT n, 'OPEN', n FROM generate_series(1, 100) n")
    cluster.start(FEDERATION % postgres.get_url(), "--no-warm-up")
    cluster.wait_for_rows("SELECT id FROM orders")
    is_stopped = threading.Event()

    def update_orders():
        with postgres.connect() as connection:
            while not is_stopped.wait(0.01):
                connection.execute("UPDATE orders SET state = CASE state WHEN 'OPEN' THEN 'PAID' ELSE 'OPEN' END,"
                                   " total = (SELECT max(total) + 1 FROM orders) WHERE id = %s", [random.choice(IDS)])

    if not IS_CONTROL:
        threading.Thread(target=update_orders, daemon=True).start()
    wrong_counts = dict.fromkeys(CHECKS, 0)
    for name, (sql, is_correct) in CHECKS.items():
        results = [cluster.query_rows(sql) for _ in range(REPETITION_COUNT)]
        if all(rows is None for rows in results):
            raise HarnessError(f"{sql} got {cluster.run_query(sql)}")
        wrong_counts[name] = sum(rows is not None and not is_correct(rows) for rows in results)
    is_stopped.set()
    return any(wrong_counts.values()), f"complete answers that no state of the database gives, of {REPETITION_COUNT} each: {wrong_counts}"


run_test(check_statements)
