#!/usr/bin/env python3
"""Runs docfed bench in consecutive periods on a cluster of this machine, and prints what could grow after each.

Example: benchmarks/soak.py --data-dir data --periods 12 -- --rate 1500 --duration 300

The live heap is measured by a full collection between periods, which needs jcmd on PATH. A restart resets
a node's heap, so the nodes of --restart should differ from those of --watch.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parent.parent / "docfed"
MEBIBYTE = 1 << 20


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


def run_period(data_directory: Path, bench_options: list[str]) -> dict[str, float]:
    with tempfile.NamedTemporaryFile() as report:
        run_command(LAUNCHER, "bench", "--data-dir", data_directory, "--json", report.name, *bench_options)
        period = json.loads(Path(report.name).read_text())["runs"][-1]["warm"]
    figures = {name: period["searches"][name] for name in ("p50", "p99", "miss_count")}
    for series in ("amendment", "owner_visibility"):
        if series in period["series"]:
            figures[f"{series}_p99"] = period["series"][series]["p99"]
    return figures | {"cpu_ms": period["node_cpu_millis"]}


def measure_node(data_directory: Path, node: str) -> dict[str, float]:
    process_id = (data_directory / "run" / f"{node}.pid").read_text().split()[0]
    live_bytes = int(run_command("jcmd", process_id, "GC.class_histogram").split()[-1])
    directory = data_directory / "nodes" / node
    # du fails if a merge deletes a file meanwhile, and still prints the total.
    disk_usage = subprocess.run(["du", "-sm", directory], capture_output=True, text=True, check=False).stdout
    return {
        f"{node}_heap_mib": live_bytes / MEBIBYTE,
        f"{node}_disk_mib": int(disk_usage.split()[0]),
        f"{node}_segments": sum(1 for _ in directory.rglob("*.segment")),
    }


def time_restart(data_directory: Path, node: str) -> float:
    start_time = time.monotonic()
    run_command(LAUNCHER, "cluster", "restart", "--data-dir", data_directory, node)
    return time.monotonic() - start_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data-dir", type=Path, default=Path("data"))
    parser.add_argument("--periods", type=int, default=12)
    parser.add_argument("--watch", default="mediator-1,commit-log-1,tariff,port-01", help="the nodes to measure")
    parser.add_argument("--restart", default="treasury,commit-log-3", help="the nodes whose restart is timed")
    parser.add_argument("--restart-interval", type=int, default=3, help="in periods")
    parser.add_argument("bench_options", nargs="*")
    options = parser.parse_args()
    start_time = time.monotonic()
    for period in range(1, options.periods + 1):
        figures = run_period(options.data_dir, options.bench_options)
        for node in options.watch.split(","):
            figures |= measure_node(options.data_dir, node)
        if period % options.restart_interval == 0:
            for node in options.restart.split(","):
                figures[f"{node}_restart_s"] = time_restart(options.data_dir, node)
        figures = {"minute": (time.monotonic() - start_time) / 60} | figures
        print(json.dumps({name: round(value, 1) for name, value in figures.items()}), flush=True)


if __name__ == "__main__":
    main()
