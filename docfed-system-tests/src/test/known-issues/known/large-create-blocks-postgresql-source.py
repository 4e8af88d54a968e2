# Depends on a race: the script compares times.
"""Creating or dropping a document with 500,000 items must not make other documents' queries wait.

The control sends the large document to a second PostgreSQL source, which the queries do not need.
"""

from harness import IS_CONTROL, encode_amendment, run_test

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
ITEM_COUNT, MAX_DELAY_SECONDS = 500_000, 3


def create_items(item_count):
    return [{"number": number, "label": f"item {number}"} for number in range(item_count)]


def test_large_document(cluster):
    postgres = cluster.start_postgres()
    postgres.execute("CREATE DATABASE depot OWNER keeper", user="postgres")
    cluster.start(FEDERATION % (postgres.url, postgres.url.replace("/shop", "/depot")))
    cluster.commit_amendment(1, create={"total": 1, "items": create_items(20), "parcels": create_items(20)})
    sql = "SELECT items FROM orders WHERE order_id = 1"
    cluster.fetch_rows(sql)
    document = {"total": 1, "parcels" if IS_CONTROL else "items": create_items(ITEM_COUNT)}
    delays = {}
    for name, fields in (("create", {"create": document}), ("drop", {"drop": True})):
        payload = encode_amendment(2, **fields)
        _, samples = cluster.measure_queries_during(lambda: cluster.commit_encoded_amendment(payload), sql)
        delays[name] = (round(max(samples)[0], 1), sorted({status for _, status in samples}))
    return (
        any(seconds > MAX_DELAY_SECONDS or statuses != [200] for seconds, statuses in delays.values()),
        f"slowest query of another document in seconds, and all statuses: {delays}",
    )


run_test(test_large_document)
