"""Prints the cores that each kind of thread of a local cluster and its PostgreSQL servers has used.

Both have their files under DIRECTORY.

Usage: measure.py DIRECTORY SECONDS [LINE_COUNT]
"""

import collections
import os
import re
import sys
import time
from pathlib import Path


def read_fields(stat_file):
    text = stat_file.read_text()
    return text[text.index("(") + 1 : text.rindex(")")], text[text.rindex(")") + 2 :].split()


def classify_process(process, directory):
    arguments = (process / "cmdline").read_text().split("\0")
    if arguments[0].startswith("postgres:") and (process / "cwd").resolve().is_relative_to(directory):
        return "walsender" if "walsender" in arguments[0] else "postgres"
    if not any(argument.startswith(directory) for argument in arguments) or "java" not in arguments[0]:
        return None
    return re.sub(r"-\d+", "", arguments[arguments.index("--name") + 1]) if "--name" in arguments else "driver"


def read_ticks(directory):
    """Returns the ticks of each thread, by its process kind, its name without numbers, and its id."""
    ticks = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            kind = classify_process(process, directory)
            for task in (process / "task").iterdir() if kind else ():
                name, fields = read_fields(task / "stat")
                ticks[kind, re.sub(r"[-# ]*\d+", "", name), task.name] = int(fields[11]) + int(fields[12])
        except OSError:
            continue  # The process has ended.
    return ticks


def main(directory, seconds, line_count="8"):
    before = read_ticks(directory)
    start = time.monotonic()
    time.sleep(float(seconds))
    after = read_ticks(directory)
    ticks_per_core = (time.monotonic() - start) * os.sysconf("SC_CLK_TCK")
    cores_by_kind = collections.defaultdict(collections.Counter)
    for key, count in after.items():
        cores_by_kind[key[0]][key[1]] += (count - before.get(key, 0)) / ticks_per_core
    for kind, cores in sorted(cores_by_kind.items(), key=lambda item: -item[1].total())[: int(line_count)]:
        threads = ", ".join(f"{name} {count:.2f}" for name, count in cores.most_common(6) if count >= 0.02)
        print(f"{kind} {cores.total():.2f}: {threads}")


main(*sys.argv[1:])
