#!/usr/bin/env python3
"""Measures the slowest requests of a local cluster under faults and overload, one line a scenario.

The cluster in --data-dir is created if it does not exist, and is stopped at the end.

  steady            the main job alone
  other             --mix other
  amendments:R      R amendments a second beside the searches
  imports           100 new dossiers a second
  import:N          one import of N dossiers
  cold              the first seconds after a restart of all nodes
  kill:NODE         SIGKILL, and a restart 4 s later
  pause:NODE        SIGSTOP for 4 s
  slow:NODE+NODE    SIGSTOP for half of the time, in pauses of 20 ms on average

NODE is a node's name, `leader` or `follower` for a member of the commit log, or a prefix of a name.
Kills and pauses that are separated by commas share one run of the driver.
"""

import argparse
import json
import os
import random
import shlex
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
OUTAGE_SECONDS = 4
MEAN_PAUSE_SECONDS = 0.02


class Cluster:
    def __init__(self, arguments):
        self.arguments = arguments

    def create_command(self, *words):
        return [self.arguments.launcher, *map(str, words), "--data-dir", self.arguments.data_dir]

    def run_command(self, *words):
        result = subprocess.run(self.create_command(*words), capture_output=True, text=True)
        if result.returncode != 0 and not result.stdout.startswith("{"):
            sys.exit(f"docfed {words} exited with {result.returncode}: {result.stderr[-600:]}")
        return result.stdout

    def start(self):
        options = []
        if not Path(self.arguments.data_dir, "format").exists():
            options = ["--config", ROOT / "examples/customs/federation.yaml", *shlex.split(self.arguments.up)]
        self.run_command("cluster", "up", *options)

    def stop(self):
        self.run_command("cluster", "down")

    def find_node(self, name):
        nodes = json.loads(self.run_command("cluster", "status", "--json"))["nodes"]
        if name in ("leader", "follower"):
            members = [node for node in nodes if node["role"] == "commit-log"]
            return next(node for node in members if (node["detail"] == "leader") == (name == "leader"))
        return next(node for node in nodes if node["name"].startswith(name))

    def run_driver(self, duration, options=(), during_run=None):
        """Returns the report of one run. `during_run` gets an event that is set when the run ends."""
        with tempfile.NamedTemporaryFile(suffix=".json") as report_file:
            command = self.create_command(
                *("bench", "--rate", self.arguments.rate, "--duration", duration, "--json", report_file.name),
                *("--warm-up", 0, "--verify-time", 2, *options, *shlex.split(self.arguments.bench)),
            )
            driver = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
            has_ended = threading.Event()
            injector = threading.Thread(target=during_run, args=(has_ended,))
            lines = []
            for line in driver.stderr:
                lines.append(line)
                if line.startswith("Sending"):
                    injector.start()
            driver.wait()
            has_ended.set()
            if injector.is_alive():
                injector.join()
            text = Path(report_file.name).read_text()
            if not text:
                sys.exit(f"the driver exited with {driver.returncode}: {''.join(lines)[-600:]}")
            return json.loads(text)["runs"][-1]


def format_series(name, series):
    text = f"{name} {series['p50']:.1f}/{series['p99']:.0f}"
    misses = {outcome: count for outcome, count in series["outcomes"].items() if outcome != "OK"}
    if misses:
        text += f" {misses} of {series['count']}, p99 ok {series['success_p99']:.0f} 429 {series['overloaded_p99']:.0f}"
    return text


def format_seconds(run, start_time=0, end_time=float("inf")):
    seconds = [second for second in run["seconds"] if start_time - 1 < second["epoch_second"] <= end_time]
    miss_count = sum(second["miss_count"] for second in seconds)
    worst_p99 = max((second["p99"] for second in seconds), default=float("nan"))
    return f"worst {worst_p99:.0f}" + (f" missed {miss_count}" if miss_count else "")


