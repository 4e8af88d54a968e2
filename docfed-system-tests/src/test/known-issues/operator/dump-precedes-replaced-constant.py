#!/usr/bin/env python3
"""X16, F11: a dump from before a column replaced a `constant` is not served with that column's earlier values.

--control takes the dump after the owner has filled the column.
"""
from harness import IS_CONTROL, run_scenario, wait_until

FEDERATION = """\
document: orders
identity: {order_id: BIGINT}
fields:
  state: VARCHAR
  currency: VARCHAR?
materialized_views:
  all_orders: {fields: ["*"]}
sources:
  office:
    view: SELECT order_id, * FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed, mapping: {orders: {fields: {currency: %s}}}}}
"""
SQL = "SELECT count(*) AS n FROM orders WHERE currency = 'EUR'"


def check_promise(scenario):
    postgres = scenario.create_postgres()
    url = postgres.create_database("office")
    postgres.run_sql("CREATE TABLE orders (order_id bigint PRIMARY KEY, state text NOT NULL, currency text);"
                     "INSERT INTO orders SELECT i, 'OPEN' FROM generate_series(1, 10) i", "office", "docfed")
    cluster = scenario.create_cluster()
    cluster.run_up(FEDERATION % (url, "{constant: EUR}"))
    connection_options = ["-h", "127.0.0.1", "-p", str(postgres.port), "-U", "postgres", "-d", "office"]
    dump_path = postgres.directory + "/office.dump"
    if not IS_CONTROL:
        postgres.run_tool("pg_dump", *connection_options, "-Fc", "-f", dump_path)
    postgres.run_sql("ALTER TABLE orders DISABLE TRIGGER USER; UPDATE orders SET currency = 'EUR';"
                     "ALTER TABLE orders ENABLE TRIGGER USER", "office", "docfed")
    if IS_CONTROL:
        postgres.run_tool("pg_dump", *connection_options, "-Fc", "-f", dump_path)
    cluster.run_up(FEDERATION % (url, "currency"))
    expected_rows = cluster.get_rows(SQL, use_views=False)

    cluster.run_command("cluster", "stop", "office")
    postgres.run_sql("DROP DATABASE office")
    postgres.create_database("office")
    postgres.run_tool("pg_restore", *connection_options, dump_path)
    scenario.cleanups.append(cluster.start_command("cluster", "start", "office").kill)
    if not wait_until(lambda: cluster.run_query(SQL, use_views=False)[0] == 200, 30):
        return IS_CONTROL, "the source does not answer: " + cluster.read_log("office", 300)
    rows = cluster.get_rows(SQL, use_views=False)
    return rows != expected_rows, "expected %s; the source gives %s, and the view %s" % (
        expected_rows, rows, cluster.get_rows(SQL))


run_scenario(check_promise)
