# Depends on a race: the script compares times.
"""During an import into a PostgreSQL source, a document between the imported ids must stay available.

The control imports the same documents into a second PostgreSQL source.
"""

import threading
import time

from harness import IS_CONTROL, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {total: BIGINT}
collections:
  items: {number: INTEGER, label: VARCHAR}
  parcels: {number: INTEGER, label: VARCHAR}
sources:
  office: {view: "SELECT order_id, total FROM orders"}
  shop:
    view: SELECT order_id, items FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed, create_tables: true}}
  depot:
    view: SELECT order_id, parcels FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed, create_tables: true}}
"""
DOCUMENT_COUNT, MAX_DELAY_SECONDS = 80_000, 3
DOCUMENT_ID = 3


def test_import(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("CREATE DATABASE depot OWNER keeper", user="postgres")
    cluster.start(FEDERATION % (postgres.url, postgres.url.replace("/shop", "/depot")))
    cluster.commit_amendment(
        DOCUMENT_ID,
        create={"total": 1, "items": [{"number": 1, "label": "first"}], "parcels": [{"number": 1, "label": "first"}]},
    )
    items = [{"number": number, "label": f"item {number}"} for number in range(20)]
    path = cluster.write_documents(
        {"order_id": 2 + 2 * index, "total": 1, "parcels" if IS_CONTROL else "items": items}
        for index in range(DOCUMENT_COUNT)
    )
    has_finished, amendments = threading.Event(), []

    def send_amendments():
        while not has_finished.wait(0.1):
            start_time = time.monotonic()
            status, _ = cluster.send_amendment(DOCUMENT_ID, upsert={"items": [{"number": 1, "label": str(start_time)}]})
            amendments.append((time.monotonic() - start_time, status))

    thread = threading.Thread(target=send_amendments, daemon=True)
    thread.start()
    _, queries = cluster.measure_queries_during(
        lambda: cluster.run_docfed("import", path), f"SELECT items FROM orders WHERE order_id = {DOCUMENT_ID}"
    )
    has_finished.set()
    thread.join()
    return (
        max(amendments + queries)[0] > MAX_DELAY_SECONDS,
        "; ".join(
            f"slowest {name}: {max(samples)[0]:.1f} s, statuses {sorted({status for _, status in samples})}"
            for name, samples in (("amendment", amendments), ("query", queries))
        ),
    )


run_test(test_import)
