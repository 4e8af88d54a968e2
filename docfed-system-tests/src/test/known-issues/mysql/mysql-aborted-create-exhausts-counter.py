"""An aborted create advances the owner's AUTO_INCREMENT counter. With the largest id, the owner's inserts fail.

A CHECK constraint of an item refuses the create. The control uses an id below the counter. --mariadb uses MariaDB.
"""
import sys

import pymysql
from harness import MARIADB, MYSQL, SetupError, format_store, run_scenario

FEDERATION = """
document: orders
identity: {id: BIGINT}
fields: {state: VARCHAR}
collections:
  items: {number: INTEGER, price: INTEGER}
sources:
  shop:
    view: SELECT id, state, items FROM orders
    mode: live
    amendments: true
    store: %s
"""
TABLES = """
CREATE DATABASE shop; USE shop;
CREATE TABLE orders (id int AUTO_INCREMENT PRIMARY KEY, state varchar(9) NOT NULL);
CREATE TABLE items (id int, number int, price int NOT NULL CHECK (price > 0), PRIMARY KEY (id, number));
INSERT INTO orders VALUES (10, 'OPEN')
"""


def insert_order(server):
    try:
        return server.execute("INSERT INTO shop.orders (state) VALUES ('OPEN'); SELECT last_insert_id()")[0][0]
    except pymysql.MySQLError as error:
        return error.args[1]


def check_counter(environment):
    server = environment.create_server(MARIADB if "--mariadb" in sys.argv else MYSQL)
    server.execute(TABLES)
    cluster = environment.cluster
    cluster.start(FEDERATION % format_store([server], "shop"))
    cluster.query_rows("SELECT id FROM orders")
    status, body = cluster.send_amendment(
        "orders", '"id": %d, "create": {"state": "OPEN", "items": [{"number": 1, "price": -1}]}'
        % (5 if environment.is_control else 2_147_483_647))
    if status != 400:
        raise SetupError("the create returned %d: %s" % (status, body))
    results = [insert_order(server) for _ in range(3)]
    return results != [11, 12, 13], "the create was aborted, and the owner's next inserts got %s" % results


run_scenario(check_counter)
