"""A shard must apply later amendments if its owner adds a cascading row between a move's check and its write.

With --control, the row belongs to another document.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, NORTH_FEDERATION, SOUTH_SOURCE, HarnessError, run_test, wait_until

TABLES = """
CREATE TABLE orders (order_id bigint PRIMARY KEY, region text NOT NULL, total bigint NOT NULL);
CREATE TABLE attachments (order_id bigint REFERENCES orders ON DELETE CASCADE);
CREATE TABLE commit_signals ();
INSERT INTO orders VALUES (1, 'S', 5), (2, 'S', 5);
"""
# Only the write of a commit updates the checksums, so their lock delays it past the insert.
OWNER_TRANSACTION = """
BEGIN;
LOCK docfed.checksums IN SHARE MODE;
DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM commit_signals) LOOP PERFORM pg_sleep(0.05); END LOOP; END $$;
INSERT INTO attachments VALUES (%d);
COMMIT;
"""
LOCK_QUERY = "SELECT 1 FROM pg_locks WHERE relation = 'docfed.checksums'::regclass AND mode = 'ShareLock' AND granted"


def test_late_row(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    cluster.start(NORTH_FEDERATION + SOUTH_SOURCE % postgres.url, arguments=["--no-warm-up"])
    with ThreadPoolExecutor(1) as executor:
        transaction = executor.submit(postgres.execute, OWNER_TRANSACTION % (2 if IS_CONTROL else 1), user="docfed")
        try:
            if not wait_until(lambda: postgres.execute(LOCK_QUERY, user="docfed"), 30):
                raise HarnessError("the checksums were not locked")
            cluster.commit_amendment(1, set={"region": "N"})
        finally:
            postgres.execute("INSERT INTO commit_signals DEFAULT VALUES")
        transaction.result()
    cluster.commit_amendment(2, set={"total": 6})
    is_applied = wait_until(lambda: postgres.execute("SELECT 1 FROM orders WHERE total = 6"), 15)
    return not is_applied, f"a later amendment {'reached' if is_applied else 'did not reach'} the database"


run_test(test_late_row)
