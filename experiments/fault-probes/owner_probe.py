#!/usr/bin/env python3
"""Checks that no view hides or tears the writes of the owner of a read-only `lab` source."""

import argparse
import collections
import concurrent.futures
import random
import subprocess
import sys
import time
from pathlib import Path

from probe import Probe
from write_probe import FAILED

OWNED_DOSSIER_COUNT = 50
TABLE_SQL = f"""
CREATE TABLE inspections (
  dossier_id bigint, inspection_number int, lab_code text NOT NULL, test_type text NOT NULL,
  result text NOT NULL, inspected_at timestamptz NOT NULL, findings text,
  PRIMARY KEY (dossier_id, inspection_number));
INSERT INTO inspections SELECT id, number, 'L01', 'XRAY', 'PASSED', now(), '0'
  FROM generate_series(1, {OWNED_DOSSIER_COUNT}) id, generate_series(1, 2) number;"""


def execute_sql(database, sql):
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", database, "-c", sql], check=True)


def write_and_read(probe, database):
    """The only writer, so each query has to show exactly the owner's last transaction."""
    dossier_id = random.randint(1, OWNED_DOSSIER_COUNT)
    result = random.choice(["PASSED", "FAILED"])
    execute_sql(database, f"UPDATE inspections SET result = '{result}',"
                f" findings = '{random.random()}' WHERE dossier_id = {dossier_id}")
    for negation, is_expected in (("", result == "FAILED"), ("NOT", result == "PASSED")):
        rows = read_rows(probe, f"{negation} {FAILED}")
        if rows is not None and any(row["dossier_id"] == dossier_id for row in rows) != is_expected:
            probe.report_violation(f"dossier {dossier_id} is {result}, but {negation} FAILED differs")


def read_concurrently(probe, _):
    for row in read_rows(probe, FAILED) or []:
        states = {(item["result"], item["findings"]) for item in row["inspections"]}
        if len(states) != 1 or states.pop()[0] != "FAILED":
            probe.report_violation(f"a torn or unmatched row: {row['inspections']}")


def read_rows(probe, condition):
    sql = (f"SELECT * FROM dossiers d WHERE dossier_id <= {OWNED_DOSSIER_COUNT}"
           f" AND carrier = 'BULK' AND {condition}")
    status, answer = probe.send_request("POST", "/v1/query", {"sql": sql})
    probe.outcomes.append(f"read {status}")
    if status != 200 or not answer["complete"]:
        return None
    if answer.get("unversioned_sources") != ["lab"]:
        probe.report_violation(f"the unversioned sources are {answer.get('unversioned_sources')}")
    return answer["rows"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--database", required=True, help="the owner's connection string for psql")
    parser.add_argument("--create", action="store_true", help="only create the owner's table")
    parser.add_argument("--data-dir", type=Path)
    parser.add_argument("--mediators", help="HOST:PORT,HOST:PORT")
    parser.add_argument("--duration", type=int, default=60, help="in seconds")
    arguments = parser.parse_args()
    if arguments.create:
        return execute_sql(arguments.database, TABLE_SQL)
    probe = Probe(arguments)
    end_time = time.monotonic() + arguments.duration

    def repeat_task(function):
        while time.monotonic() < end_time:
            function(probe, arguments.database)
            time.sleep(0.02)

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        list(executor.map(repeat_task, [write_and_read, read_concurrently, read_concurrently]))
    print(dict(sorted(collections.Counter(probe.outcomes).items())))
    print(probe.outcomes.count("VIOLATION"), "violations")
    return int("VIOLATION" in probe.outcomes)


if __name__ == "__main__":
    sys.exit(main())
