"""The restore of one MySQL table from a dump that precedes an index removes an acknowledged amendment unnoticed.

With --control, no index is added after the dump. --mariadb uses MariaDB.
"""
import sys
import time

from harness import MARIADB, MYSQL, SetupError, dump_database, format_store, restore_dump, run_scenario, wait_until

FEDERATION = """
document: orders
identity: {id: BIGINT}
fields: {status: VARCHAR}
collections:
  payments: {number: INTEGER, amount: BIGINT}
sources:
  shop:
    view: SELECT id, status FROM orders
    mode: live
    amendments: true
    store: %s
  treasury:
    view: SELECT id, payments FROM orders
"""
QUERY = "SELECT * FROM orders"


def check_restore(environment):
    server = environment.create_server(MARIADB if "--mariadb" in sys.argv else MYSQL)
    server.execute("CREATE DATABASE shop; USE shop;"
                   + "CREATE TABLE orders (id bigint PRIMARY KEY, status varchar(9) NOT NULL); INSERT INTO orders VALUES (1, 'OPEN')")
    dump = dump_database(server, "shop")
    if not environment.is_control:
        server.execute("CREATE INDEX by_status ON orders (status)", "shop")
    cluster = environment.cluster
    cluster.start(FEDERATION % format_store([server], "shop"))
    status, outcome = cluster.send_amendment(
        "orders", '"id": 1, "set": {"status": "PAID"}, "insert": {"payments": [{"number": 1, "amount": 500}]}')
    if status != 200:
        raise SetupError("the amendment failed: %s" % outcome)
    cluster.query_rows(QUERY)

    cluster.run_command("cluster", "stop", "shop")
    time.sleep(1)  # create_time has a resolution of one second.
    print(server.execute("SHOW CREATE TABLE orders", "shop")[0][1])
    restore_dump(server, "shop", dump, {})
    print(server.execute("SHOW CREATE TABLE orders", "shop")[0][1])
    cluster.run_command("cluster", "start", "shop")

    def get_state():
        return (cluster.get_live_sources() or [{}])[0].get("state")

    if not wait_until(lambda: get_state() == "diverged" or cluster.send_query(QUERY)[0] == 200, 60):
        raise SetupError("the source is %s" % cluster.get_live_sources())
    status, answer = cluster.send_query(QUERY)
    return (status == 200 and answer["rows"][0]["status"] != "PAID",
            "the source is %s, and a current query gets %d %s" % (get_state(), status, answer.get("rows")))


run_scenario(check_restore)
