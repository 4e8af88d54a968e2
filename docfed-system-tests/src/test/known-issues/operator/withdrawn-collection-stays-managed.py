#!/usr/bin/env python3
"""docs/configuration.md: after an appended collection is withdrawn, the owner can write to its table.

--control restarts the source without the edit.
"""
from harness import IS_CONTROL, HarnessError, run_scenario, write_file

FEDERATION = """\
document: orders
identity: {order_id: BIGINT}
fields:
  state: VARCHAR
%s
sources:
  office:
    view: SELECT order_id, state%s FROM orders
    store: {type: postgresql, options: {url: "%s", user: docfed}}
"""
SQL = "SELECT order_id, state FROM orders"


def check_promise(scenario):
    postgres = scenario.create_postgres()
    url = postgres.create_database("office")
    postgres.run_sql("CREATE TABLE orders (order_id bigint PRIMARY KEY, state text NOT NULL);"
                     "CREATE TABLE notes (order_id bigint, number integer, PRIMARY KEY (order_id, number));"
                     "INSERT INTO orders VALUES (1, 'OPEN')", "office", "docfed")
    original = FEDERATION % ("", "", url)
    edited = FEDERATION % ("collections: {notes: {number: INTEGER}}", ", notes", url)
    cluster = scenario.create_cluster()
    cluster.run_up(original)
    # The mediator is not restarted, so the edit is never recorded.
    for federation in (original if IS_CONTROL else edited, original):
        cluster.run_command("cluster", "stop", "office")
        write_file(cluster.get_path("federation.yaml"), federation)
        cluster.run_command("cluster", "start", "office")
        cluster.get_rows(SQL)
    try:
        postgres.run_sql("INSERT INTO notes VALUES (1, 1)", "office", "docfed")
    except HarnessError as error:
        if "managed by docfed" not in str(error):
            raise
        return True, str(error)
    return False, "the owner can write"


run_scenario(check_promise)
