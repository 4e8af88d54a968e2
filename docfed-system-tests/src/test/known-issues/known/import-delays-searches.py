# Depends on a race: the script compares times.
"""During an import into a PostgreSQL source, a search of that source must not wait for seconds.

The control imports the same documents into a second PostgreSQL source.
"""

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
    _, queries = cluster.measure_queries_during(
        lambda: cluster.run_docfed("import", path), "SELECT order_id FROM items WHERE label = 'first'"
    )
    slowest_seconds = max(queries)[0]
    statuses = sorted({status for _, status in queries})
    return slowest_seconds > MAX_DELAY_SECONDS, f"slowest search: {slowest_seconds:.1f} s, statuses {statuses}"


run_test(test_import)
