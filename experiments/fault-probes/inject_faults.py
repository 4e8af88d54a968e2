#!/usr/bin/env python3
"""Kills, pauses, empties and damages the nodes of one `cluster up` directory, one at a time."""

import argparse
import collections
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

RECOVERY_TIMEOUT_SECONDS = 120
FAULTS_BY_ROLE = {
    "view": ("kill", "pause", "empty", "damage", "empty all"),
    "mediator": ("kill", "pause", "empty", "damage"),
    "source": ("kill", "pause", "empty", "kill all"),
    "commit-log": ("kill", "pause", "empty"),
}


def run_cluster_command(arguments, *words):
    command = [arguments.docfed, "cluster", *words, "--data-dir", arguments.data_dir]
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


def wait_until_ready(arguments):
    """Returns the nodes once all are ready."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        nodes = json.loads(run_cluster_command(arguments, "status", "--json"))["nodes"]
        unready_nodes = [node for node in nodes if node["state"] != "ready"]
        if not unready_nodes:
            return nodes
        if time.monotonic() > deadline:
            raise TimeoutError(f"no recovery in {RECOVERY_TIMEOUT_SECONDS} s: {unready_nodes}")
        time.sleep(1)


def damage_segments(directory):
    for path in Path(directory).rglob("*.segment"):
        if content := bytearray(path.read_bytes()):
            content[random.randrange(len(content))] ^= 1
            path.write_bytes(content)


def inject_fault(arguments, fault, targets):
    for node in targets:
        os.kill(node["pid"], signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    time.sleep(random.uniform(1, 5))
    for node in targets:
        if fault == "pause":
            os.kill(node["pid"], signal.SIGCONT)
            continue
        if fault.startswith("empty"):
            # A mediator keeps its audit log, which cannot be recomputed.
            suffix = "data/views" if node["role"] == "mediator" else ""
            shutil.rmtree(Path(node["data_dir"], suffix))
        elif fault == "damage":
            damage_segments(node["data_dir"])
        run_cluster_command(arguments, "start", node["name"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--docfed", required=True, help="the docfed command")
    parser.add_argument("--data-dir", required=True)
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    end_time = time.monotonic() + arguments.duration
    counts = collections.Counter()
    plan = []
    nodes = wait_until_ready(arguments)
    while time.monotonic() < end_time:
        if not plan:
            plan = [(role, fault) for role, faults in FAULTS_BY_ROLE.items() for fault in faults]
            random.shuffle(plan)
        role, fault = plan.pop()
        if not (candidates := [node for node in nodes if node["role"] == role]):
            continue
        target = random.choice(candidates)
        group = [node for node in candidates if node["source"] == target["source"]]
        if (role, fault, len(group)) == ("source", "empty", 1):
            continue
        targets = group if fault.endswith("all") else [target]
        print(time.strftime("%T"), fault, *(node["name"] for node in targets), flush=True)
        inject_fault(arguments, fault, targets)
        counts[fault] += 1
        nodes = wait_until_ready(arguments)
    print(counts.total(), "faults:", dict(counts))


if __name__ == "__main__":
    sys.exit(main())
