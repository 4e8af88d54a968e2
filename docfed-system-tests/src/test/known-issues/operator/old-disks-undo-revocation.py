#!/usr/bin/env python3
"""Three of five log members hold a user's deletion. Two return with old disks, and start while the third is down.

The deleted user's token must never be accepted again. With --control, the third member starts with the others.
"""
# Depends on a race, or on the speed of the machine.
import http.client
import json
import os
import shutil
import signal
import time

from edits import format_federation, format_view
from harness import IS_CONTROL, HarnessError, log_message, run_scenario, send_signal, wait_until

OLD, THIRD, LAGGING = ["commit-log-1", "commit-log-2"], ["commit-log-3"], ["commit-log-4", "commit-log-5"]


def kill_nodes(cluster, names):
    for name in names:
        send_signal(cluster.get_pid(name), signal.SIGKILL)
    wait_until(lambda: not any(map(cluster.get_pid, names)), 20)


def get_query_status(cluster, token):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=10)
    try:
        connection.request("POST", "/v1/query", json.dumps({"sql": "SELECT * FROM orders"}), {"Authorization": "Bearer " + token})
        return connection.getresponse().status
    except OSError:
        return 0


def check_promise(scenario):
    cluster = scenario.create_cluster()
    cluster.run_up(format_federation("total: BIGINT", "", {"shop": format_view("total")}), "--log-nodes", "5", "--no-warm-up")
    cluster.commit_amendment(1, create={"total": 1})
    cluster.run_command("user", "set", "alice", "--role", "analyst")
    token = next(line for line in cluster.run_command("token", "issue", "alice")[1].splitlines() if " " not in line)
    if get_query_status(cluster, token) != 200:
        raise HarnessError("the new token was refused")
    kill_nodes(cluster, OLD)
    for name in OLD:
        shutil.copytree(cluster.get_path("nodes", name), os.path.join(scenario.root, name))
    cluster.run_command("cluster", "start", *OLD)
    cluster.run_command("cluster", "status", "--wait")
    time.sleep(3)
    kill_nodes(cluster, LAGGING)
    cluster.get_rows("SELECT * FROM orders")
    cluster.run_command("user", "delete", "alice")
    if get_query_status(cluster, token) != 401:
        raise HarnessError("the deleted user's token was not refused")
    time.sleep(3)
    kill_nodes(cluster, OLD + THIRD)
    for name in OLD:
        shutil.rmtree(cluster.get_path("nodes", name))
        shutil.copytree(os.path.join(scenario.root, name), cluster.get_path("nodes", name))

    cluster.run_command("cluster", "start", *OLD, *LAGGING, *(THIRD if IS_CONTROL else []))
    was_accepted = bool(wait_until(lambda: get_query_status(cluster, token) == 200, 25))
    log_message(cluster.run_command("cluster", "status", check=False)[1])
    cluster.run_command("cluster", "start", *THIRD)
    exit_code, output = cluster.run_command("cluster", "status", "--wait", check=False, timeout_seconds=45)
    log_message(output)
    amendment_status = cluster.send_amendment(1, set={"total": 2})[0]
    query_status, body = cluster.run_query("SELECT total FROM orders")
    is_stale = amendment_status == 200 and query_status == 200 and body["rows"][0]["total"] != 2
    log_message("the amendment to total 2 got", amendment_status, "and the next query", query_status, body)
    cluster.run_command("cluster", "stop", "mediator-1")
    cluster.run_command("cluster", "start", "mediator-1")
    cluster.get_rows("SELECT * FROM orders", timeout_seconds=60)
    final_status = get_query_status(cluster, token)
    return was_accepted or is_stale or final_status != 401, (
        "the deleted user's token was accepted at first: %s; an answer lacked an acknowledged amendment: %s;"
        " with all five members and a restarted mediator the token got %d, expected 401, and"
        " `cluster status --wait` exited with %s" % (was_accepted, is_stale, final_status, exit_code))


run_scenario(check_promise)
