#!/usr/bin/env python3
"""After `restore --all`, a confirmed user must get the alerts since the full backup again.

--control uses the saved search of admin.token, whose owner is not suspended.
"""
# Depends on a race, or on the speed of the machine.
import http.client
import json
import os
import time

from edits import ALL_ORDERS, add_increment_without_successor, format_federation, format_view, lose_nodes
from harness import IS_CONTROL, HarnessError, log_message, read_file, run_scenario, wait_until


def check_promise(scenario):
    cluster = scenario.create_cluster()

    def issue_token():
        if IS_CONTROL:
            return read_file(cluster.get_path("admin.token")).strip()
        return next(line for line in cluster.run_command("token", "issue", "alice")[1].splitlines() if " " not in line)

    def send_request(method, path, body=None):
        connection = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=30)
        connection.request(method, path, body and json.dumps(body), {"Authorization": "Bearer " + token})
        response = connection.getresponse()
        if response.status >= 300:
            raise HarnessError("%s got %d %s" % (path, response.status, response.read()))
        return json.loads(response.read())

    def list_alerts():
        return [(alert["event"], alert["id"] or alert["reason"]) for alert in send_request("GET", "/v1/alerts")["alerts"]]

    cluster.run_up(format_federation("status: VARCHAR", "", {"head": format_view("status")}), "--no-warm-up")
    status, body = cluster.send_import([{"order_id": i, "status": "new"} for i in range(1, 5)])
    if status != 200:
        raise HarnessError("the import got %s %s" % (status, body))
    cluster.run_command("user", "set", "alice", "--role", "analyst")
    token = issue_token()
    send_request("POST", "/v1/saved-searches", {"name": "held", "sql": "SELECT * FROM orders WHERE status = 'held'"})
    location = os.path.join(scenario.root, "backup")
    cluster.run_command("backup", "--output", location)
    for document_id in (1, 2, 3):
        cluster.commit_amendment(document_id, set={"status": "held"})
    if not wait_until(lambda: len(list_alerts()) == 3, 60):
        raise HarnessError("expected 3 alerts, got %s" % list_alerts())
    expected_alerts = list_alerts()
    add_increment_without_successor(cluster, location)
    lose_nodes(cluster)
    cluster.run_command("restore", "--from", location, "--all")
    cluster.run_command("cluster", "start")
    cluster.get_rows(ALL_ORDERS, timeout_seconds=60)
    # An operator takes longer than this to repeat the lost account changes.
    time.sleep(10)
    cluster.run_command("user", "confirm", "alice")
    token = issue_token()
    time.sleep(3)
    cluster.commit_amendment(4, set={"status": "held"})
    if not wait_until(lambda: ("started_matching", 4) in list_alerts(), 60):
        return True, "the restored search causes no alert: %s" % list_alerts()
    alerts = list_alerts()
    log_message(alerts)
    return any(alert not in alerts for alert in expected_alerts), "the alerts are %s, expected also %s" % (alerts, expected_alerts)


run_scenario(check_promise)
