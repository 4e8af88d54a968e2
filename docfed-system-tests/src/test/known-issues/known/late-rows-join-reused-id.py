"""A row that an owner adds for a dropped document must not be shown to the user who has reused its id.

With --control, the owner adds no row.
"""

from harness import IS_CONTROL, run_test

FEDERATION = """
document: orders
identity: {order_id: BIGINT}
fields: {region: VARCHAR}
collections: {notes: {number: INTEGER, remark: VARCHAR}}
sources:
  shop: {view: "SELECT order_id, region FROM orders"}
  office:
    view: SELECT order_id, notes FROM orders
    read_only: true
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
TABLES = "CREATE TABLE notes (order_id bigint, number int, remark text NOT NULL, PRIMARY KEY (order_id, number))"


def test_reuse(cluster):
    postgres = cluster.start_postgres()
    postgres.execute(TABLES)
    cluster.start(FEDERATION % postgres.url, arguments=["--no-warm-up"])
    token, _ = cluster.create_user("north", row_filter="region = 'N'")
    cluster.commit_amendment(1, create={"region": "S"})
    cluster.commit_amendment(1, drop=True)
    cluster.commit_amendment(1, create={"region": "N"})
    if not IS_CONTROL:
        postgres.execute("INSERT INTO notes VALUES (1, 1, 'about the southern order')")
    rows = cluster.wait_for_answer("SELECT remark FROM notes", token=token)[1]["rows"]
    return bool(rows), f"the northern user reads {rows}"


run_test(test_reuse)
