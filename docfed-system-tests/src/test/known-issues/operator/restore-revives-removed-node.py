#!/usr/bin/env python3
"""A planned cluster must restore its newest backup after `cluster apply` in the client directory has removed a source.

--control copies the client's federation file and removes the source's nodes from each machine's cluster file.
--split also splits a shard before the edit. --no-successor restores from the increments of the first backup.
"""
import os
import shutil
import sys

from edits import (
    ALL_ORDERS,
    add_increment_without_successor,
    compare_documents,
    format_federation,
    format_view,
    run_step,
)
from harness import IS_CONTROL, HarnessError, kill_processes, read_file, run_scenario, wait_until, write_file


def remove_source(directory, federation_text):
    path = os.path.join(directory, "cluster.yaml")
    write_file(path, "".join(line for line in read_file(path).splitlines(True) if "notes" not in line))
    write_file(os.path.join(directory, "federation.yaml"), federation_text)


def check_promise(scenario):
    cluster = scenario.create_planned_cluster()
    head = {"head": format_view("status")}
    cluster.create_plan(format_federation("status: VARCHAR, note: VARCHAR?", "", {**head, "notes": format_view("note")}), {
        1: "{roles: [commit-log, mediator]}", 2: "{roles: [commit-log, source]}", 3: "{roles: [commit-log, source]}"})
    cluster.start_hosts()
    status, body = cluster.send_import([{"order_id": i, "status": "new", "note": "n"} for i in range(0, 100000, 997)])
    if status != 200:
        raise HarnessError("the import got %s %s" % (status, body))
    location = os.path.join(scenario.root, "backup")
    cluster.run_command("backup", "--output", location)
    if "--split" in sys.argv:
        cluster.run_command("cluster", "split", "head")
        cluster.commit_amendment(997, set={"status": "split"})
    edited_text = format_federation("status: VARCHAR", "", head)
    remove_source(cluster.directory, edited_text)
    cluster.run_command("cluster", "apply", "--yes")
    if not wait_until(lambda: not os.path.exists(os.path.join(cluster.get_host_directory(2), "nodes", "notes"))
                      and not cluster.find_node("notes") and not cluster.find_node("notes.r1"), 90):
        raise HarnessError("the removed nodes did not stop within 90 s")
    cluster.commit_amendment(0, set={"status": "later"})
    expected_rows = cluster.get_rows(ALL_ORDERS)
    if "--no-successor" in sys.argv:
        add_increment_without_successor(cluster, location)
    else:
        cluster.run_command("backup", "--incremental", "--output", location)
    kill_processes(os.path.join(scenario.root, "plan", "hosts"))
    for host in cluster.hosts:
        directory = cluster.get_host_directory(host)
        shutil.rmtree(os.path.join(directory, "nodes"))
        if IS_CONTROL:
            remove_source(directory, edited_text)
        exit_code, output = run_step(cluster, "restore", "--from", location, "--all", directory=directory)
        if exit_code != 0:
            return True, "restore --all refused the newest backup: " + output[-500:]
    try:
        cluster.start_hosts()
    except HarnessError as error:
        return True, "the restored cluster does not start: %s" % error
    problem = compare_documents(cluster, expected_rows)
    if not problem and not wait_until(lambda: not cluster.find_node("notes") and not cluster.find_node("notes.r1"), 30):
        problem = "the removed source's nodes run again"
    return bool(problem), problem or "the restored documents are those of the last increment"


run_scenario(check_promise)
