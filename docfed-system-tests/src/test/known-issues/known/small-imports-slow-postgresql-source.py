# Depends on a race: the script compares times.
"""Many small imports must not slow a PostgreSQL source's reads fivefold.

After 300 imports of one document, 16 clients each amend other documents for 10 s, while one client
reads. The control loads the same 300 documents in one import.
"""

import json
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, HarnessError, describe_response, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
sources:
  shop:
    view: SELECT order_id, total FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
IMPORT_COUNT, WRITER_COUNT, LOAD_SECONDS, MAX_SLOWDOWN = 300, 16, 10, 5


def measure_load(cluster, first_id):
    """Returns the number of commits, the median seconds of a read, and the statuses of the reads."""
    deadline = time.monotonic() + LOAD_SECONDS

    def send_amendments(writer_index):
        commit_count = 0
        while time.monotonic() < deadline:
            cluster.commit_amendment(first_id + commit_count * WRITER_COUNT + writer_index, set={"total": 2})
            commit_count += 1
        return commit_count

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        commit_count, samples = cluster.measure_queries_during(
            lambda: sum(executor.map(send_amendments, range(WRITER_COUNT))),
            "SELECT total FROM orders WHERE order_id = 1",
        )
    return (
        commit_count,
        round(statistics.median(seconds for seconds, _ in samples), 3),
        sorted({status for _, status in samples}),
    )


def test_small_imports(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("""CREATE TABLE orders (order_id bigint PRIMARY KEY, total bigint NOT NULL);
        INSERT INTO orders SELECT generate_series(1, 100000), 1; ANALYZE""")
    cluster.start(FEDERATION % postgres.url)
    before = measure_load(cluster, 2)
    lines = [json.dumps({"order_id": 1_000_000 + index, "total": 1}) + "\n" for index in range(IMPORT_COUNT)]
    for content in ["".join(lines)] if IS_CONTROL else lines:
        status, body = cluster.send_request("POST", "/v1/imports", content.encode())
        if status != 200:
            raise HarnessError(f"an import got {describe_response(status, body)}")
    after = measure_load(cluster, 50_000)
    return (
        after[1] > MAX_SLOWDOWN * before[1] or after[2] != [200],
        f"(commits, median seconds of a read, statuses) before the imports: {before}; after them: {after}",
    )


run_test(test_small_imports)
