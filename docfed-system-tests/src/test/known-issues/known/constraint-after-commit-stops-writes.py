"""A shard must accept amendments if its owner adds a constraint before the node has applied a commit.

It does so until its node restarts, or about 2,000 commits wait. This script restarts the node.

With --control, the committed value satisfies the constraint.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, HarnessError, describe_response, run_test, wait_until

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop:
    view: SELECT * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
# Only the write of a commit updates the checksums, so their lock delays it past the DDL and lets the trial pass.
OWNER_TRANSACTION = """
BEGIN;
LOCK docfed.checksums IN SHARE MODE;
DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM commit_signals) LOOP PERFORM pg_sleep(0.05); END LOOP; END $$;
ALTER TABLE orders ADD CHECK (total < %d);
COMMIT;
"""
LOCK_QUERY = "SELECT 1 FROM pg_locks WHERE relation = 'docfed.checksums'::regclass AND mode = 'ShareLock' AND granted"


def test_late_constraint(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
        INSERT INTO orders VALUES (1, 5), (2, 5); CREATE TABLE commit_signals ()""")
    cluster.start(FEDERATION % postgres.url)
    with ThreadPoolExecutor(1) as executor:
        transaction = executor.submit(
            postgres.execute, OWNER_TRANSACTION % (1000 if IS_CONTROL else 100), user="docfed"
        )
        try:
            if not wait_until(lambda: postgres.execute(LOCK_QUERY, user="docfed"), 30):
                raise HarnessError("the checksums were not locked")
            cluster.commit_amendment(1, set={"total": 500})
        finally:
            postgres.execute("INSERT INTO commit_signals DEFAULT VALUES")
        transaction.result()
    cluster.kill_nodes("shop")
    cluster.start_nodes("shop", timeout_seconds=15)
    cluster.wait_for_answer("SELECT sum(total) FROM orders", 15)
    status, body = cluster.send_amendment(2, set={"total": 6})
    return status != 200, describe_response(status, body)


run_test(test_late_constraint)