def print_run(scenario, run, class_count=0):
    """Prints p50/p99 in ms, the p99 of the worst second, and CPU ms a search by role."""
    period = run["warm"]
    series = period["series"]
    names = [name for name in ("amendment", "import", "large_import") if name in series]
    classes = [name for name in series if name not in (*names, "amendment_hottest", "huge_fetch")]
    names += sorted(classes, key=lambda name: -series[name]["p99"])[:class_count]
    parts = [
        format_series("search", period["searches"]),
        format_seconds(run),
        *(format_series(name, series[name]) for name in names),
        "CPU " + " ".join(f"{role[:3]} {millis:.2f}" for role, millis in period["node_cpu_millis_by_role"].items()),
    ]
    if run["wrong_count"]:
        parts.append(f"WRONG {run['wrong_count']}")
    print(f"{scenario}: " + "; ".join(parts + [example[:160] for example in run["miss_examples"][:1]]), flush=True)


def pause_repeatedly(pid, has_ended):
    while not has_ended.wait(random.expovariate(1 / MEAN_PAUSE_SECONDS)):
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(random.expovariate(1 / MEAN_PAUSE_SECONDS))
        finally:
            os.kill(pid, signal.SIGCONT)


def run_with_slow_nodes(cluster, names, duration):
    pids = [cluster.find_node(name)["pid"] for name in names]

    def pause_nodes(has_ended):
        threads = [threading.Thread(target=pause_repeatedly, args=(pid, has_ended)) for pid in pids]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    return cluster.run_driver(duration, during_run=pause_nodes)


def run_with_faults(cluster, faults, recovery_seconds):
    """Prints the worst second during each outage, and after it."""
    windows = []
    periods = [OUTAGE_SECONDS + (recovery_seconds if fault.startswith("kill") else 4) for fault in faults]

    def inject_faults(_):
        end_time = time.time() + 2
        for fault, period in zip(faults, periods, strict=True):
            action, name = fault.split(":")
            node = cluster.find_node(name)
            time.sleep(max(0, end_time - time.time()))
            start_time = time.time()
            end_time = start_time + period
            os.kill(node["pid"], signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            time.sleep(OUTAGE_SECONDS)
            if action == "kill":
                cluster.run_command("cluster", "start", node["name"])
            else:
                os.kill(node["pid"], signal.SIGCONT)
            windows.append((fault, start_time, start_time + OUTAGE_SECONDS, end_time))
            time.sleep(max(0, end_time - 2 - time.time()))

    run = cluster.run_driver(sum(periods) + 3, during_run=inject_faults)
    for fault, start_time, resume_time, end_time in windows:
        during, after = format_seconds(run, start_time, resume_time - 1), format_seconds(run, resume_time, end_time - 1)
        print(f"{fault}: {during}; afterwards {after}")
    return run


def run_scenario(cluster, scenario):
    kind, _, value = scenario.partition(":")
    duration = cluster.arguments.duration
    if kind == "cold":
        cluster.stop()
        cluster.start()
    if kind in ("kill", "pause"):
        print_run("all faults", run_with_faults(cluster, scenario.split(","), cluster.arguments.recovery))
    elif kind == "slow":
        print_run(scenario, run_with_slow_nodes(cluster, value.split("+"), duration))
    else:
        options = {
            "steady": [],
            "cold": [],
            "other": ["--mix", "other"],
            "amendments": ["--amendment-rate", value],
            "imports": ["--import-rate", 1],
            "import": ["--large-import", value],
        }[kind]
        print_run(scenario, cluster.run_driver(duration, options), class_count=4 if kind == "other" else 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--data-dir", required=True)
    parser.add_argument("--up", default="--generate 3000000", help="the options of the first `docfed cluster up`")
    parser.add_argument("--bench", default="", help="further options of `docfed bench`")
    parser.add_argument("--rate", type=int, default=1500, help="searches a second")
    parser.add_argument("--duration", type=int, default=30, help="the seconds of a scenario without faults")
    parser.add_argument("--recovery", type=int, default=30, help="the seconds that follow the restart of a node")
    parser.add_argument("--launcher", default=str(ROOT / "docfed"), help="the docfed program")
    parser.add_argument("--keep-running", action="store_true", help="do not stop the cluster at the end")
    cluster = Cluster(parser.parse_args())
    try:
        cluster.start()
        for scenario in cluster.arguments.scenarios:
            run_scenario(cluster, scenario)
    finally:
        if not cluster.arguments.keep_running:
            cluster.stop()


if __name__ == "__main__":
    main()
