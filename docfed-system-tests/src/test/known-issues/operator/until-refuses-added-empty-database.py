#!/usr/bin/env python3
"""`restore --until` must restore a point after an empty managed database was added, inside one increment.

--control adds an increment directly after the edit.
"""
import os

from edits import (
    ALL_ORDERS,
    add_increment_without_successor,
    compare_documents,
    format_federation,
    format_view,
    lose_nodes,
    run_step,
)
from harness import IS_CONTROL, HarnessError, run_scenario


def check_promise(scenario):
    postgres = scenario.create_postgres()
    url = postgres.create_database("shop")
    postgres.run_sql("CREATE TABLE items (order_id bigint, number integer, amount integer NOT NULL, PRIMARY KEY (order_id, number))", "shop")
    sources = {"head": format_view("status")}
    cluster = scenario.create_cluster()
    cluster.run_up(format_federation("status: VARCHAR", "", sources), "--no-warm-up")
    status, body = cluster.send_import([{"order_id": 1, "status": "new"}])
    if status != 200:
        raise HarnessError("the import got %s %s" % (status, body))
    location = os.path.join(scenario.root, "backup")
    cluster.run_command("backup", "--output", location)
    sources["shop"] = format_view("items", ', store: {type: postgresql, options: {url: "%s", user: postgres}}' % url)
    cluster.apply_federation(format_federation("status: VARCHAR", "items: {number: INTEGER, amount: INTEGER}", sources))
    if IS_CONTROL:
        add_increment_without_successor(cluster, location)
    point = cluster.commit_amendment(1, insert={"items": [{"number": 1, "amount": 5}]})["version"]
    expected_rows = cluster.get_rows(ALL_ORDERS)
    cluster.commit_amendment(1, set={"status": "mistake"})
    if IS_CONTROL:
        add_increment_without_successor(cluster, location)
    else:
        cluster.run_command("backup", "--incremental", "--output", location)
    lose_nodes(cluster)
    postgres.run_sql("DROP SCHEMA docfed CASCADE; TRUNCATE items", "shop")
    exit_code, output = run_step(cluster, "restore", "--from", location, "--until", str(point))
    if exit_code != 0:
        return True, "restore --until %d was refused: %s" % (point, output[-500:])
    run_step(cluster, "cluster", "start")
    problem = compare_documents(cluster, expected_rows)
    return bool(problem), problem or "the restored documents are those of the point"


run_scenario(check_promise)
